package flatlog;

import java.time.Duration;

/**
 * The options of a {@link Subscription}. Both indexes are inclusive.
 *
 * @param includesResults also deliver each ledger command's result and each expiry, from a local copy of the ledger
 * @param unavailableTimeout how long reading retries while no node serves
 * @param previousChecksum with {@code firstIndex}, a saved {@link Position}
 */
public record SubscriptionOptions(
    long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout, long previousChecksum) {
  public static final SubscriptionOptions DEFAULT =
      new SubscriptionOptions(1, Long.MAX_VALUE, false, Duration.ofSeconds(10));

  public SubscriptionOptions {
    Native.requirePositive("unavailableTimeout", unavailableTimeout);
    if (firstIndex < 1 || firstIndex > lastIndex) {
      throw new IllegalArgumentException("firstIndex=" + firstIndex + " must be from 1 to lastIndex=" + lastIndex);
    }
  }

  public SubscriptionOptions(long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout) {
    this(firstIndex, lastIndex, includesResults, unavailableTimeout, 0);
  }

  /** Continues at a position that {@link Subscription#getPosition} returned. */
  public SubscriptionOptions withPosition(Position value) {
    return new SubscriptionOptions(
        value.nextIndex(), lastIndex, includesResults, unavailableTimeout, value.previousChecksum());
  }

  /** Starts at an index of any log that is long enough. */
  public SubscriptionOptions withFirstIndex(long value) {
    return withPosition(new Position(value, 0));
  }

  public SubscriptionOptions withLastIndex(long value) {
    return new SubscriptionOptions(firstIndex, value, includesResults, unavailableTimeout, previousChecksum);
  }

  public SubscriptionOptions withResults() {
    return new SubscriptionOptions(firstIndex, lastIndex, true, unavailableTimeout, previousChecksum);
  }

  public SubscriptionOptions withUnavailableTimeout(Duration value) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, value, previousChecksum);
  }
}
