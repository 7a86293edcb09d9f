package flatlog;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * The options of a {@link Subscription}. Both indexes are inclusive.
 *
 * @param includesResults also deliver each ledger command's result and each expiry, from a local copy of the ledger
 * @param unavailableTimeout how long reading retries while no node serves
 * @param previousChecksum with {@code firstIndex}, a saved {@link Position}
 * @param start applies unless {@code firstIndex} is above 1
 * @param archiveDirectories archives and backups of the cluster, which supply the entries that no node retains
 * @param certificateName with TLS, NAME.pem and NAME.key in the TLS directory
 */
public record SubscriptionOptions(long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout,
    long previousChecksum, StartPoint start, List<Path> archiveDirectories, String certificateName) {
  public static final SubscriptionOptions DEFAULT =
      new SubscriptionOptions(1, Long.MAX_VALUE, false, Duration.ofSeconds(10));

  public SubscriptionOptions {
    Native.requirePositive("unavailableTimeout", unavailableTimeout);
    if (firstIndex < 1 || firstIndex > lastIndex) {
      throw new IllegalArgumentException("firstIndex=" + firstIndex + " must be from 1 to lastIndex=" + lastIndex);
    }
    Objects.requireNonNull(start, "start");
    Objects.requireNonNull(certificateName, "certificateName");
    archiveDirectories = List.copyOf(archiveDirectories);
  }

  public SubscriptionOptions(
      long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout, long previousChecksum) {
    this(firstIndex, lastIndex, includesResults, unavailableTimeout, previousChecksum, StartPoint.POSITION, List.of(),
        "subscriber");
  }

  public SubscriptionOptions(long firstIndex, long lastIndex, boolean includesResults, Duration unavailableTimeout) {
    this(firstIndex, lastIndex, includesResults, unavailableTimeout, 0);
  }

  /** Continues at a position that {@link Subscription#getPosition} returned. */
  public SubscriptionOptions withPosition(Position value) {
    return new SubscriptionOptions(value.nextIndex(), lastIndex, includesResults, unavailableTimeout,
        value.previousChecksum(), start, archiveDirectories, certificateName);
  }

  /** Starts at an index of any log that is long enough. */
  public SubscriptionOptions withFirstIndex(long value) {
    return withPosition(new Position(value, 0));
  }

  public SubscriptionOptions withLastIndex(long value) {
    return new SubscriptionOptions(firstIndex, value, includesResults, unavailableTimeout, previousChecksum,
        start, archiveDirectories, certificateName);
  }

  public SubscriptionOptions withResults() {
    return new SubscriptionOptions(firstIndex, lastIndex, true, unavailableTimeout, previousChecksum,
        start, archiveDirectories, certificateName);
  }

  public SubscriptionOptions withUnavailableTimeout(Duration value) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, value, previousChecksum,
        start, archiveDirectories, certificateName);
  }

  public SubscriptionOptions withStart(StartPoint value) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, unavailableTimeout, previousChecksum,
        value, archiveDirectories, certificateName);
  }

  public SubscriptionOptions withArchiveDirectories(Path... values) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, unavailableTimeout, previousChecksum,
        start, List.of(values), certificateName);
  }

  public SubscriptionOptions withCertificateName(String value) {
    return new SubscriptionOptions(firstIndex, lastIndex, includesResults, unavailableTimeout, previousChecksum,
        start, archiveDirectories, value);
  }
}
