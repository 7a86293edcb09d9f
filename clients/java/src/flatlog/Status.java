package flatlog;

/** OK: applied exactly once. OUTCOME_UNKNOWN: applied at most once, possibly later. Otherwise never applied. */
public enum Status {
  OK(0),
  BUSY(1),
  NOT_LEADER(2),
  OUTCOME_UNKNOWN(3),
  SESSION_EXPIRED(4),
  RESULT_DISCARDED(5),
  INVALID_REQUEST(6),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final Status[] BY_VALUE = Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  Status(int value) {
    this.value = value;
  }

  static Status decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }
}
