import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.EventLoop;
import flatlog.FlatlogException;
import flatlog.LedgerEncoder;
import flatlog.Operation;
import flatlog.Reason;
import flatlog.ResultCode;
import flatlog.Status;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * The Java part of scripts/benchmark_clients.sh. Usage: ClientBenchmark CLUSTER_TOML loop|threads RATE
 *
 * <p>A command's token is its number, which determines its due time.
 */
public final class ClientBenchmark {
  private static final int WARMUP_SECONDS = 1;
  private static final int MEASURED_SECONDS = 2;
  private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withWindowSize(16384);

  private final int rate;
  private final long[] latenciesNanos;
  private final byte[] command = new byte[64];
  private final LedgerEncoder encoder = new LedgerEncoder();
  private final AtomicLong completedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final long startNanos;
  private int nextToken;

  private ClientBenchmark(int rate) {
    this.rate = rate;
    latenciesNanos = new long[rate * (WARMUP_SECONDS + MEASURED_SECONDS)];
    startNanos = System.nanoTime();
  }

  public static void main(String[] arguments) throws Exception {
    Path configPath = Path.of(arguments[0]);
    int rate = Integer.parseInt(arguments[2]);
    (arguments[1].equals("loop") ? runLoop(configPath, rate) : runThreads(configPath, rate)).printReport();
  }

  private static ClientBenchmark runLoop(Path configPath, int rate) throws FlatlogException {
    try (EventLoop loop = EventLoop.open(configPath, OPTIONS)) {
      ClientBenchmark run = new ClientBenchmark(rate);
      LongPredicate submit = token -> loop.queueCommand(token, run.command, 0, run.command.length) == Reason.NONE;
      while (run.completedCount.get() < run.latenciesNanos.length) {
        run.submitDueCommands(submit);
        Completion completion = loop.poll(0);
        if (completion != null) {
          run.recordCompletion(completion.getToken(), completion);
        }
      }
      return run;
    }
  }

  private static ClientBenchmark runThreads(Path configPath, int rate) throws FlatlogException {
    try (Client client = Client.open(configPath, OPTIONS)) {
      ClientBenchmark run = new ClientBenchmark(rate);
      LongPredicate submit = token -> {
        CompletableFuture<Completion> future = client.submitCommand(run.command);
        if (future.isCompletedExceptionally()) {
          return false;
        }
        future.whenComplete((completion, exception) -> run.recordCompletion(token, completion));
        return true;
      };
      while (run.nextToken < run.latenciesNanos.length) {
        run.submitDueCommands(submit);
      }
      return run;
    }
  }

  private long measureNanosSinceDue(long token) {
    return System.nanoTime() - startNanos - token * 1_000_000_000 / rate;
  }

  /** A refused command is offered again, and stays due at its original time. */
  private void submitDueCommands(LongPredicate submit) {
    for (; nextToken < latenciesNanos.length && measureNanosSinceDue(nextToken) >= 0; nextToken++) {
      encoder.encode(command, Operation.DEPOSIT, nextToken % 1000, 1, 0);
      if (!submit.test(nextToken)) {
        return;
      }
    }
  }

  private void recordCompletion(long token, Completion completion) {
    latenciesNanos[(int) token] = measureNanosSinceDue(token);
    if (completion == null || completion.getStatus() != Status.OK || ResultCode.of(completion) != ResultCode.OK) {
      failureCount.incrementAndGet();
    }
    completedCount.incrementAndGet();
  }

  private void printReport() {
    long[] measured = Arrays.stream(latenciesNanos).skip(rate * WARMUP_SECONDS).sorted().toArray();
    System.out.printf("p50_us=%d p99_us=%d max_us=%d failures=%d%n", measured[measured.length / 2] / 1000,
        measured[measured.length / 100 * 99] / 1000, measured[measured.length - 1] / 1000, failureCount.get());
  }
}
