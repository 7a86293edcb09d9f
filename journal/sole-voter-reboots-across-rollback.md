# Why a sole voter's reboot after a rollback only sometimes counts as a move

**Observation.** A sole voter returns from this version to 0.2.0, reboots, and reboots again at the next upgrade. It needed
`--previous-hosts-erased` in 15 of 40 runs.

**Cause.** 0.2.0 draws a random incarnation id at the reboot, and logs it. `metadata.host` was still valid, so this version kept
that id's location id. The previous record has another one, and counts until the new record is known to be committed. After a
reboot, only a later entry proves that, and on an idle replica it depends on timing whether one does.

| Under the rebooted 0.2.0, on real processes | Runs | `moved_replica` | `bare_majority` |
|---|---|---|---|
| Five commands | 20 | 0 | 20 |
| No command; `inspect` shows `commit_index` 1 below `last_index` | 19 | 0 | 19 |
| No command; 2 or 3 below | 41 | 41 | 0 |

**No change.** The replica has not moved, so `bare_majority` is accurate, and `moved_replica` is conservative. In both cases it waits
until the operator asserts that its disk is current. All 80 runs then had every deposit.

The record has since been [bound to the location id](bugs/identity/stale-host-record-hides-move.md), so this sequence now counts as a move.
