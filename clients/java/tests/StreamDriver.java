import flatlog.Event;
import flatlog.StartPoint;
import flatlog.Subscription;
import flatlog.SubscriptionOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The Java driver of tests/clients/test_archived_stream.py. */
public final class StreamDriver {
  private StreamDriver() {}

  public static void main(String[] arguments) throws Exception {
    List<StartPoint> starts = List.of(StartPoint.POSITION, StartPoint.EARLIEST, StartPoint.LATEST,
        StartPoint.atTime(Instant.EPOCH.plusNanos(Long.parseLong(arguments[4]))));
    SubscriptionOptions options = SubscriptionOptions.DEFAULT.withArchiveDirectories(Path.of(arguments[1]))
        .withCertificateName(arguments[2]).withStart(starts.get(Integer.parseInt(arguments[3])))
        .withLastIndex(Long.parseLong(arguments[5]));
    try (Subscription subscription = Subscription.open(Path.of(arguments[0]), options)) {
      StringBuilder output = new StringBuilder().append(subscription.getNextIndex()).append('\n');
      while (!subscription.isFinished()) {
        for (Event event : subscription.readEvents(Duration.ofSeconds(1))) {
          output.append(event.index()).append('\n');
        }
      }
      System.out.print(output);
    }
  }
}
