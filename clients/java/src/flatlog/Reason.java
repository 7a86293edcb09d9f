package flatlog;

/** The cause of {@link Status#BUSY} or {@link Status#INVALID_REQUEST}. */
public enum Reason {
  NONE(0),
  RING_FULL(1),
  WINDOW_FULL(2),
  SESSIONS_FULL(3),
  LOG_FULL(4),
  QUEUE_FULL(5),
  CHANGE_IN_PROGRESS(6),
  MALFORMED_FRAME(16),
  COMMAND_TOO_LARGE(17),
  SEQUENCE_REUSED(18),
  MARK_ABOVE_SEQUENCE(19),
  WINDOW_SIZE_OUT_OF_RANGE(20),
  SESSION_OF_OTHER_IDENTITY(21),
  PERMISSION_DENIED(22),
  FAULT_INJECTION_DISABLED(23),
  UNKNOWN_REPLICA(24),
  REPLICA_ID_USED(25),
  REPLICA_NOT_CAUGHT_UP(26),
  MEMBER_COUNT_OUT_OF_RANGE(27),
  QUERY_FAILED(28),
  LEARNER_CERTIFICATE(29),
  UPGRADE_INCOMPLETE(30),
  REVOCATIONS_FULL(31),
  RESULT_TOO_LARGE(32),
  COMMAND_SKIPPED(33),
  /** A value that a later version of flatlog added. */
  UNRECOGNIZED(255);

  private static final Reason[] BY_VALUE = Enums.indexByValue(values(), constant -> constant.value, UNRECOGNIZED);

  final int value;

  Reason(int value) {
    this.value = value;
  }

  static Reason decode(byte value) {
    return BY_VALUE[Byte.toUnsignedInt(value)];
  }
}
