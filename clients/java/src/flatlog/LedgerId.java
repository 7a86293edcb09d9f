package flatlog;

/** The 128-bit id of a hold or a deposit. */
public record LedgerId(long low, long high) {
  static final LedgerId NONE = new LedgerId(0, 0);

  /** Returns a new time-ordered id. Call it once per hold or deposit, and reuse the id in every retry. */
  public static LedgerId generate() {
    long[] lowAndHigh = new long[2];
    Native.generateId(lowAndHigh);
    return new LedgerId(lowAndHigh[0], lowAndHigh[1]);
  }

  /** Returns the hexadecimal form that the command line accepts. */
  @Override
  public String toString() {
    return String.format("0x%016x%016x", high, low);
  }
}
