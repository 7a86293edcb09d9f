# `serve` failed if its user could not read the executable

Found by an independent model tester of upgrades, with mode 0711: "cannot read /proc/self/exe".

**Cause.** The build id is a checksum of the file.

**Fix.** Such a replica warns and takes a random id, so no voter counts as having its build. Its memory cannot replace the
file, because the data there is relocated.

**Cost.** Its replies take one more round trip.

**Test.** `ExecutableIdTest.UnreadableFileGivesAUniqueId`.
