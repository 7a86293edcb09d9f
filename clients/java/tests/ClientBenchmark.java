import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.EventLoop;
import flatlog.FlatlogException;
import flatlog.LedgerEncoder;
import flatlog.LedgerResult;
import flatlog.Operation;
import flatlog.Reason;
import flatlog.ResultCode;
import flatlog.Status;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * The Java part of scripts/benchmark_clients.sh.
 * Usage: ClientBenchmark CLUSTER_TOML {loop RATE | threads RATE | closed THREAD_COUNT}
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
    int count = Integer.parseInt(arguments[2]);
    switch (arguments[1]) {
      case "loop" -> runLoop(configPath, count).printReport();
      case "threads" -> runThreads(configPath, count).printReport();
      default -> runClosedLoop(configPath, count);
    }
  }

  private static void runClosedLoop(Path configPath, int threadCount) throws Exception {
    try (Client client = Client.open(configPath)) {
      long startNanos = System.nanoTime() + WARMUP_SECONDS * 1_000_000_000L;
      AtomicLong failureCount = new AtomicLong();
      List<FutureTask<LongStream>> tasks = new ArrayList<>();
      for (int i = 0; i < threadCount; i++) {
        long accountId = startNanos + i;
        tasks.add(new FutureTask<>(() -> executeDeposits(client, accountId, startNanos, failureCount)));
        new Thread(tasks.get(i)).start();
      }
      LongStream.Builder latenciesNanos = LongStream.builder();
      for (FutureTask<LongStream> task : tasks) {
        task.get().forEach(latenciesNanos);
      }
      printLatencies(latenciesNanos.build(), failureCount.get());
    }
  }

  /** Makes one blocking call at a time, checks each balance of the new account, and returns the latencies. */
  private static LongStream executeDeposits(Client client, long accountId, long startNanos, AtomicLong failureCount)
      throws InterruptedException {
    byte[] command = new byte[64];
    new LedgerEncoder().encode(command, Operation.DEPOSIT, accountId, 1, 0);
    LongStream.Builder latenciesNanos = LongStream.builder();
    long balance = 0;
    for (long submitNanos; (submitNanos = System.nanoTime()) - startNanos < MEASURED_SECONDS * 1_000_000_000L; ) {
      try {
        if (LedgerResult.decode(client.executeCommand(command).getResult()).available() != ++balance) {
          failureCount.incrementAndGet();
        } else if (submitNanos >= startNanos) {
          latenciesNanos.add(System.nanoTime() - submitNanos);
        }
      } catch (FlatlogException exception) {
        failureCount.incrementAndGet();
      }
    }
    return latenciesNanos.build();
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
    printLatencies(Arrays.stream(latenciesNanos).skip(rate * WARMUP_SECONDS), failureCount.get());
  }

  private static void printLatencies(LongStream latenciesNanos, long failureCount) {
    long[] sorted = latenciesNanos.sorted().toArray();
    System.out.printf("commands_per_s=%d p50_us=%d p99_us=%d max_us=%d failures=%d%n",
        sorted.length / MEASURED_SECONDS, sorted[sorted.length / 2] / 1000, sorted[sorted.length / 100 * 99] / 1000,
        sorted[sorted.length - 1] / 1000, failureCount);
  }
}
