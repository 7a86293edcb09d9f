# `admin remove` confirmed the removal of an observer

Found by an independent model tester of the operator's tools.

**Symptom.** The command succeeded and changed nothing.

**Cause.** The leader takes every unused id below the highest member's for a removed one.

**Fix.** The command refuses an id that `cluster.toml` lists as an observer.

**Tests.** `RemoveCommandTest.ObserverIsRefused`.

An independent model tester of this fix found that it also refused a voter whose table had already been changed to `[[observer]]`.
It now refuses only if no node lists the id as a member (`RemoveCommandTest.VoterThatTheFileListsAsAnObserverIsRemoved`).
