# `recover` could not read an observer that had never been current

**Found by.** An independent model tester of access control, before the release.

**Symptom.** The voters of a TLS cluster were lost while a new observer copied the log over a slow link. It had 7,163
entries, and `recover` failed with "it does not send index 1". Version 0.4.0 recovered what the observer had.

**Cause.** A new node [withholds its log](rebuild-forgets-revocations.md) until it is current or sealed, and an observer
is never sealed.

**Fix.** `recover` and `admin seal` send each observer a seal request that changes no generation. The observer then
serves its log until it restarts. A real seal was not used, because `admin unseal` and the voters end none on an
observer.

**Cost.** If the recovery is cancelled, that observer serves its log before it knows all revocations.

**Tests.** `NewNodeTest.RecoverReadsAnObserverThatHasNotBeenCurrent`.
