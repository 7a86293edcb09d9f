# When a data directory may be formatted

**Problem.** A formatted directory starts unverified: it claims that it may have forgotten nothing. Formatting a member that lost its disk therefore turns a damaged replica, of which the protocol tolerates any number, into an old one, of which it tolerates one. `flatlog cluster` formats by itself, and an operator with a new disk is likely to repeat the installation steps.

**Options for `cluster`.**

1. Format each missing directory. Rejected: it formats a wiped member.
2. Format only if all directories are empty. This was the first version. An interrupted format then left a cluster that could never hold its first election, because `serve` prepares the unformatted members as damaged.
3. The same, and delete the directories after a failed format. Rejected: of two concurrent `cluster` commands, the one that loses the lock would delete the other's data.
4. Format the missing members only if every existing metadata record has term 0 and is undamaged. Chosen: the first election needs all members, so such a cluster has committed nothing.

**`format` itself** refuses if the replica's marker exists, or if a reachable node reports a commit index above 0. Neither check is complete: after a reboot, on a TLS host without a client key, both are skipped. That case remains one old disk, which the protocol tolerates.
