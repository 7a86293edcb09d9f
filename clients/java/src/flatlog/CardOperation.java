package flatlog;

/** A card command or, from GET_ACCOUNT on, a query. */
public enum CardOperation {
  SET_ACCOUNT(7),
  HOLD(8),
  ADJUST(9),
  POST(10),
  GET_ACCOUNT(11),
  GET_HOLD(12),
  GET_OUTCOME(13),
  GET_BATCH(14),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final CardOperation[] BY_VALUE =
      Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  CardOperation(int value) {
    this.value = value;
  }

  static CardOperation decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }

  public boolean isQuery() {
    return value >= GET_ACCOUNT.value;
  }
}
