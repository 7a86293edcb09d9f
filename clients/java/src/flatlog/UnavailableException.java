package flatlog;

/** No node served before the timeout. */
public final class UnavailableException extends FlatlogException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message) {
    super(message);
  }
}
