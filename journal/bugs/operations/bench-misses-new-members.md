# `bench --config` did not see members that its file lacked

Found by an independent model tester of the operator's tools. After a replacement during the run, a new voter led, and `bench` ended with "no leader served".

**Cause.** Its monitor polled only the nodes of the file.

**Fix.** It also polls each member that a status names.

**Test.** `BenchTest.FindsALeaderThatItsFileLacks`.
