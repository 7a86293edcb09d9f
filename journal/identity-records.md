# The files that hold a replica's identity

**Problem.** Each protection against an old disk, a missing volume or a removed replica added a file, with its own code to name, read, write and
retry it. A replica has nine such files in its data directory, and eight outside. `DirectoryStorage` ordered their writes between its recovery steps, and three
classes in `provision/` each had a retry loop, two of them with a checksum format of their own. The plan was two records: one in `metadata`, and one in the state directory.

**Constraint.** A node can return to 0.3.0 until the last member is upgraded. Version 0.3.0 reads 14 of the 17 files. Without the side files it takes a directory for one of 0.2.0:
every reboot is then a move, and a rebuilt or removed replica is not recognized. So this version must keep writing them during an upgrade, however long that takes.

| Files | Released in | Count |
|---|---|---|
| `metadata`, and `metadata.{restore,start,host,ring,min_ring,observer,archive}` | 0.3.0 or earlier | 8 |
| The marker, the format marker file, `.directory-*`, `.directory-*.removed`, `.formatted-*`, the rebuild record | 0.3.0 or earlier | 6 |
| `metadata.join`, `.directory-*.membership`, `.directory-*.seal` | 0.4.0 | 3 |

## Options

Only the last was built. The other line counts are estimates from the code that each would replace.

| Option | Kinds of file | Source lines | Result |
|---|---|---|---|
| Two records at once, by a migration at the first start | −10 | About −250, after 100 for the migration | Ends the return to 0.3.0 at the first restart. |
| Two records once the cluster's feature level has risen | +1 in the code, −10 on an upgraded disk | About +300 | Every reader and writer of the old files stays for the time before. Storage would learn the feature level, migrate while the log is being written, and have two orders of writes to test. |
| Write both layouts, and read the new one | +1 | About +200 | The same code, without a migration. After a run of 0.3.0 the two disagree, so a rule must choose. |
| One file for the membership and the seal | −1 | About −10 | After a deliberate rollback the operator deletes the membership record, or copies it from another voter. That would also end or copy a seal, and two clusters could commit. |
| Either of them in the directory record | −1 | About −10 | Version 0.3.0 rewrites that file at its start, and would erase them. |
| **The same files, with one mechanism for each group** | 0 | −80 | Chosen. |

`metadata.join` cannot be folded: it marks a directory that has no other file, and is written by a command that may not see the state directory.

## What was built

| Part | Replaces |
|---|---|
| `side_records.h` lists the seven records beside `metadata`. Each names its file, and two templates read and save them. | Declarations in six files, and three ways to read a record |
| `RunRecorder` has the order of a start's writes, and their repair. | Eight methods and six fields of `DirectoryStorage`; `storage.cc` shrank from 438 to 330 lines |
| `ExternalFiles` has the paths outside the volumes. | Names in five files |
| `ConsensusRecords` loads and saves the removal, the membership and the seal, with one retry loop and the common record prefix. | Three classes |

A reader of a shorter start record was deleted, since no release wrote one.

**When to fold.** The first option becomes possible in the release after one that can read the folded layout. It pays only if that reader costs less than the 250 lines, so it should
come with the next change that needs a new disk format anyway.
