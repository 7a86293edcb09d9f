import com.sun.management.ThreadMXBean;
import flatlog.CardOperation;
import flatlog.CardRequest;
import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.Event;
import flatlog.EventLoop;
import flatlog.FlatlogException;
import flatlog.HoldState;
import flatlog.IndexBeyondLogException;
import flatlog.Ledger;
import flatlog.LedgerEncoder;
import flatlog.LedgerId;
import flatlog.LedgerRequest;
import flatlog.LedgerResult;
import flatlog.LogConflictException;
import flatlog.Operation;
import flatlog.Position;
import flatlog.Reason;
import flatlog.RefusedException;
import flatlog.RejectedException;
import flatlog.ResultCode;
import flatlog.Status;
import flatlog.Subscription;
import flatlog.SubscriptionOptions;
import flatlog.UnavailableException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** tests/clients/test_languages.py starts the cluster, and injects the faults that these tests request. */
public final class ClientTest {
  private static final Path CONFIG_PATH = Path.of(System.getenv("FLATLOG_CONFIG"));
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final ClientOptions OPTIONS = ClientOptions.DEFAULT.withTimeout(TIMEOUT);
  // On a loaded host, a burst can exceed the library's limit.
  private static final ClientOptions BULK_OPTIONS = OPTIONS.withWaitInOverload(true);
  private static final LedgerId NO_ID = new LedgerId(0, 0);

  private ClientTest() {}

  public static void main(String[] arguments) throws Exception {
    testOpenErrors();
    try (Client client = Client.open(CONFIG_PATH, OPTIONS)) {
      testLedger(new Ledger(client));
      testInvalidCalls(client);
      testSubscriptionDeliversResultsAndExpiries(client);
      testExpiryOfAForcedCardHoldHasANegativeBalance(new Ledger(client));
      testSubscriptionBeyondTheLog();
      testEventLoopAllocatesNothing();
      testPollSendsQueuedCommandsInTheMiddleOfABatch(new Ledger(client));
      testCloseFinishesTheRequestsInProgress();
      testLeaderKill(client);
    }
    testStoppedCluster();
  }

  private static void testOpenErrors() {
    FlatlogException exception = expectThrows(FlatlogException.class, () -> Client.open(Path.of("missing.toml")));
    expectEqual(exception.getMessage().contains("missing.toml"), true);
    if (Boolean.parseBoolean(System.getenv("FLATLOG_TLS"))) {
      expectThrows(RejectedException.class, () -> Client.open(CONFIG_PATH, OPTIONS.withCertificateName("subscriber")));
    }
  }

  private static void testLedger(Ledger ledger) throws Exception {
    LedgerRequest deposit = LedgerRequest.deposit(LedgerId.generate(), 1, 100);
    expectEqual(ledger.execute(deposit), createResult(100, 0));
    ResultCode code = ledger.submit(deposit).get().code();
    expectEqual(code, ResultCode.DUPLICATE_DEPOSIT);
    expectEqual(code.wasApplied(Operation.DEPOSIT), true);
    expectEqual(code.wasApplied(Operation.DEPOSIT, true), false);
    expectThrows(IllegalArgumentException.class, () -> ledger.execute(LedgerRequest.hold(NO_ID, 1, 1)));
    expectThrows(IllegalArgumentException.class, () -> new LedgerId(1, 1).makeRowId(1));
    CardRequest query = new CardRequest(CardOperation.GET_ACCOUNT).setAccountId(1);
    expectEqual(query.encode(new byte[448]).length, 512);
    expectThrows(IllegalArgumentException.class, () -> query.encode(new byte[449]));
    expectEqual(LedgerRequest.deposit(NO_ID, 1, 1).encode(new byte[472]).length, 512);
    expectThrows(IllegalArgumentException.class, () -> LedgerRequest.deposit(NO_ID, 1, 1).encode(new byte[473]));
    expectEqual(new LedgerId(-1, 1).toString(), "36893488147419103231");
    LedgerId id = LedgerId.generate();
    expectEqual(ledger.execute(LedgerRequest.hold(id, 1, 30)), createResult(70, 30));
    LedgerResult.Hold hold = ledger.execute(LedgerRequest.getHold(id)).hold().orElseThrow();
    expectEqual(hold, new LedgerResult.Hold(HoldState.OPEN, 1, 30, hold.deadline()));
    expectEqual(hold.deadline().isAfter(Instant.now()), true);
    expectEqual(ledger.execute(LedgerRequest.settle(id, 1, 20)), createResult(80, 0));
    expectEqual(ledger.execute(LedgerRequest.hold(LedgerId.generate(), 1, 81)).code(), ResultCode.INSUFFICIENT_FUNDS);
    expectThrows(IllegalArgumentException.class, () -> ledger.execute(LedgerRequest.deposit(id, 1, -1)));
  }

