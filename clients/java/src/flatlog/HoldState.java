package flatlog;

/** The state of a hold. */
public enum HoldState {
  OPEN(1),
  RELEASED(2),
  SETTLED(3),
  EXPIRED(4),
  RELEASED_EARLY(5),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final HoldState[] BY_VALUE = Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  HoldState(int value) {
    this.value = value;
  }

  static HoldState decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }
}
