# A full table refused a registration although it had an abandoned session

Found by an independent model tester of the bounded session scans, before their release. With 4,096 sessions, of which
the last was abandoned, a registration got `sessions_full`. 0.4.0 accepted it. The client library repeats a registration,
but first finishes the session's unsent commands with `busy`.

**Cause.** The registration was refused as soon as its poll had visited 256 slots.

**Fix.** It waits until the scan finds a session or ends, and later registrations wait behind it. Commands do not wait. At
most 4,096 registrations wait; a further one is decided within its poll.

**Cost.** On a loaded host, three concurrent registrations, of which one succeeds, took 3 ms among 4,096 sessions and 51 ms
among 65,536 (one run each). A command beside a refused registration took 634 µs, and 679 alone.

**Tests.** `LargeSessionTableScenario.RegistrationEvictsTheOnlyAbandonedSession`, which expected the refusal before, and
`EachConcurrentRegistrationGetsASessionOrARefusal`.
