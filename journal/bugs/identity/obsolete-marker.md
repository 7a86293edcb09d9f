# A marker from before a run with another `marker_directory` made a good node damaged

**Found by.** The model that checked 0.2.0 ([independent-check.md](../../independent-check.md)).

**Symptom.** After `marker_directory` was changed and changed back without a reboot, the node was damaged.

**Cause.** A marker with another incarnation id can mean that the directory is older or newer, and nothing told which.

**Fix.** The marker is ignored if the directory record has the directory's write generation, which proves that it ran
last, and the directory is ahead of the marker. The node then starts as after a reboot.

**Cost.** None. A directory that last ran on another host is still damaged by this host's old marker.

**Tests.** `DirectoryCheckTest.MarkerFromBeforeTheLastRunIsIgnored`.
