# The package kept the directory record on the data volume

**Found by.** The model that added the record.

**Symptom.** With a volume at `/var/lib/flatlog`, the record of a rebuild below the mount point was hidden together with
the rebuilt directory. The returning volume brought its own record, which accepted it.

**Cause.** The unit named that directory as the state directory.

**Fix.** The package creates `/var/lib/flatlog-state`, and the unit names it. Commands that run outside the unit use it
for a configuration in `/var/lib/flatlog`. A process cannot look below a mount point without privileges, so a record
that an operator puts on the data volume still protects nothing.

**Cost.** One more directory.

**Test.** None in the suite, since it needs mounts at system paths. It was checked in a mount namespace.
