# A zeroed newest segment passed as a torn tail

**Found by.** An independent model reviewer, from the code.

**Symptom.** After a reboot, a replica without a whole segment of its log started as unverified instead of damaged.

**Cause.** The search for evidence looked only for later batch headers, and a zeroed segment has none.

**Fix.** A segment always starts with an intact header, which a power loss cannot tear. If the log ends with a full
segment and another one has no such header, the directory is damaged. Zeros from the middle of a segment to its end
remain an old disk, because a recycled segment can hold any bytes there.

**Cost.** A corrupt header in a free segment causes a repair, if the log happens to end at a segment boundary.

**Tests.** `DirectoryCheckTest.ZeroedNewestSegmentIsNoTornTail`.
