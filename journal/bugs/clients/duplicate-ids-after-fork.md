# Forked workers generated the same ids

Found by an independent model tester of the client libraries.

**Symptom.** Under uWSGI's defaults, four workers shared one source, and 58 of 805,100 confirmed deposits were never
credited: each was taken for a repeat of another.

**Cause.** Python's generator drew a new source only in an `os.register_at_fork` hook, which does not run when a host
program forks in C. The C++ generator, which C, Java and Go use, had the same gap with `_Fork` and `clone`, which run no
`pthread_atfork` handler.

**Fix.** Both keep a page with `MADV_WIPEONFORK`, which the kernel clears in every child. Comparing process ids alone
was rejected, because a child in a new PID namespace can have its parent's. Where the advice is not supported, Python
still compares process ids, and C++ still has its handler. Python's `Client` uses the same check.

A process image that is resumed several times, as from a snapshot of a virtual machine, is no fork. Its wall clock is
set at the resumption while its monotonic clock continues, so a generator also draws a new source when their difference
changes by over 0.5 s.

| Alternative | Why not |
|---|---|
| Random bits in each id | The 40 bits are the source, which needs a watermark. A few bits only divide the probability. |
| A new source every few minutes, or after a pause | While log time lags, no source can be replaced. 2,000 gateways would fill the table within hours, and get `id_too_new`. |

**What cannot be fixed.** A process that was paused, and a copy of it whose clocks both advanced, or both did not, have the
same memory and read the same clocks. docs/guide/ledger.md states the limit.

**Cost.** One more clock read for each id, and in Python a `getpid` too.

**Test.** `GenerateIdTest`, and the tests of forks and resumed images in clients/python/tests/test_ledger.py.
test_known_issues.py has the expected failure.
