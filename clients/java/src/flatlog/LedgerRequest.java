package flatlog;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * A command or query of ledger version 2. docs/guide/ledger.md has the rules.
 *
 * @param amount in minor units
 * @param timeoutMillis of a hold; 0 selects the cluster's default
 */
public record LedgerRequest(Operation operation, LedgerId id, long accountId, long amount, long timeoutMillis) {
  public static LedgerRequest deposit(LedgerId id, long accountId, long amount) {
    return new LedgerRequest(Operation.DEPOSIT, id, accountId, amount, 0);
  }

  public static LedgerRequest hold(LedgerId id, long accountId, long amount) {
    return new LedgerRequest(Operation.HOLD, id, accountId, amount, 0);
  }

  public static LedgerRequest hold(LedgerId id, long accountId, long amount, Duration timeout) {
    Native.requirePositive("timeout", timeout);
    return new LedgerRequest(Operation.HOLD, id, accountId, amount, Math.max(timeout.toMillis(), 1));
  }

  public static LedgerRequest release(LedgerId id, long accountId) {
    return new LedgerRequest(Operation.RELEASE, id, accountId, 0, 0);
  }

  public static LedgerRequest settle(LedgerId id, long accountId, long amount) {
    return new LedgerRequest(Operation.SETTLE, id, accountId, amount, 0);
  }

  public static LedgerRequest getBalance(long accountId) {
    return new LedgerRequest(Operation.BALANCE, LedgerId.NONE, accountId, 0, 0);
  }

  public static LedgerRequest getHold(LedgerId id) {
    return new LedgerRequest(Operation.GET_HOLD, id, 0, 0, 0);
  }

  /** Decodes the payload of an {@link Event.Command}. Empty for a card command and for an invalid size. */
  public static Optional<LedgerRequest> decode(byte[] payload) {
    if (payload.length < LedgerEncoder.REQUEST_BYTES || payload.length > 512
        || CardOperation.decode(payload[0]) != CardOperation.UNRECOGNIZED) {
      return Optional.empty();
    }
    ByteBuffer fields = Native.wrapBytes(payload);
    return Optional.of(new LedgerRequest(Operation.decode(fields.get(0)),
        new LedgerId(fields.getLong(16), fields.getLong(24)), fields.getLong(8), fields.getLong(32),
        Integer.toUnsignedLong(fields.getInt(4))));
  }

  /** Returns the wire form. {@code userData}, at most 472 bytes, is logged and otherwise ignored. */
  public byte[] encode(byte... userData) {
    byte[] bytes = LedgerEncoder.createRequest(LedgerEncoder.REQUEST_BYTES, userData);
    new LedgerEncoder().setId(id.low(), id.high()).encode(bytes, operation, accountId, amount, timeoutMillis);
    return bytes;
  }
}
