# A mass expiry got most commands refused

**Found** by an independent model tester of large states. With 8,000,000 holds of one deadline on a log of 3 MB/s, about 1,700 of 2,000 commands per second got `busy`, at 8% of the capacity.

**Cause.** `TimerPacer` kept up to 8,192 no-ops in flight whatever their delay. The leader took that queue for an overload, and could only refuse clients.

**Fix.** The [window follows the commit delay](../../expiry-pacing.md), and is minimal during an overload. The same run had no refusal, and its median rose from 32 ms to between 35 and 41 during the expiry.

**Cost.** That log expired about 140,000 holds per second. A log without a queue drains as before.

**Tests.** `BatchedLogTest`.
