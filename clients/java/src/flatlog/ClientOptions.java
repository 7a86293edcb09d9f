package flatlog;

import java.time.Duration;
import java.util.Objects;

/**
 * The options of a {@link Client} or an {@link EventLoop}.
 *
 * @param certificateName with TLS, names NAME.pem and NAME.key in the configuration's TLS directory
 * @param windowSize the distance from the oldest unfinished command to the newest, at most 16,384
 * @param timeout limits opening, and each request with all its retries
 * @param waitInOverload for a bulk load: an overload does not limit the unfinished requests, though the leader may
 *     still refuse them
 */
public record ClientOptions(String certificateName, int windowSize, Duration timeout, boolean waitInOverload) {
  public static final ClientOptions DEFAULT = new ClientOptions("client", 256, Duration.ofSeconds(5));

  public ClientOptions {
    Objects.requireNonNull(certificateName, "certificateName");
    Native.requirePositive("timeout", timeout);
    if (windowSize < 1) {
      throw new IllegalArgumentException("windowSize=" + windowSize + " is not positive");
    }
  }

  public ClientOptions(String certificateName, int windowSize, Duration timeout) {
    this(certificateName, windowSize, timeout, false);
  }

  public ClientOptions withCertificateName(String value) {
    return new ClientOptions(value, windowSize, timeout, waitInOverload);
  }

  public ClientOptions withWindowSize(int value) {
    return new ClientOptions(certificateName, value, timeout, waitInOverload);
  }

  public ClientOptions withTimeout(Duration value) {
    return new ClientOptions(certificateName, windowSize, value, waitInOverload);
  }

  public ClientOptions withWaitInOverload(boolean value) {
    return new ClientOptions(certificateName, windowSize, timeout, value);
  }
}
