# A single voter that 0.2.0 restored needs the operator at its first start with 0.3.0

Found by an independent model tester of upgrades. Three voters start by themselves.

**Cause.** The `restore` of 0.2.0 leaves no note on tmpfs that the directory is new.

**Not changed.** Two histories give the same directory without a note: a new restore, and a cluster that has served and
then rebooted with an image of its disk from before its first start. Serving would lose the second one's commands.
`status` names `flatlog admin allow-bare-majority`, after which the replica leads. Restoring with 0.3.0 avoids the step.
