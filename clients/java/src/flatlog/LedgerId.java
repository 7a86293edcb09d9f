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

  /**
   * Returns the id of a row of this batch, for a request with {@link CardRequest#BATCH}. Rows start at 1.
   *
   * @throws IllegalArgumentException unless the low 32 bits of this id are 0, as in a derived id
   */
  public LedgerId makeRowId(int rowNumber) {
    if ((int) low != 0) {
      throw new IllegalArgumentException("the low 32 bits of the batch id " + this + " are not 0; use LedgerId.derive");
    }
    return new LedgerId(low | Integer.toUnsignedLong(rowNumber), high);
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
