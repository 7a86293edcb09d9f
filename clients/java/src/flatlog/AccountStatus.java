package flatlog;

/** Says which unforced commands an account accepts. */
public enum AccountStatus {
  ACTIVE(0),
  FROZEN(1),
  CLOSED(2),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final AccountStatus[] BY_VALUE =
      Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  AccountStatus(int value) {
    this.value = value;
  }

  static AccountStatus decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }
}
