# After a rollback of all disks, a new directory took its peer's offsets

**Found by.** A review of the known limits.

**Symptom.** The old peer, restarting or run with `--no-follow`, gave the new directory offsets that named other events, and its
own consumers moved to the new history.

**Cause.** Peers compared only the cluster id, topic and partition count.

**Fix.** A poll's answer has the peer's last position. A current peer has verified it against the log. For any other, a new
directory waits until it is current itself, and then refuses the peer if it has an entry up to that index with a later time, or
another checksum at it. The store has no checksum for each index, so a history whose log time lags behind the old one's passes. An
offset that a consumer stores itself still cannot tell.

**Test.** `test_new_directory_takes_no_offsets_from_before_a_rollback`.
