# A long dispute expired every session

Suspected by a model tester of the ledger, and reproduced in the simulator. A `disputed` leader refuses keep-alives but
keeps its term. If the dispute outlasted `session_timeout_ms`, it closed all sessions when it served again, and their
clients could no longer learn the outcome of their last commands.

**Fix.** The timeout starts no earlier than the last time at which the leader did not serve, at no cost.

**Test.** `DivergenceScenario.SessionOutlastsALongDispute`.
