# A leader at `max_connections` got a command again each millisecond

**Found by** an independent model tester of the clients, who counted up to 6,900 attempts in 12 s.

**Symptom.** A session lost its connection with a command unanswered, and the new leader was at `max_connections`. The library sent that command 3,342 times in its 5 s.

**Cause.** The leader keeps an excess connection open, and answers `busy` on it. A command with an unknown outcome cannot end with that status, and was retried after 1 ms, as for a full queue.

**Fix.** After `sessions_full` the retry waits 100 ms. The session's other requests finish with that refusal meanwhile, so none waits behind it. The same runs now have 59 to 82 attempts.

**Cost.** Such a session notices a free connection up to 100 ms later.

**Not reproduced.** The tester once saw queries end as `not_leader` instead of `busy`. Five runs with 40 to 1,800 excess sessions and a failover had none.

**Tests.** `ClientConnectionLimitTest.CommandWithAnUnknownOutcomeIsRetriedSlowlyAndDelaysNoRefusal` and `CommandThatAwaitsItsReplyIsNotRefusedWithAnEarlierOne`.
