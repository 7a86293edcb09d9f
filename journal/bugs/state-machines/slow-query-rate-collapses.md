# The rate of slow queries collapsed over UDP

**Found by.** An independent model tester of the limit on query time.

**Symptom.** With 64 embedded queries of 2 ms in flight, six of seven measurements gave 64 to 74 replies/s instead of about 460.

**Cause.** The leader executed every copy of a query. A timeout retransmits a packet of about 30 queries, whose execution delayed the next
replies and so caused the next timeout.

**Fix.** The leader drops a copy whose request number is between those of the channel's last executed and last accepted query. The first copy's
reply is then still to come. If that was a lost refusal, a later retransmission is executed. Seven measurements then gave 262 replies/s in
the first and 449 to 490 in the others.

**Cost.** 16 bytes per connection slot. A copy that arrives after the execution, or a retry over TCP, is still executed again.

**Tests.** `DatagramNodeScenario.CopyOfAWaitingQueryIsNotExecuted` and `WaitingQueryOfAReplacedChannelDoesNotSuppressTheSameNumber`.
