# A client took delayed notices for a rollback

Suspected by an independent model tester of the client libraries, and reproduced by the test below.

**Symptom.** The client dropped a valid session, which makes the outcomes of its unanswered commands unknown.

**Cause.** It learned of a new term from one replica, lost that connection, and then got a delayed notice of the old
leader. The stored notices of a majority were in the earlier term, which was its test for a rollback.

**Fix.** It then replaces the watch connections that precede its knowledge of the term, and decides from the new ones.
Merely ignoring those connections would never end if the delayed notice were the one from before a real rollback.

**Cost.** One dial for each replica, only in that situation.

**Test.** `ClientFailoverTest.DelayedNoticesOfAMajorityAreNoRollback`.
