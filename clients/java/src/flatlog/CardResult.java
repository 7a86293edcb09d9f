package flatlog;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;

/**
 * The answer to a card command. The code is OK exactly if the command has taken effect, now or as an earlier original.
 * {@code posted}, {@code held}, {@code available} and {@code holdRemaining} are the present values, also in a repeat.
 * In the answers to queries, the other fields are 0 unless the code is OK.
 */
public record CardResult(
    ResultCode code, boolean isRepeat, boolean holdWasOpen, boolean hasBalances, long appliedAmount, long posted,
    long held, long available, long holdRemaining, long originalIndex) {
  static final int RESULT_BYTES = 56;

  /** Decodes the result of a card command in a {@link Completion} or an {@link Event.Command}. */
  public static CardResult decode(byte[] result) {
    ByteBuffer fields = wrapResult(result, RESULT_BYTES).position(8);
    int flags = fields.get(1);
    return new CardResult(ResultCode.decode(result[0]), (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0,
        fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong());
  }

  /** The answer to {@link CardOperation#GET_ACCOUNT}. */
  public record Account(
      ResultCode code, AccountStatus status, int currency, long version, long posted, long held, long available,
      long creditLimit) {
    public static Account decode(byte[] result) {
      ByteBuffer fields = wrapResult(result, 40);
      return new Account(ResultCode.decode(fields.get()), AccountStatus.decode(fields.get()), fields.getShort(),
          Integer.toUnsignedLong(fields.getInt()), fields.getLong(), fields.getLong(), fields.getLong(),
          fields.getLong());
    }
  }

  /** The answer to {@link CardOperation#GET_HOLD}. */
  public record Hold(ResultCode code, Instant deadline, long remaining, long captured) {
    public static Hold decode(byte[] result) {
      ByteBuffer fields = wrapResult(result, 24).position(4);
      return new Hold(ResultCode.decode(result[0]), Instant.ofEpochSecond(Integer.toUnsignedLong(fields.getInt())),
          fields.getLong(), fields.getLong());
    }
  }

  /** The answer to {@link CardOperation#GET_OUTCOME}. {@code outcomeCode} is what a repeat of the message gets. */
  public record Outcome(ResultCode code, ResultCode outcomeCode, long appliedAmount, long originalIndex) {
    public static Outcome decode(byte[] result) {
      ByteBuffer fields = wrapResult(result, 24).position(8);
      return new Outcome(
          ResultCode.decode(result[0]), ResultCode.decode(result[1]), fields.getLong(), fields.getLong());
    }
  }

  /** The answer to {@link CardOperation#GET_BATCH}. The sums are unsigned. */
  public record Batch(
      ResultCode code, int nextRow, int appliedCount, int declinedCount, long appliedSum, long declinedSum) {
    public static Batch decode(byte[] result) {
      ByteBuffer fields = wrapResult(result, 32).position(4);
      return new Batch(ResultCode.decode(result[0]), fields.getInt(), fields.getInt(), fields.getInt(),
          fields.getLong(), fields.getLong());
    }
  }

  private static ByteBuffer wrapResult(byte[] result, int sizeBytes) {
    if (result.length == LedgerResult.RESULT_BYTES && ResultCode.decode(result[0]) == ResultCode.MALFORMED_REQUEST) {
      return Native.wrapBytes(Arrays.copyOf(result, sizeBytes));
    }
    if (result.length != sizeBytes) {
      throw new IllegalArgumentException("a result of " + result.length + " bytes is not that of the card request");
    }
    return Native.wrapBytes(result);
  }
}
