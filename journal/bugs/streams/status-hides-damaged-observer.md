# `status` did not show that an observer is damaged

Found by an independent model tester of the operator's tools. Its `recovery_state` was `none`, while `recover` required it in `--lost-replicas`.

**Cause.** Only the stream protocol reported the state of an observer's directory.

**Fix.** The status details have a new last field, `is_read_only`, and `status` shows such an observer as `damaged`. The metric is unchanged.

**Cost.** 8 bytes in that reply, which earlier tools ignore. A new observer also shows as `damaged` until it begins to fetch, as its log already said.

**Test.** `OperatorCommandTest.StatusShowsADamagedObserver`.
