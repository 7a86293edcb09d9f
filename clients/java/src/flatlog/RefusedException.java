package flatlog;

/** The request was not applied and never will be, so it is safe to submit it again. */
public final class RefusedException extends FlatlogException {
  private static final long serialVersionUID = 1;

  private final Status status;
  private final Reason reason;

  RefusedException(Status status, Reason reason, String detail) {
    super(("status=" + status + " reason=" + reason + " " + detail).strip());
    this.status = status;
    this.reason = reason;
  }

  public Status getStatus() {
    return status;
  }

  public Reason getReason() {
    return reason;
  }
}
