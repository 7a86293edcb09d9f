package flatlog;

/** The replicas refuse the client's certificate or cluster id. */
public final class RejectedException extends FlatlogException {
  private static final long serialVersionUID = 1;

  RejectedException(String message) {
    super(message);
  }
}
