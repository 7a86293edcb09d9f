package flatlog;

/** A subscription's position is beyond the commit index, so it comes from another cluster. */
public final class IndexBeyondLogException extends FlatlogException {
  private static final long serialVersionUID = 1;

  IndexBeyondLogException(String message) {
    super(message);
  }
}
