package flatlog;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.StampedLock;

/**
 * One session, driven by the caller. Only query results above 64 bytes allocate. Any thread may submit while one thread
 * polls. Retries, timeouts and keep-alives happen inside {@link #poll}, so keep calling it while idle.
 *
 * <p>The submit methods copy the bytes. They return {@link Reason#NONE} if exactly one completion with {@code token}
 * will follow. Otherwise nothing was sent: WINDOW_FULL and QUEUE_FULL are temporary, and COMMAND_TOO_LARGE is not.
 */
public final class EventLoop implements AutoCloseable {
  private static final int BATCH_SIZE = 256;
  // Without it, a caller that queues one command for each completion would make one write for each.
  private static final long MIN_FLUSH_INTERVAL_NANOS = 100_000;

  private final long timeoutNanos;
  // Native calls hold the read lock, so that close() cannot free the handle during one.
  private final StampedLock handleLock = new StampedLock();
  private long handle;
  // Guarded by itself. Only a garbage collection frees a direct buffer, so one for each failure could exhaust them.
  private final ByteBuffer error = Native.allocateError();

  // Guarded by this.
  private final ByteBuffer batchBuffer = Native.allocateStruct(BATCH_SIZE * Completion.SIZE_BYTES);
  private final Completion[] batch = new Completion[BATCH_SIZE];
  private int batchCount;
  private int nextBatchIndex;
  private long flushTimeNanos;

  private EventLoop(long handle, long timeoutNanos) {
    this.handle = handle;
    this.timeoutNanos = timeoutNanos;
    Arrays.setAll(batch, index -> new Completion(batchBuffer, index * Completion.SIZE_BYTES));
  }

  /** Blocks until the session is registered. {@code configPath} is the cluster's cluster.toml. */
  public static EventLoop open(Path configPath, ClientOptions options) throws FlatlogException {
    long timeoutNanos = Native.requirePositive("timeout", options.timeout());
    ByteBuffer error = Native.allocateError();
    long handle = Native.openClient(Native.encodeString(configPath), Native.encodeString(options.certificateName()),
        timeoutNanos, options.windowSize(), options.waitInOverload(), error);
    if (handle == 0) {
      throw Native.decodeError(error);
    }
    return new EventLoop(handle, timeoutNanos);
  }

  /** Sends a command at once. */
  public Reason submitCommand(long token, byte[] command, int offset, int length) {
    return submitRequest(token, command, offset, length, 0);
  }

  /** Sends a command at the next poll, in one write with the others. Polls within 100 us of a write may skip that. */
  public Reason queueCommand(long token, byte[] command, int offset, int length) {
    return submitRequest(token, command, offset, length, Native.SUBMIT_DEFERRED);
  }

  /** Sends a linearizable read at once. */
  public Reason submitQuery(long token, byte[] query, int offset, int length) {
    return submitRequest(token, query, offset, length, Native.SUBMIT_QUERY);
  }

  /** Returns the next completion, which is valid until the next call, or null if none arrived in time. */
  public synchronized Completion poll(long maxWaitNanos) {
    if (nextBatchIndex >= batchCount) {
      batchCount = pollBatch(BATCH_SIZE, maxWaitNanos);
      nextBatchIndex = 0;
    } else if (System.nanoTime() - flushTimeNanos >= MIN_FLUSH_INTERVAL_NANOS) {
      pollBatch(0, 0); // Sends queued commands, retries and keep-alives while the batch is consumed slowly.
    }
    if (nextBatchIndex >= batchCount) {
      return null;
    }
    loadLongResult(batch[nextBatchIndex]); // After an OutOfMemoryError, the next call repeats it.
    return batch[nextBatchIndex++];
  }

  private void loadLongResult(Completion completion) {
    completion.clearLongResult();
    if (completion.getLongResultLength() == 0) {
      return;
    }
    long stamp = handleLock.readLock();
    try {
      getHandle(); // Closing has freed the bytes.
      completion.loadLongResult();
    } finally {
      handleLock.unlockRead(stamp);
    }
  }

  /** Explains {@link Status#NOT_LEADER}: returns a {@link RejectedException} or an {@link UnavailableException}. */
  public FlatlogException describeCluster() {
    synchronized (error) {
      long stamp = handleLock.readLock();
      try {
        Native.describeCluster(getHandle(), error);
      } finally {
        handleLock.unlockRead(stamp);
      }
      return Native.decodeError(error);
    }
  }

  /** Closes the session. The outcome of an unfinished command is unknown. */
  @Override
  public void close() {
    shutDown();
    long stamp = handleLock.writeLock();
    Native.closeClient(handle);
    handle = 0;
    handleLock.unlockWrite(stamp);
  }

  /** Refuses further requests. The unfinished ones still complete. */
  void shutDown() {
    long stamp = handleLock.readLock();
    if (handle != 0) {
      Native.shutDownClient(handle);
    }
    handleLock.unlockRead(stamp);
  }

  /** Returns true once a poll has found the loop shut down, with no unfinished request. */
  synchronized boolean isDrained() {
    return batchCount == Native.SHUT_DOWN;
  }

  /** Returns whether the next poll returns a completion without waiting. */
  synchronized boolean hasPolledCompletion() {
    return nextBatchIndex < batchCount;
  }

  Reason submitRequest(long token, byte[] payload, int offset, int length, int flags) {
    Objects.checkFromIndexSize(offset, length, payload.length);
    long stamp = handleLock.readLock();
    try {
      int reason = Native.submitRequest(getHandle(), payload, offset, length, token, timeoutNanos, flags);
      if (reason == Native.SHUT_DOWN) {
        throw new IllegalStateException("the client is closed");
      }
      return Reason.decode((byte) reason);
    } finally {
      handleLock.unlockRead(stamp);
    }
  }

  private int pollBatch(int capacity, long maxWaitNanos) {
    long stamp = handleLock.readLock();
    try {
      return Native.pollCompletions(getHandle(), batchBuffer, capacity, maxWaitNanos);
    } finally {
      handleLock.unlockRead(stamp);
      flushTimeNanos = System.nanoTime();
    }
  }

  private long getHandle() {
    if (handle == 0) {
      throw new IllegalStateException("the client is closed");
    }
    return handle;
  }
}
