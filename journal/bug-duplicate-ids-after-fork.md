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

**Cost.** One `getpid` for each id in Python. A process image that is restored several times, as from a snapshot of a
virtual machine, is no fork, and its copies share a source.

**Test.** `test_forked_child_has_another_source` in clients/python/tests/test_ledger.py, and
`GenerateIdTest.ChildThatRanNoForkHandlerHasAnotherSource`.
