package flatlog;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The functions of flatlog.h, through jni/native.cc. A handle is a pointer, and 0 reports a failure. */
final class Native {
  static final int SHUT_DOWN = -1;
  static final int SUBMIT_QUERY = 1;
  static final int SUBMIT_DEFERRED = 2;
  static final int SUBMIT_COALESCED = 4;

  private static final int ERROR_BYTES = 2048;
  private static final int ERROR_CODE_OFFSET = 8;
  private static final int ERROR_MESSAGE_OFFSET = 12;

  static {
    try {
      Path directory = Files.createTempDirectory("flatlog");
      try {
        loadLibrary(directory, "libflatlog.so");
        loadLibrary(directory, "libflatlog_jni.so");
      } finally {
        Files.delete(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot extract the native libraries to java.io.tmpdir", exception);
    }
  }

  private Native() {}

  static native long openClient(
      byte[] configPath, byte[] certificateName, long connectTimeoutNanos, int windowSize, boolean waitInOverload,
      ByteBuffer error);

  static native int submitRequest(
      long handle, byte[] payload, int offset, int length, long token, long timeoutNanos, int flags);

  static native int pollCompletions(long handle, ByteBuffer completions, int capacity, long timeoutNanos);

  static native void describeCluster(long handle, ByteBuffer error);

  static native void shutDownClient(long handle);

  static native void closeClient(long handle);

  static native void generateId(long[] lowAndHigh);

  static native void encodeRequest(
      byte[] output, int operation, long idLow, long idHigh, long accountId, long amount, int timeoutMillis);

  static native void deriveId(byte[] key, int offset, int length, byte[] output, int outputOffset);

  /** {@code fields} is a flatlog_card_request. Returns why it is not valid, or null. */
  static native String encodeCardRequest(byte[] fields, byte[] output);

  static native void decodeCardRequest(byte[] payload, byte[] fields);

  static native boolean wasApplied(int operation, int code, boolean isFirstAttempt);

  static native void copyMemory(long address, byte[] destination);

  static native long openSubscription(
      byte[] configPath, long firstIndex, long previousChecksum, long lastIndex, long unavailableTimeoutNanos,
      boolean includesResults, int startMode, long startTimestampNanos, byte[][] archiveDirectories,
      byte[] certificateName, ByteBuffer error);

  static native byte[] readEvents(long handle, long timeoutNanos, ByteBuffer error);

  static native boolean isFinished(long handle);

  static native long getNextIndex(long handle);

  static native long getPreviousChecksum(long handle);

  static native void closeSubscription(long handle);

  static byte[] encodeString(Object value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer allocateStruct(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static ByteBuffer allocateError() {
    return allocateStruct(ERROR_BYTES);
  }

  /** Converts a flatlog_error. */
  static FlatlogException decodeError(ByteBuffer error) {
    int end = ERROR_MESSAGE_OFFSET;
    while (error.get(end) != 0) {
      end++;
    }
    String message =
        StandardCharsets.UTF_8.decode(error.slice(ERROR_MESSAGE_OFFSET, end - ERROR_MESSAGE_OFFSET)).toString();
    return switch (error.getInt(ERROR_CODE_OFFSET)) {
      case 2 -> new UnavailableException(message);
      case 3 -> new RejectedException(message);
      case 4 -> new NotRetainedException(message, error.getLong(0));
      case 5 -> new IndexBeyondLogException(message);
      case 6 -> new LogConflictException(message);
      default -> new FlatlogException(message);
    };
  }

  /** Returns {@code duration} in nanoseconds, saturated. */
  static long requirePositive(String name, Duration duration) {
    if (duration.isNegative() || duration.isZero()) {
      throw new IllegalArgumentException(name + "=" + duration + " is not positive");
    }
    return TimeUnit.NANOSECONDS.convert(duration);
  }

  private static void loadLibrary(Path directory, String name) throws IOException {
    Path file = directory.resolve(name);
    try (InputStream resource = Native.class.getResourceAsStream("native/" + name)) {
      Files.copy(Objects.requireNonNull(resource, name + " is missing from the jar"), file);
      System.load(file.toAbsolutePath().toString());
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
