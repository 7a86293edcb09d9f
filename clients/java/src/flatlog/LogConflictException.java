package flatlog;

/** The cluster's log does not continue a subscription's position, as after a rollback of all disks. */
public final class LogConflictException extends FlatlogException {
  private static final long serialVersionUID = 1;

  LogConflictException(String message) {
    super(message);
  }
}
