import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.RefusedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Usage: LifecycleTest CLUSTER_TOML SCENARIO. Prints a line, and continues after a line once the cluster is down. */
public final class LifecycleTest {
  private static final int QUERY_COUNT = 4096;
  private static Object[] heapFiller;

  public static void main(String[] arguments) throws Exception {
    Duration timeout = Duration.ofSeconds(5);
    Client client =
        Client.open(Path.of(arguments[0]), ClientOptions.DEFAULT.withWindowSize(QUERY_COUNT).withTimeout(timeout));
    System.out.println("stop the cluster");
    System.in.read();
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    while (futures.size() < QUERY_COUNT) {
      futures.add(client.submitQuery(new byte[1]));
    }
    if (arguments[1].equals("exit")) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> printRefusalCount(client, futures)));
      futures.get(0).whenComplete((completion, error) -> System.exit(0));
      Thread.sleep(Long.MAX_VALUE);
    } else if (arguments[1].equals("exit_and_join")) {
      // Dependent actions run in reverse order, so the exit precedes the one of allOf.
      CompletableFuture<Void> all = CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
      Runtime.getRuntime().addShutdownHook(new Thread(() -> {
        all.exceptionally(error -> null).join();
        printRefusalCount(client, futures);
      }));
      futures.get(0).whenComplete((completion, error) -> System.exit(0));
      Thread.sleep(Long.MAX_VALUE);
    } else if (arguments[1].equals("heap")) {
      fillHeap(System.nanoTime() + timeout.plusSeconds(1).toNanos());
    }
    printRefusalCount(client, futures);
  }

  private static void fillHeap(long endNanos) {
    while (System.nanoTime() < endNanos) {
      try {
        heapFiller = new Object[] {heapFiller};
      } catch (OutOfMemoryError expected) {
        continue;
      }
    }
    heapFiller = null;
  }

  private static void printRefusalCount(Client client, List<CompletableFuture<Completion>> futures) {
    client.close();
    System.out.println(futures.stream()
        .filter(future -> future.handle((completion, error) -> error instanceof RefusedException).getNow(false))
        .count());
  }
}
