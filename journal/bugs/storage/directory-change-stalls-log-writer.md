# Saving the archiver's report stalled every log writer in proportion to segment_count

Found by an independent model tester of large states. With 1,644 segments, commands took 9 to 12 ms every ten minutes, on
all replicas at once.

**Cause.** After any change of the directory's ctime, the log writer looked up every segment before its next
acknowledgement, and again for each batch of the next 10 ms. Opening a side file through a hard link is such a change,
and so is an operator's new file.

**Fix.** The inotify watch, which the log writer reads after each batch anyway, also reports removed and renamed names.
The writer looks up only those, and only if they name a segment or the metadata. That part of the watch begins once the
segments are open, because their hard links would overflow the event queue; one lookup of all files covers the time
before. Lost events already hold the acknowledgement until all files are checked.

**Siblings.** Each inotify event compared its name with all segments' names; the number is now parsed. Each rollover made
five scans of all segments, and each snapshot two. `SegmentAllocator` now keeps them in order, and `find_segment` has an
index, which also ends the quadratic `set_segment_range` of a start.

**Cost.** None: each batch has one `fstat` less. A node that gets no inotify watch still uses the ctime, with the stall,
because it would otherwise notice a deleted older segment only after a second.

**Tests.** `OpenFileTest.ChangesOfOtherNamesCauseNoLookup` counts the lookups. `SegmentAllocatorTest.*` and
`FileEventTest.RemovedAndRenamedNamesAreReportedOnRequest`.
