# Loading a clearing file once

**Problem.** A batch applies each row once, but rows have no fingerprint, so the batch id alone decides whether a file is new. A
hash of the bytes books a copy with other line endings again. The goal was 10 million rows in 10 s.

## Identity of a file

This is the design of 0.4.0. [The sender's name has replaced it](bugs/ledger/clearing-file-identity.md).

| Option | Result |
|---|---|
| The bytes, or the file's name | Every re-saved or renamed copy is booked again. |
| Only accounts, amounts and currencies | Two days' files with equal amounts are silently taken for one. |
| All parsed values, in order | Safe for encodings and quoting. A sorted copy, a cut download followed by the whole file, or a key whose leading zeros a spreadsheet removed, is booked again. |
| All parsed values, plus two similarity ids (chosen) | Those copies are refused with a message, and `--batch-name` overrides it. |

A similarity id needs one atomic record that says which file claimed it. Two zero-amount rows could not tell a crash between them
from another file. An `adjust` of a hold that does not exist changes nothing, and its amount stays in the batch's sums, so it stores
63 bits of the file's id. A copy with a change in its first 8 rows is still new; nothing in it distinguishes it from another file.

Of 62 generated variants of a sample, 28 gave the same batch id, 29 were refused with the cause, and 5 had changed values. The first
run also had a decomposed accent (NFD) giving another id, so letters with a combining mark are now left out of the hash.

## Speed

libcsv was chosen over the Fast C++ CSV Parser, whose delimiter is a template parameter. The rows are kept in memory, because a second
pass could read a file that has changed since its validation, and cannot read a pipe.

All runs had five replicas on one 32-core virtual machine that other builds kept at a load average of 8 to 75, so only the CPU times
are comparable. The goal is neither met nor refuted on an idle host.

| Step | 10 million rows |
|---|---|
| First version, compact threads, one disk | 15.5 to 16.8 s; 8.7 to 10.6 s of user time; validation alone 4.4 s |
| Splitting cells on a second thread | Validation 3.7 to 4.0 s under a higher load, for 1.6 s more user time |
| No deadline per row | User time from 11.9 to 14.2 s down to 9.8 to 10.4 s. Removing the oldest of 16,384 timers sifted the whole heap. |
| Dedicated threads at a load average of 30 to 75 | 23 to 47 s: spinning threads lose when they are preempted |

Validation now runs on up to 12 threads. The reader cuts the file into blocks of about 1 MiB at a line break with an even number of
quotes before it, which is a row's end because the parser refuses any other quote. A block learns its first row number from its
predecessor, and the hashes take the blocks in order, so the batch id and the reported row do not depend on the threads.
Validation then took 1.6 to 2.7 s. The whole load took 12.2 and 13.5 s at a load average of 50 to 65, and 6.4 to 9.6 s later, so the
host's other work decides more than the code does. The loader's one sending thread needs about 0.55 µs per row, which bounds the booking at about 5 s.
Of 62 variants of a new sample, 30 gave the same batch id, 17 were refused with the cause, and 15 had changed values.

Not tried: one session for each range of rows.

## Beside other traffic

The gaps between the indexes of its own rows tell the loader how many entries others append, without any new request. Above
1,000 entries/s it paces itself in bursts of at most 400 µs. An interval without a booked row at first counted as idle, which sent a whole
window after each stall. The default of 100,000 rows/s is a guess.

On a busy host, a load at that rate raised the p99 of the peak by 1.8 and 2.0 times, and at 30,000 rows/s by 1.5, 1.7 and 2.7 times. The goal is 1.5.
In a first pair of runs, the p99 was 70 ms without the load and 8 ms with it. The noise thus exceeds the effect of the rate, so the default stays.
No authorization was refused.

## The finished command beside the peak

These figures are from `scripts/measure_clearing.py --directory DIRECTORY shared idle`. The five replicas shared one disk of a 32-core virtual
machine. Each row of latencies is one pair of runs of 4 s, beside 300,000 card requests/s and at the default rate.

| Steal time of the pair, s | Rows/s | p99 without a load, ms | With a load, ms |
|---|---|---|---|
| 0.2 | 97,000 | 1.13 | 1.31 |
| 0.6 | 95,000 | 2.16 | 1.46 |

No request was refused in those. In three pairs on a host with 43 to 51 s of steal time, the p99 was 26 to 68 ms without a load and 29 to 65 ms with one, and one load coincided with 46,180 misses.

Without other clients, ten million rows with hold keys (396 MB) took 7.6 s in one run on that noisy host. Validation alone took 1.8 s.
