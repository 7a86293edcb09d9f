# After `format` as root, the service's user could not start the replica

**Found by.** An independent model tester of the fixes for 0.3.0.

**Symptom.** Each node exited, because it could not open its marker.

**Cause.** `format` had begun to write into the marker, which is private to its creator.

**Fix.** `format` creates a separate, empty file, and `serve` accepts one that belongs to root or to itself. It ignores
the file once the replica has a directory record, because it cannot remove root's.

**Cost.** None.

**Tests.** `FormatGuardTest.FormatLeavesTheMarkerToServe`.
