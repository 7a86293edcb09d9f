# A locked, unrelated file hung `serve`

**Found by.** Two independent model testers, of the core and of stress.

**Symptom.** Under `flock replica-1/serve.lock`, the node logged nothing and ignored SIGTERM.

**Cause.** The wait for an earlier process's writes locked every file in the directory.

**Fix.** It locks only the metadata and the segments, which alone have asynchronous writes, and logs the name before it
waits.

**Cost.** None.

**Tests.** `LinuxDiskTest.OpeningIgnoresTheLocksOfOtherFiles`.
