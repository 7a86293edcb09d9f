# Showing what goes wrong while the cluster serves

## Problem

Four faults looked healthy in `status` and in the metrics: 1.1 million `holds_full` declines, expired certificates, an
archiver that had stopped, and a setting on which the members disagreed. The tools of 0.1.2 require the status reply to
have exactly its old size, so the new values are a second reply, which may grow. The thread that answers collects them
from their owners. The sequencer only stores its own fields, once per heartbeat interval.

## Decisions

**Declines are counted by the background instance.** It applies the same commands, so the serial step has no new
instruction. The price is that a node counts late during a snapshot; the replicas' snapshots are staggered, and the
alerts take the maximum. Entries that were durable at startup are skipped, or each restart would raise old alerts.

**The archiver reports its synced index.** The first plan was to mark its stream and take the position that the node
had sent. That is wrong in the cases that matter: with a blocked disk, the socket buffers accept hours of a low rate,
and an archiver that crashes on a full disk is sent everything again at each restart. Its source also changes. So it
opens a short connection to each replica every 2 s.

**Archive lag is a share of the segments.** Entries behind divided by entries retained is near 1 in every young log.
Entries cannot be converted to bytes either: one takes 264 bytes in a full write and 4,096 alone.

**Certificate expiry comes from what is loaded, not from the files.** A renewed file that the node rejected would hide
the problem. Clients' certificates are recorded at the handshake, since a gateway with an expired one works until it
reconnects, which is at the next failover.

**`max_holds` reports only the ids that cannot use the reserve.** Open time-ordered holds were counted against it
first, so a cluster sized with a large reserve showed it as 100% full in normal operation.

**`--peak-rate` has no default.** Ten minutes of 300,000 commands/s are 96 GiB of log and 22 GiB of memory with 50
million accounts. Even 10,000 commands/s need 19 GiB of log on a fast disk, where nearly every command is a padded
write. No default suits both a trial and production, so `init --hosts` prints what the sizes hold.

## Archive gaps

With `--allow-gap`, `status` was healthy again two seconds after entries had been skipped. Removing the flag from the
systemd unit would lose more entries with every second until an operator acts, and retaining the log for the archiver would
let its outage stop payments. So the archiver continues, but first syncs a `.gap` file, and reports the gap until that is
deleted. The state is in the archive because it must survive restarts of the archiver and of every replica.
