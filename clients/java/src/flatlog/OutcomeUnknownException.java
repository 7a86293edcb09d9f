package flatlog;

/** The command may have been applied, or may still be. Submit it again only if it has an id of its own. */
public final class OutcomeUnknownException extends FlatlogException {
  private static final long serialVersionUID = 1;

  OutcomeUnknownException(String message) {
    super(message);
  }
}
