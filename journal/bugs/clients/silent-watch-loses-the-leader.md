# Refusals said `not_leader` beside a working leader

Found in the [overload on separate machines](../../overload-on-separate-machines.md), where up to 2% of the refusals had that status although the term never changed. None of those requests was sent, so either status is safe to retry.

**Cause.** A loop forgot its leader when the watch connection was silent, even while that leader answered its sessions. Since 0.5.0, a refusal without a leader says so. The unit test shows that path; that the link's losses silenced the watch in those runs is an inference.

**Fix.** While a notice is overdue, each reply that the leader gives as the leader restarts the watch's timeout. So a loop loses its leader only after `retransmission_timeout_ns` without any of them.
A refusal as a non-leader, a closed connection and another replica's notice of a later term act as before. The runs on separate machines were not repeated.

**Cost.** Each reply has two more comparisons, which were not timed. A dead watch connection is replaced only once the replies pause, or [the leader may have changed](silent-watch-delays-a-reelection.md).

**Tests.** `RefusalTest.FullPoolBesideASilentWatchConnectionIsBusy` and `SilentWatchConnectionIsReplacedOnceTheRepliesEnd`.
