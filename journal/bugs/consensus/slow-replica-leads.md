# A replica with a long apply backlog became or stayed the leader

**Found by.** An independent model tester of the [fix for elections under a backlog](apply-backlog-causes-election.md), which caused both faults.
One voter took 400 µs per command, at 6,000 commands/s.

| Symptom | After the fix, on real processes |
|---|---|
| A stopping leader or an operator transferred leadership to that voter, and nothing was served for 9 s | Gaps of 0.05 to 0.1 s in two stops |
| As the leader, it stayed, with a median latency of 4 s | It handed over, and the median was 2 ms |

**Cause.** A backlog used to silence a replica, which kept its log short or ended its leadership. Transfers considered only logs and disks.

**Fix.** The leader samples the commit index, and so bounds how long each voter takes to apply a committed entry. Entry timestamps
would not do: after a stall, old entries commit at once on every replica. The leader prefers targets without a backlog, refuses a requested
transfer to one with a backlog, and hands over if it has one itself. A transfer waits for the leader's own applies.

**Cost.** A slow leader refuses commands while it answers its backlog ([since removed](slow-leader-transfer-stops-commits.md)). A slow replica can still win an election, and then hands over
after `disk_stall_timeout_ms`.

**Without a fast majority.** The leader still answers its backlog before it transfers, but overload control now keeps that backlog short. With one voter
of three stopped, a leader that took 1 ms per command and 8,500 commands/s offered, the longest gap between results was 0.15 s in one run of 14 s.

**Tests.** `ApplyBacklogTest`.
