package flatlog;

/** A failure of the configuration, a connection or a request. The message names the cause. */
public class FlatlogException extends Exception {
  private static final long serialVersionUID = 1;

  FlatlogException(String message) {
    super(message);
  }
}
