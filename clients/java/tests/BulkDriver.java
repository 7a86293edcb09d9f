import flatlog.Client;
import flatlog.ClientOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The Java driver of tests/clients/test_bulk_load.py. */
public final class BulkDriver {
  private BulkDriver() {}

  public static void main(String[] arguments) throws Exception {
    ClientOptions options = ClientOptions.DEFAULT.withWaitInOverload(true).withTimeout(Duration.ofMinutes(5));
    Client client = Client.open(Path.of(arguments[0]), options);
    CompletableFuture<?>[] futures = new CompletableFuture<?>[99];
    for (int index = 0; index < futures.length; index++) {
      futures[index] = client.submitCommand(new byte[] {'a'});
    }
    System.in.read();
    client.executeCommand(new byte[] {'a'});
    CompletableFuture.allOf(futures).get();
    client.close();
  }
}
