# Open: after a reconnect, a gap makes kafka-python discard records of another partition

**Found by.** An independent model tester of the event server's fixes.

**Symptom.** A consumer had a gap in one partition, caught the exception and continued. The instance restarted while records of another
partition were buffered. In three of six runs, 6 of its 1,000 records were never returned.

**Cause.** `FetchErrorGate` counts the buffered records by connection, and a new connection starts at 0.

**Why it is open.** A fetch identifies no client, and omits a buffered partition just like an unassigned one. Assuming a full buffer
on each new connection would withhold every client's first error for thousands of fetches. That design was not built.

**Test.** `test_gap_after_a_reconnect_makes_kafka_python_discard_no_records`, expected to fail.
