# An overload expired the sessions of idle clients

**Found** by an independent model tester of the overload fixes. While 400 connections sent queries without a pause, 8 to 10 of 10 idle sessions expired, with a timeout of 4 s and a queue of 256 KiB.

**Cause.** A client agent with a full queue refused whatever arrived next, so the sequencer saw no keep-alive. The library then waited a quarter of the timeout, as after `ok`.

**Fix.** After an overflow, an eighth of the agent's queue and of its unanswered requests is kept for light connections: those with fewer than four unanswered requests, and without an overflow of their own in the last
election timeout. That also serves their commands and queries. Without the second condition, a flooding connection whose requests had all been refused would count as light. No session expired in the same run.
The library also repeats a refused keep-alive after an eighth of the interval.

**Cost.** Outside an overflow, one comparison per request.

**Tests.** `FlowControlTest.LightConnectionHasRoomWhileOthersOverflowTheAgent`, `RefusalTest.RefusedKeepAliveIsRepeatedBeforeTheSessionExpires`.
