# `status` lacked an embedded state machine's names

Found by an independent model tester of the ledger. `status` showed no tables, declines or warning for a full table of an
embedded state machine, and called its settings `capacity_0` and `parameter_0`.

**Cause and fix.** The tool looked the names up among its built-in types. The status details now carry them.

**Cost.** That reply grows by 2 KiB. If the names together exceed it, the longest are shortened.

**Tests.** `EmbeddedStatusTest.ShowsTheNamesOfTheStateMachine`, `TypeNamesTest`.
