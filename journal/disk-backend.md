# Which interface writes the log

## Problem

The first default was Linux AIO, which the earlier probes had found fastest. With it, a killed leader cost 84 to 111 ms,
against a target of 50. The followers saw the refused connection only at about their election timeout.

## Cause

A small program measured the time from SIGKILL to the close of the victim's socket, three times each:

| The victim has | ms |
|---|---|
| nothing | 0.3 to 0.4 |
| 1.2 GiB of huge pages | 9.4 to 9.6 |
| an AIO context | 64 to 104 |
| both | 72 to 103 |

My guess had been the memory. It is the AIO context, whose teardown runs before the descriptors are closed.

## Options

The quorum probe (3 of 5 files, 300,000 commands/s, 2 s), p50 and p99 in µs, two runs:

| Interface | Run 1 | Run 2 |
|---|---|---|
| AIO | 517, 2,015 | 577, 1,744 |
| io_uring | 519, 1,033 | 528, 948 |
| blocking `pwrite` | 677, 1,085 | 709, 1,149 |
| `pwrite`, with an idle-priority spinner on each writer's CPU | 771, 1,417 | 635, 1,095 |
| the same, and one on the disk interrupt's CPU | 780, 377,257 | 493, 773 |
| AIO, with a spinner on the disk interrupt's CPU only | 474, 1,057 | 375, 722 |

I also considered keeping AIO and holding the address space from a second process (`CLONE_VM`), so that the dying one
closes its sockets at once. I did not build it: the second process has the same command line, which confuses
`pgrep` and `pkill`, and it would hold the directory lock after the replica is reaped.

## Choice

io_uring, and AIO where io_uring is forbidden. Three things were needed:

- On tmpfs, io_uring hands every write to a worker unless the file has `O_NONBLOCK`.
- An io_uring write can outlive its process, and so the lock on the directory. Each file now has a lock too, which the
  write keeps, and a starting replica waits for it.
- With io_uring alone the gap was still 58 to 63 ms, on a noisy host. A dying leader closes 2,000 client sockets, and
  I reasoned that Linux releases descriptors from the highest down, so the listener came last. With the listener and
  the peer sockets at the top of the table, the next run had gaps of 19 and 26 ms. That run also had less host noise,
  so the gain of the renumbering alone is not isolated. The renumbering broke TLS, whose stream kept the old number;
  the independent check found that.
