import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Event;
import flatlog.Subscription;
import flatlog.SubscriptionOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Buffers more commands than the heap holds. tests/clients/test_subscription_memory.py limits the heap. */
public final class SubscriptionMemoryTest {
  private static final Path CONFIG_PATH = Path.of(System.getenv("FLATLOG_CONFIG"));
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int COMMAND_COUNT = 6000;

  private SubscriptionMemoryTest() {}

  public static void main(String[] arguments) throws Exception {
    long lastIndex = 0;
    try (Client client = Client.open(CONFIG_PATH, ClientOptions.DEFAULT.withTimeout(TIMEOUT))) {
      for (int count = 0; count < COMMAND_COUNT; count++) {
        lastIndex = client.executeCommand(new byte[4096]).getIndex();
      }
    }
    List<List<Event>> batches = new ArrayList<>(COMMAND_COUNT);
    int eventCount = 0;
    int errorCount = 0;
    SubscriptionOptions options = SubscriptionOptions.DEFAULT.withLastIndex(lastIndex);
    try (Subscription subscription = Subscription.open(CONFIG_PATH, options)) {
      while (!subscription.isFinished()) {
        try {
          List<Event> events = subscription.readEvents(TIMEOUT);
          eventCount += events.size();
          batches.add(events);
        } catch (OutOfMemoryError error) {
          batches.clear();
          errorCount++;
        }
      }
      batches.clear();
    }
    if (errorCount == 0 || eventCount != COMMAND_COUNT) {
      throw new AssertionError("errorCount=" + errorCount + " eventCount=" + eventCount);
    }
  }
}
