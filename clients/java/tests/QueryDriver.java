import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Completion;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The Java driver of tests/clients/test_long_queries.py. */
public final class QueryDriver {
  private QueryDriver() {}

  public static void main(String[] arguments) throws Exception {
    List<Completion> completions = new ArrayList<>();
    try (Client client = Client.open(Path.of(arguments[0]), ClientOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)))) {
      for (String query : List.of(arguments).subList(1, arguments.length)) {
        completions.add(client.executeQuery(query.getBytes(StandardCharsets.UTF_8)));
      }
    }
    for (Completion completion : completions) {
      System.out.println(HexFormat.of().formatHex(completion.getResult()));
    }
  }
}
