package flatlog;

import java.time.Duration;

/**
 * The options of a {@link Subscription}. Both indexes are inclusive.
 *
 * @param includesResults also deliver each ledger command's result and each expiry, from a local copy of the ledger
 * @param unavailableTimeout how long reading retries while no node serves
 */
public record SubscriptionOptions(
    long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout) {
  public static final SubscriptionOptions DEFAULT =
      new SubscriptionOptions(1, Long.MAX_VALUE, false, Duration.ofSeconds(10));

  public SubscriptionOptions {
    Native.requirePositive("unavailableTimeout", unavailableTimeout);
    if (firstIndex < 1 || firstIndex > lastIndex) {
      throw new IllegalArgumentException("firstIndex=" + firstIndex + " must be from 1 to lastIndex=" + lastIndex);
    }
  }

  public SubscriptionOptions withFirstIndex(long value) {
    return new SubscriptionOptions(value, lastIndex, includesResults, unavailableTimeout);
  }

  public SubscriptionOptions withLastIndex(long value) {
    return new SubscriptionOptions(firstIndex, value, includesResults, unavailableTimeout);
  }

  public SubscriptionOptions withResults() {
    return new SubscriptionOptions(firstIndex, lastIndex, true, unavailableTimeout);
  }

  public SubscriptionOptions withUnavailableTimeout(Duration value) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, value);
  }
}
