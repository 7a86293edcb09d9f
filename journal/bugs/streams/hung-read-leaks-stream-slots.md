# A hung disk read kept the slots of consumers that had left

Found by an independent model tester, as a lead.

**Symptom.** Each attempt to read old entries from such a node took one more slot. Once it answered
`too_many_subscribers`, no other node's fetcher concluded that it needed a snapshot.

**Cause.** The consumers waited in the queue of the blocked task, and nothing else looked at their connections.

**Fix.** The task that accepts connections removes the closed ones from that queue. A fetcher does not wait for a full
node. One node can still take all slots that are meant for nodes, but the connection that a leader offers to a member
needs none.

**Cost.** A fetcher may install a snapshot although a full node has the entries.

**Tests.** `FailoverTest.ConsumersThatLeaveDuringAHungDiskReadReturnTheirSlots` and
`FullNodeDoesNotDelayACallerThatCanUseASnapshot`.
