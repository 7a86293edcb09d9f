# Gaining or losing a machine id counted as a move

Found by an independent model tester of consensus. Three voters with an empty `/etc/machine-id` rebooted with one, and were
reported as moved.

**Cause.** The directory hash included the host name only if there was a machine id, so both hashes of the host record changed.

**Fix.** A recovery set of all voters needs no unmoved majority ([recovery-rules.md](../../recovery-rules.md) names its test). With a
voter down, such a reboot still needs `allow-bare-majority --previous-hosts-erased`.

**Tried and undone.** Hashing the host name in both cases hid the change. It also hid a block-level clone between two hosts with
one name, of which one has a machine id. That traded a wait for a possible loss.