  private static void testInvalidCalls(Client client) throws Exception {
    RefusedException refusal = expectThrows(RefusedException.class, () -> client.executeCommand(new byte[4097]));
    expectEqual(refusal.getReason(), Reason.COMMAND_TOO_LARGE);
    // The callback runs on this thread if the future is already complete.
    Thread testThread = Thread.currentThread();
    while (!client.submitQuery(new byte[0]).thenApply(completion -> Thread.currentThread() != testThread
        && expectThrows(IllegalStateException.class, () -> client.executeQuery(new byte[0])) != null).get()) {}
  }

  private static void testSubscriptionDeliversResultsAndExpiries(Client client) throws Exception {
    LedgerRequest hold = LedgerRequest.hold(LedgerId.generate(), 1, 5, Duration.ofMillis(1));
    Completion completion = client.executeCommand(hold.encode((byte) 9));
    SubscriptionOptions options = SubscriptionOptions.DEFAULT.withFirstIndex(completion.getIndex());
    Subscription audit = Subscription.open(CONFIG_PATH, options.withResults());
    List<Event> events = readEvents(audit, 2);
    Event.Command command = (Event.Command) events.get(0);
    expectEqual(LedgerRequest.decode(command.payload()), Optional.of(hold));
    expectEqual(command.payload()[LedgerEncoder.REQUEST_BYTES], (byte) 9);
    expectEqual(LedgerResult.decode(command.result()), createResult(75, 5));
    Event.Expiry expiry = (Event.Expiry) events.get(1);
    expectEqual(expiry, new Event.Expiry(expiry.index(), expiry.timestamp(), hold.id(), 1, 5, expiry.deadline(), 80, 0));
    CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS).execute(audit::close);
    expectEqual(audit.readEvents(Duration.ofDays(1)), List.of());

