# `serve`, `cluster` and `archive` died of SIGPIPE

**Found by.** Two independent model testers, of stress and of the operator's tools.

**Symptom.** After their log readers had exited, one election killed all three replicas.

**Cause.** Only the network threads blocked the signal.

**Fix.** The three commands and `run_server` ignore it. The other commands keep the default, so `tail | head` still
ends.

**Cost.** An embedding program's SIGPIPE is ignored too.

**Tests.** `DaemonTest.ServeAndArchiveOutliveTheirReader`, `DaemonTest.ClusterOutlivesItsReader`.
