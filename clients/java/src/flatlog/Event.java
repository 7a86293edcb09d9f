package flatlog;

import java.time.Instant;

/** What a {@link Subscription} delivers. One entry causes any number of expiries, and then at most one command. */
public sealed interface Event {
  long index();

  /** Returns the log time, which never decreases. */
  Instant timestamp();

  /** {@code result} is empty unless the subscription includes results. */
  record Command(long index, Instant timestamp, long sessionId, long sequence, byte[] payload, byte[] result)
      implements Event {}

  /** {@code available} and {@code held} are the account's amounts after the expiry. The first may be negative. */
  record Expiry(
      long index, Instant timestamp, LedgerId holdId, long accountId, long amount, Instant deadline, long available,
      long held, boolean isCardHold) implements Event {
    /** The expiry of a hold of ledger version 2. */
    public Expiry(
        long index, Instant timestamp, LedgerId holdId, long accountId, long amount, Instant deadline, long available,
        long held) {
      this(index, timestamp, holdId, accountId, amount, deadline, available, held, false);
    }
  }
}
