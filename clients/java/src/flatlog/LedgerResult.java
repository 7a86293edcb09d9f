package flatlog;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Optional;

/**
 * The answer to a request of ledger version 2. docs/guide/ledger.md says for which codes the account's amounts are set.
 *
 * @param hold present for a successful {@link Operation#GET_HOLD}
 */
public record LedgerResult(ResultCode code, long available, long held, Optional<Hold> hold) {
  static final int RESULT_BYTES = 17;
  private static final int HOLD_BYTES = 25;

  /** The fields other than {@code state} are 0 unless it is OPEN. */
  public record Hold(HoldState state, long accountId, long amount, Instant deadline) {}

  /** Decodes the result of a {@link Completion} or an {@link Event.Command}. */
  public static LedgerResult decode(byte[] result) {
    if (result.length < RESULT_BYTES || result.length == CardResult.RESULT_BYTES) {
      throw new IllegalArgumentException("a result of " + result.length + " bytes is not of ledger version 2");
    }
    ByteBuffer fields = Native.wrapBytes(result);
    return new LedgerResult(ResultCode.decode(fields.get()), fields.getLong(), fields.getLong(),
        fields.remaining() == HOLD_BYTES ? Optional.of(decodeHold(fields)) : Optional.empty());
  }

  private static Hold decodeHold(ByteBuffer fields) {
    return new Hold(
        HoldState.decode(fields.get()), fields.getLong(), fields.getLong(), Instant.EPOCH.plusNanos(fields.getLong()));
  }
}
