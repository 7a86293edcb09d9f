# Backup and archive files

**Problem.** History leaves the bounded log, and a lost site needs a way back. The archiver can be killed at any time,
and a damaged archive must never look like a shorter, intact one.

**One format.** A backup is an archive that starts with a snapshot and ends at a fixed index. Restore reads the union of
several directories, and the entries' chained checksums prove that they are one history. Copying a data directory was
rejected: it is not consistent online, and it is the old disk that the rejoin protocol must guard against.

**Interrupted write or corruption.** Cutting at the first invalid entry would silently drop everything after a flipped
bit. Renaming finished files covers only those. The header instead records the synced size, after the data's sync: a bad
entry within it is an error, and one beyond it is an interrupted write. It costs a second sync every 100 ms. The tests
flip a bit in every byte of a file, and cut an unsynced tail at many offsets. Power loss itself is not simulated, because
these files use buffered I/O rather than `Disk`.

**New cluster id.** A restored cluster reuses indexes. With the old id, a surviving replica could join it with different
committed entries. For the same reason, restoring one replica at a time requires an explicit index.
