# Gaining or losing a machine id counted as a move

Found by an independent model tester of consensus. Three voters with an empty `/etc/machine-id` rebooted with one, and were
reported as moved.

**Cause.** The directory hash included the host name only if there was a machine id, so both hashes of the host record changed.

**Fix.** It always includes the host name. Without a machine id, the other hash covers the directory's inode alone, so a
container may still change its name.

**Cost.** A block-level clone between two hosts with one name is now also unnoticed if just one of them has a machine id.

**Test.** `HostIdentityTest.MachineIdMayBeAddedOrRemovedAtAReboot`.
