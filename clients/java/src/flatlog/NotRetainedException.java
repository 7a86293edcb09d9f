package flatlog;

/** No node has a subscription's next entry. */
public final class NotRetainedException extends FlatlogException {
  private static final long serialVersionUID = 1;

  private final long firstAvailableIndex;

  NotRetainedException(String message, long firstAvailableIndex) {
    super(message);
    this.firstAvailableIndex = firstAvailableIndex;
  }

  public long getFirstAvailableIndex() {
    return firstAvailableIndex;
  }
}
