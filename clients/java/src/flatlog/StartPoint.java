package flatlog;

import java.time.Duration;
import java.time.Instant;

/** Where a {@link Subscription} starts that has no saved position. A first index above 1 takes precedence. */
public final class StartPoint {
  /** The first index of the options. */
  public static final StartPoint POSITION = new StartPoint(0, 0);
  /** The oldest entry that a node or an archive has at the first read. */
  public static final StartPoint EARLIEST = new StartPoint(1, 0);
  /** After every command that was acknowledged before {@link Subscription#open}. */
  public static final StartPoint LATEST = new StartPoint(2, 0);

  private static final int TIME_MODE = 3;

  final int mode; // A flatlog_start.
  final long timestampNanos;

  private StartPoint(int mode, long timestampNanos) {
    this.mode = mode;
    this.timestampNanos = timestampNanos;
  }

  /**
   * The first entry whose log time is at least {@code time}.
   *
   * @throws ArithmeticException if it is more than 292 years from 1970
   */
  public static StartPoint atTime(Instant time) {
    return new StartPoint(TIME_MODE, Duration.between(Instant.EPOCH, time).toNanos());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StartPoint start && mode == start.mode && timestampNanos == start.timestampNanos;
  }

  @Override
  public int hashCode() {
    return 31 * mode + Long.hashCode(timestampNanos);
  }
}
