package flatlog;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads the committed log in order, and fails over without a gap or duplicate. Any thread may close it. */
public final class Subscription implements AutoCloseable {
  // A native read cannot be interrupted, so each one is short.
  private static final long MAX_READ_NANOS = 50_000_000;
  // The layout of flatlog_event.
  private static final int EVENT_BYTES = 128;
  private static final int EVENT_TYPE_OFFSET = 112;
  private static final int IS_CARD_HOLD_OFFSET = 116;
  private static final int OVERDRAFT_OFFSET = 120;
  private static final int EVENT_TYPE_COMMAND = 1;

  private final Path configPath;
  private final SubscriptionOptions options;
  private final ByteBuffer error = Native.allocateError();
  private volatile boolean isClosed;
  private long handle; // Guarded by this.
  // An Error interrupted a read, so the handle may be beyond position. Guarded by this.
  private boolean hasLostBatch;
  private volatile Position position;
  private volatile boolean isFinished;

  private Subscription(Path configPath, SubscriptionOptions options) throws FlatlogException {
    this.configPath = configPath;
    this.options = options;
    position = new Position(options.firstIndex(), options.previousChecksum());
    handle = openHandle();
    position = new Position(Native.getNextIndex(handle), Native.getPreviousChecksum(handle));
  }

  /**
   * Connects on first use, except to find the position of {@link StartPoint#LATEST} or of a time. With an empty
   * {@code configPath} it reads only the archives, and finishes at their end.
   */
  public static Subscription open(Path configPath, SubscriptionOptions options) throws FlatlogException {
    return new Subscription(configPath, options);
  }

  private long openHandle() throws FlatlogException {
    long lastIndex = options.lastIndex() == Long.MAX_VALUE ? 0 : options.lastIndex();
    long newHandle = Native.openSubscription(Native.encodeString(configPath), position.nextIndex(),
        position.previousChecksum(), lastIndex,
        Native.requirePositive("unavailableTimeout", options.unavailableTimeout()), options.includesResults(),
        options.start().mode, options.start().timestampNanos,
        options.archiveDirectories().stream().map(Native::encodeString).toArray(byte[][]::new),
        Native.encodeString(options.certificateName()), error);
    if (newHandle == 0) {
      throw Native.decodeError(error);
    }
    return newHandle;
  }

  /**
   * Returns the next events, or none after {@code timeout} or once {@link #isFinished}. It may be called again after
   * a {@link NotRetainedException}, an {@link UnavailableException} or an {@link OutOfMemoryError}.
   */
  public synchronized List<Event> readEvents(Duration timeout) throws FlatlogException, InterruptedException {
    long remainingNanos = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    while (!isFinished()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      List<Event> events = readBatch(Math.min(remainingNanos, MAX_READ_NANOS));
      remainingNanos -= MAX_READ_NANOS;
      if (!events.isEmpty() || remainingNanos <= 0) {
        return events;
      }
    }
    return List.of();
  }

  private List<Event> readBatch(long timeoutNanos) throws FlatlogException {
    if (hasLostBatch) {
      long oldHandle = handle;
      handle = openHandle();
      Native.closeSubscription(oldHandle);
    }
    hasLostBatch = true;
    byte[] bytes = Native.readEvents(handle, timeoutNanos, error);
    if (bytes == null) {
      hasLostBatch = false;
      throw Native.decodeError(error);
    }
    Position end = new Position(Native.getNextIndex(handle), Native.getPreviousChecksum(handle));
    boolean isLastBatch = Native.isFinished(handle);
    List<Event> events = decodeEvents(Native.wrapBytes(bytes));
    position = end;
    isFinished = isLastBatch;
    hasLostBatch = false;
    return events;
  }

  /** Returns true once every entry up to the last index was read, or the subscription is closed. */
  public boolean isFinished() {
    return isFinished || isClosed;
  }

  /** A new subscription with this position continues without a gap or duplicate. */
  public Position getPosition() {
    return position;
  }

  public long getNextIndex() {
    return position.nextIndex();
  }

  @Override
  public void close() {
    isClosed = true;
    synchronized (this) {
      Native.closeSubscription(handle);
      handle = 0;
    }
  }

  private static List<Event> decodeEvents(ByteBuffer input) {
    List<Event> events = new ArrayList<>();
    while (input.hasRemaining()) {
      int start = input.position();
      long index = input.getLong();
      Instant timestamp = Instant.EPOCH.plusNanos(input.getLong());
      long sessionId = input.getLong();
      long sequence = input.getLong();
      input.position(input.position() + 2 * Long.BYTES); // Two pointers.
      byte[] payload = new byte[input.getInt()];
      byte[] result = new byte[input.getInt()];
      if (input.getInt(start + EVENT_TYPE_OFFSET) == EVENT_TYPE_COMMAND) {
        events.add(new Event.Command(index, timestamp, sessionId, sequence, payload, result));
      } else {
        events.add(new Event.Expiry(index, timestamp, new LedgerId(input.getLong(), input.getLong()), input.getLong(),
            input.getLong(), Instant.EPOCH.plusNanos(input.getLong()),
            input.getLong() - input.getLong(start + OVERDRAFT_OFFSET), input.getLong(),
            input.getInt(start + IS_CARD_HOLD_OFFSET) != 0));
      }
      input.position(start + EVENT_BYTES).get(payload).get(result);
    }
    return events;
  }
}
