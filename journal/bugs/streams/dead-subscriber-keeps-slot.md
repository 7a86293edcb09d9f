# A dead host's subscriber kept its slot for minutes

Found by an independent model tester of resource limits.

**Symptom.** On an idle cluster, the slot was free after 404 s.

**Cause.** The socket accepted the heartbeats, which counted as progress. Stream connections have no `TCP_USER_TIMEOUT`,
because it also closes a live reader's full window.

**Fix.** The node reads `TCP_INFO`, and closes a connection whose retransmissions or probes have had no answer for
`subscriber_timeout_ms`.

**A second cause.** A receiver that is short of buffer memory drops data and announces a window of 0.
Linux then retransmits without counting either retransmissions or probes. The node now also closes a connection whose last retransmission has had no answer for a second.
I found this state with a socket pair, while looking for the cause of a script's failures. That cause was another: the script took `not_retained`, after its log had wrapped, for a used slot.

**Cost.** One system call for each consumer every 1.25 s.

**Tests.** `ConsumerTest.HostThatAcknowledgesNothingLosesItsSlot`, `DeadHostTest`.
