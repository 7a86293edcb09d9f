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
  private static final int EVENT_TYPE_COMMAND = 1;

  private final ByteBuffer error;
  private volatile boolean isClosed;
  private long handle; // Guarded by this.
  private volatile long nextIndex;
  private volatile boolean isFinished;

  private Subscription(long handle, ByteBuffer error) {
    this.handle = handle;
    this.error = error;
    nextIndex = Native.getNextIndex(handle);
  }

  /** Connects on first use. With TLS it presents the certificate "subscriber". */
  public static Subscription open(Path configPath, SubscriptionOptions options) throws FlatlogException {
    ByteBuffer error = Native.allocateError();
    long handle = Native.openSubscription(Native.encodeString(configPath), options.firstIndex(), options.lastIndex(),
        Native.requirePositive("unavailableTimeout", options.unavailableTimeout()), options.includesResults(), error);
    if (handle == 0) {
      throw Native.decodeError(error);
    }
    return new Subscription(handle, error);
  }

  /**
   * Returns the next events, or none after {@code timeout} or once {@link #isFinished}. It may be called again after
   * a {@link NotRetainedException} or an {@link UnavailableException}.
   */
  public synchronized List<Event> readEvents(Duration timeout) throws FlatlogException, InterruptedException {
    long remainingNanos = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    while (!isFinished()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      byte[] bytes = Native.readEvents(handle, Math.min(remainingNanos, MAX_READ_NANOS), error);
      if (bytes == null) {
        throw Native.decodeError(error);
      }
      nextIndex = Native.getNextIndex(handle);
      isFinished = Native.isFinished(handle);
      remainingNanos -= MAX_READ_NANOS;
      if (bytes.length > 0 || remainingNanos <= 0) {
        return decodeEvents(Native.wrapBytes(bytes));
      }
    }
    return List.of();
  }

  /** Returns true once every entry up to the last index was read, or the subscription is closed. */
  public boolean isFinished() {
    return isFinished || isClosed;
  }

  /** A new subscription with this first index continues without a gap or duplicate. */
  public long getNextIndex() {
    return nextIndex;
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
            input.getLong(), Instant.EPOCH.plusNanos(input.getLong()), input.getLong(), input.getLong()));
      }
      input.position(start + EVENT_BYTES).get(payload).get(result);
    }
    return events;
  }
}
