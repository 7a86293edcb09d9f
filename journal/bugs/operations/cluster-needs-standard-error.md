# `cluster` did not restart without a writable standard error

Found by an independent model tester of closed log pipes. On an existing directory, `cluster` failed if standard error
was closed or full, and hung if it was blocked.

**Cause.** Its notice about the existing configuration used a call that throws and blocks.

**Fix.** The notice is dropped in those cases, at no other cost.

**Test.** `DaemonTest.ClusterRestartsWithAnUnwritableStandardError`.
