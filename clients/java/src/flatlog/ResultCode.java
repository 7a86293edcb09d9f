package flatlog;

/** OK, or why the ledger declined a request. See docs/guide/ledger.md. */
public enum ResultCode {
  OK(0),
  MALFORMED_REQUEST(1),
  UNKNOWN_ACCOUNT(2),
  INSUFFICIENT_FUNDS(3),
  BALANCE_OVERFLOW(4),
  DUPLICATE_HOLD(5),
  UNKNOWN_HOLD(6),
  HOLD_RELEASED(7),
  HOLD_SETTLED(8),
  HOLD_EXPIRED(9),
  SETTLE_ABOVE_HOLD(10),
  ACCOUNTS_FULL(11),
  HOLDS_FULL(12),
  EARLY_RELEASES_FULL(13),
  DUPLICATE_DEPOSIT(14),
  ID_CONFLICT(15),
  ID_TOO_OLD(16),
  ID_TOO_NEW(17),
  HOLD_MISMATCH(18),
  DEPOSITS_FULL(19),
  REVERSED(20),
  IDS_FULL(21),
  BATCHES_FULL(22),
  CURRENCY_MISMATCH(23),
  ACCOUNT_CLOSED(24),
  ACCOUNT_FROZEN(25),
  STALE_VERSION(26),
  ROW_PROCESSED(27),
  ROW_OUT_OF_ORDER(28),
  UNKNOWN_MESSAGE(29),
  UNKNOWN_BATCH(30),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final ResultCode[] BY_VALUE = Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  ResultCode(int value) {
    this.value = value;
  }

  /** Returns the constant for a code's number on the wire. */
  public static ResultCode decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }

  /** Returns the code's number on the wire. */
  public int getValue() {
    return value;
  }

  /** Returns the code of a ledger request whose status is OK. It does not allocate. */
  public static ResultCode of(Completion completion) {
    return decode(completion.getResultByte(0));
  }

  /** Returns whether a command with this result has taken effect exactly once, now or as an earlier original. */
  public boolean wasApplied(Operation operation) {
    return wasApplied(operation, false);
  }

  /** A first attempt has no original, so the code of a repeat then means that another command has the same id. */
  public boolean wasApplied(Operation operation, boolean isFirstAttempt) {
    return Native.wasApplied(operation.value, value, isFirstAttempt);
  }
}
