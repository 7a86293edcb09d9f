# Refusals said `not_leader` beside a working leader: not fixed

Found in the [overload on separate machines](../../overload-on-separate-machines.md), where up to 2% of the refusals had that status although the term never changed. None of those requests was sent, so either status is safe to retry.

**Cause.** A loop forgets its leader when the watch connection is silent, even while that leader answers its sessions. Since 0.5.0, a refusal without a leader says so. The unit test shows that path; that the link's losses silenced the watch in those runs is an inference.

**Next.** Let a reply of the leader count as its notice. That changes when a loop fails over, and was not tried.

**Test.** `RefusalTest.KnownIssueFullPoolBesideASilentWatchConnectionIsBusy`.
