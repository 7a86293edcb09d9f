# The durability trace counted reads as writes

Found while adding `trace_durability.py` to CI: 4 of 7 runs reported up to 6 of 3,000 replies before the third sync.

**Cause.** The tracepoint also reports direct reads. A read of a synced batch looked like an unsynced write to it. In
the three replies examined, at least three synchronous writes had completed before the reply.

**Fix.** A batch with a synchronous write ignores events that have neither `DSYNC` nor `WRITE`. `fdatasync` is always
traced, since any follower may fall behind on a loaded host. Then 18 of 18 runs passed, six at a time on two cores.

**Cost.** The trace needs ext4.

**Test.** `test_trace_durability.py`.

An independent model tester saw the changed trace fail in all 9 runs against servers that reply early or skip a sync. That tester also
found that `--split-writes` with `aio` fails falsely, and suspected the thread ids of a PID namespace. Two traces showed the same
cause as above: a read of a batch that was written in parts, just after its `fdatasync`. So events without those flags are now ignored for
every batch that has flagged writes. The parts of the `blocking` back end have no flags, so a read can still fail that run falsely.
