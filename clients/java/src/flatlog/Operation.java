package flatlog;

/** A ledger operation. BALANCE and GET_HOLD are queries. */
public enum Operation {
  DEPOSIT(1),
  HOLD(2),
  RELEASE(3),
  SETTLE(4),
  BALANCE(5),
  GET_HOLD(6),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final Operation[] BY_VALUE = Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  Operation(int value) {
    this.value = value;
  }

  static Operation decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }

  public boolean isQuery() {
    return this == BALANCE || this == GET_HOLD;
  }
}
