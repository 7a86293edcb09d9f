package flatlog;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** The 128-bit id of a hold or a deposit. */
public record LedgerId(long low, long high) {
  static final LedgerId NONE = new LedgerId(0, 0);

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
