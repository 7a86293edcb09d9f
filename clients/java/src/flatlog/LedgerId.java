package flatlog;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** The 128-bit id of a message, a hold or a deposit. */
public record LedgerId(long low, long high) {
  static final LedgerId NONE = new LedgerId(0, 0);

  /** Returns the id for the network's key of a message or a transaction. It is equal in every language. */
  public static LedgerId derive(byte[] key) {
    ByteBuffer id = Native.wrapBytes(new byte[2 * Long.BYTES]);
    Native.deriveId(key, 0, key.length, id.array(), 0);
    return new LedgerId(id.getLong(), id.getLong());
  }

  /** Derives the id from the key's UTF-8 bytes. */
  public static LedgerId derive(String key) {
    return derive(Native.encodeString(key));
  }

  /** Returns the id of a row of this batch, for a request with {@link CardRequest#BATCH}. Rows start at 1. */
  public LedgerId makeRowId(int rowNumber) {
    return new LedgerId(low >>> Integer.SIZE << Integer.SIZE | Integer.toUnsignedLong(rowNumber), high);
  }

  /** Returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry. */
  public static LedgerId generate() {
    long[] lowAndHigh = new long[2];
    Native.generateId(lowAndHigh);
    return new LedgerId(lowAndHigh[0], lowAndHigh[1]);
  }

  /** Returns the decimal form that the command line reads and prints. */
  @Override
  public String toString() {
    return new BigInteger(1, ByteBuffer.allocate(16).putLong(high).putLong(low).array()).toString();
  }
}
