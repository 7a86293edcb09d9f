package flatlog;

/** Generates ids and encodes ledger requests without allocating, for an {@link EventLoop}. Not thread-safe. */
public final class LedgerEncoder {
  /** The size of a request. User data may follow it, up to 512 bytes in all. */
  public static final int REQUEST_BYTES = 40;

  private static final int MAX_REQUEST_BYTES = 512;

  private final long[] lowAndHigh = new long[2];

  /** The selected id is 0 at first, which a hold, release or settle refuses. */
  public LedgerEncoder() {}

  /** Returns a request of {@code requestBytes} zeros, followed by {@code userData}. */
  static byte[] createRequest(int requestBytes, byte[] userData) {
    if (userData.length > MAX_REQUEST_BYTES - requestBytes) {
      throw new IllegalArgumentException(
          "userData has " + userData.length + " bytes, but the limit is " + (MAX_REQUEST_BYTES - requestBytes));
    }
    byte[] bytes = new byte[requestBytes + userData.length];
    System.arraycopy(userData, 0, bytes, requestBytes, userData.length);
    return bytes;
  }

  /** Selects a new time-ordered id. Store it, and reuse it in every retry. */
  public LedgerEncoder generateId() {
    Native.generateId(lowAndHigh);
    return this;
  }

  public LedgerEncoder setId(long low, long high) {
    lowAndHigh[0] = low;
    lowAndHigh[1] = high;
    return this;
  }

  public long getIdLow() {
    return lowAndHigh[0];
  }

  public long getIdHigh() {
    return lowAndHigh[1];
  }

  /** Writes a request with the selected id to the start of {@code output}. The fields are those of LedgerRequest. */
  public void encode(byte[] output, Operation operation, long accountId, long amount, long timeoutMillis) {
    if (amount < 0) {
      throw new IllegalArgumentException("amount=" + amount + " is negative");
    }
    if (timeoutMillis >>> Integer.SIZE != 0) {
      throw new IllegalArgumentException("timeoutMillis=" + timeoutMillis + " must be from 0 to 4294967295");
    }
    Native.encodeRequest(output, operation.value, getIdLow(), getIdHigh(), accountId, amount, (int) timeoutMillis);
    if (output[0] == 0) {
      throw new IllegalArgumentException("id=0 is not valid in a " + operation + "; generate an id");
    }
  }
}