    try (Subscription subscription = Subscription.open(CONFIG_PATH, options.withLastIndex(completion.getIndex()))) {
      expectEqual(((Event.Command) readEvents(subscription, 1).get(0)).result().length, 0);
      expectEqual(subscription.isFinished(), true);
      expectEqual(subscription.getNextIndex(), completion.getIndex() + 1);
      Position position = subscription.getPosition();
      expectEqual(position.previousChecksum() != 0, true);
      Position foreignPosition = new Position(position.nextIndex(), position.previousChecksum() ^ 1);
      try (Subscription resumed = Subscription.open(CONFIG_PATH, options.withPosition(foreignPosition))) {
        expectThrows(LogConflictException.class, () -> resumed.readEvents(TIMEOUT));
      }
    }
  }

  private static void testExpiryOfAForcedCardHoldHasANegativeBalance(Ledger ledger) throws Exception {
    ledger.execute(new CardRequest(CardOperation.SET_ACCOUNT).setAccountId(9).setVersion(1));
    CardRequest hold = new CardRequest(CardOperation.HOLD).setFlags(CardRequest.FORCE).setAccountId(9).setAmount(5)
        .setOriginTimeSeconds(Instant.now().getEpochSecond());
    byte[] keys = {'a', 'b'};
    ledger.execute(hold.deriveId(keys, 0, 1).deriveHoldId(keys, 0, 1));
    long index = ledger.execute(hold.deriveId(keys, 1, 1).deriveHoldId(keys, 1, 1).setTimeoutSeconds(1)).originalIndex();
    SubscriptionOptions options = SubscriptionOptions.DEFAULT.withFirstIndex(index + 1).withResults();
    try (Subscription audit = Subscription.open(CONFIG_PATH, options)) {
      Event.Expiry expiry = (Event.Expiry) readEvents(audit, 1).get(0);
      expectEqual(expiry, new Event.Expiry(
          expiry.index(), expiry.timestamp(), LedgerId.derive("b"), 9, 5, expiry.deadline(), -5, 5, true));
    }
  }

  private static void testSubscriptionBeyondTheLog() throws Exception {
    SubscriptionOptions options = SubscriptionOptions.DEFAULT.withFirstIndex(1L << 50);
    try (Subscription subscription = Subscription.open(CONFIG_PATH, options)) {
      expectThrows(IndexBeyondLogException.class, () -> subscription.readEvents(TIMEOUT));
    }
  }

  private static void testEventLoopAllocatesNothing() throws Exception {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    LedgerEncoder encoder = new LedgerEncoder();
    byte[] request = new byte[LedgerEncoder.REQUEST_BYTES];
    try (EventLoop loop = EventLoop.open(CONFIG_PATH, OPTIONS.withWindowSize(1))) {
      // The JVM allocates when it loads a class or compiles a method, so not every command can be free of that.
      int allocatingCount = 0;
      for (int count = 0; count < 200; count++) {
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        encoder.generateId().encode(request, Operation.DEPOSIT, 2, 1, 0);
        expectEqual(loop.queueCommand(7, request, 0, request.length), Reason.NONE);
        expectEqual(loop.queueCommand(8, request, 0, request.length), Reason.WINDOW_FULL);
        Completion completion = null;
        while (completion == null) {
          completion = loop.poll(Long.MAX_VALUE);
        }
        expectEqual(completion.getToken() == 7 && completion.getResultLong(1) == count + 1, true);
        expectEqual(ResultCode.of(completion).wasApplied(Operation.DEPOSIT), true);
        allocatingCount += threads.getCurrentThreadAllocatedBytes() == startBytes ? 0 : 1;
      }
      expectEqual(Math.max(allocatingCount, 20), 20);
    }
  }

  private static void testPollSendsQueuedCommandsInTheMiddleOfABatch(Ledger ledger) throws Exception {
    byte[] deposit = LedgerRequest.deposit(NO_ID, 77, 1).encode();
    try (EventLoop loop = EventLoop.open(CONFIG_PATH, BULK_OPTIONS)) {
      for (int count = 0; count < 100; count++) {
        loop.queueCommand(count, deposit, 0, deposit.length);
      }
      loop.submitQuery(0, deposit, 0, 0); // Sends them without a poll.
      waitForBalance(ledger, 77, 100);
      loop.poll(Long.MAX_VALUE);
      Thread.sleep(1);
      for (int count = 0; count < 100; count++) {
        loop.queueCommand(count, deposit, 0, deposit.length);
      }
      loop.poll(0);
      waitForBalance(ledger, 77, 200);
    }
  }

  private static void waitForBalance(Ledger ledger, long accountId, long expectedBalance) throws Exception {
    Instant deadline = Instant.now().plusSeconds(60);
    while (ledger.execute(LedgerRequest.getBalance(accountId)).available() != expectedBalance) {
      expectEqual(Instant.now().isBefore(deadline), true);
    }
  }

  private static void testCloseFinishesTheRequestsInProgress() throws Exception {
    Client client = Client.open(CONFIG_PATH, BULK_OPTIONS);
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    while (futures.size() < 100) {
      futures.add(client.submitCommand(LedgerRequest.deposit(NO_ID, 3, 1).encode()));
    }
    client.close();
    for (CompletableFuture<Completion> future : futures) {
      expectEqual(future.getNow(null).getStatus(), Status.OK);
    }
    expectThrows(IllegalStateException.class, () -> client.executeQuery(new byte[0]));
    client.close();
  }

  /** The deposits have no ids, so only the session keeps a retry from being applied twice. */
  private static void testLeaderKill(Client client) throws Exception {
    long firstIndex = client.executeQuery(new byte[0]).getIndex() + 1;
    AtomicBoolean isKilled = new AtomicBoolean();
    Set<Long> appliedIndexes = ConcurrentHashMap.newKeySet();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (Subscription subscription =
        Subscription.open(CONFIG_PATH, SubscriptionOptions.DEFAULT.withFirstIndex(firstIndex))) {
      List<Future<?>> workers = new ArrayList<>();
      while (workers.size() < 16) {
        workers.add(executor.submit(() -> {
          for (int countAfterKill = 0; countAfterKill < 20; countAfterKill += isKilled.get() ? 1 : 0) {
            try {
              appliedIndexes.add(client.executeCommand(LedgerRequest.deposit(NO_ID, 4, 1).encode()).getIndex());
            } catch (RefusedException refusal) {
              expectEqual(refusal.getStatus(), Status.BUSY);
            }
          }
          return null;
        }));
      }
      List<Event> events = readEvents(subscription, 1);
      injectFault("kill the leader");
      isKilled.set(true);
      for (Future<?> worker : workers) {
        worker.get();
      }
      expectEqual(new Ledger(client).execute(LedgerRequest.getBalance(4)), createResult(appliedIndexes.size(), 0));
      events.addAll(readEvents(subscription, appliedIndexes.size() - events.size()));
      expectEqual(events.stream().map(Event::index).toList(), appliedIndexes.stream().sorted().toList());
    } finally {
      executor.shutdownNow();
    }
  }

  private static void testStoppedCluster() throws Exception {
    ClientOptions options = OPTIONS.withTimeout(Duration.ofSeconds(2));
    try (Client client = Client.open(CONFIG_PATH, options)) {
      injectFault("stop the cluster");
      RefusedException refusal = expectThrows(RefusedException.class, () -> client.executeQuery(new byte[0]));
      expectEqual(refusal.getStatus(), Status.NOT_LEADER);
    }
    expectThrows(UnavailableException.class, () -> Client.open(CONFIG_PATH, options.withTimeout(Duration.ofMillis(50))));
  }

  private static List<Event> readEvents(Subscription subscription, int minCount) throws Exception {
    List<Event> events = new ArrayList<>();
    while (events.size() < minCount) {
      events.addAll(subscription.readEvents(TIMEOUT));
    }
    return events;
  }

  private static LedgerResult createResult(long available, long held) {
    return new LedgerResult(ResultCode.OK, available, held, Optional.empty());
  }

  private static void injectFault(String line) throws IOException {
    System.out.println(line);
    expectEqual(System.in.read(), (int) '\n');
  }

  private static void expectEqual(Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError("got " + actual + ", expected " + expected);
    }
  }

  private static <T extends Exception> T expectThrows(Class<T> expectedType, Callable<?> action) {
    try {
      throw new AssertionError("got " + action.call() + ", expected " + expectedType);
    } catch (Exception exception) {
      if (!expectedType.isInstance(exception)) {
        throw new AssertionError("expected " + expectedType, exception);
      }
      return expectedType.cast(exception);
    }
  }
}
