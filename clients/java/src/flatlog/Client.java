package flatlog;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One session with a cluster. It follows the leader, and applies each command at most once. Thread-safe.
 *
 * <p>A request ends with a completion whose status is OK, a {@link RefusedException} or an {@link
 * OutcomeUnknownException}. Futures complete on the client's own thread, so a dependent action that blocks must use
 * another executor. Cancelling a future or interrupting a call does not withdraw the command.
 */
public final class Client implements AutoCloseable {
  private static final long EXIT_CHECK_INTERVAL_NANOS = 1_000_000;
  private static final int WAKE_FAN_OUT = 2;

  /** The future of a blocked caller. It has no dependent actions, so any thread may complete it. */
  private static final class BlockingCall extends CompletableFuture<Completion> {
    private Completion completion;
  }

  private final EventLoop loop;
  private final Map<Long, CompletableFuture<Completion>> futures = new ConcurrentHashMap<>();
  // Waking a thread takes about 5 us, so the callers that are awake help the dispatcher to empty this queue.
  private final Queue<BlockingCall> answeredCalls = new ConcurrentLinkedQueue<>();
  private final AtomicLong lastToken = new AtomicLong();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread shutdownHook = new Thread(this::startExitMonitor, "flatlog-shutdown-hook");
  private volatile Thread dispatcher;
  // A dispatcher's replacement completes its future again, which runs the remaining dependent actions.
  private volatile Completion currentCompletion;

  private Client(EventLoop loop) {
    this.loop = loop;
  }

  public static Client open(Path configPath) throws FlatlogException {
    return open(configPath, ClientOptions.DEFAULT);
  }

  /** Blocks until the session is registered. {@code configPath} is the cluster's cluster.toml. */
  public static Client open(Path configPath, ClientOptions options) throws FlatlogException {
    Client client = new Client(EventLoop.open(configPath, options));
    // Initializes the classes that a failure needs, while there is memory.
    new RefusedException(Status.NOT_LEADER, Reason.NONE, client.loop.describeCluster().getMessage());
    client.startDispatcher();
    try {
      Runtime.getRuntime().addShutdownHook(client.shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      client.startExitMonitor();
    }
    return client;
  }

  /** Returns once {@code command} is committed and applied. */
  public Completion executeCommand(byte[] command) throws FlatlogException, InterruptedException {
    return executeRequest(command, 0);
  }

  /** Returns the result of a linearizable read. */
  public Completion executeQuery(byte[] query) throws FlatlogException, InterruptedException {
    return executeRequest(query, Native.SUBMIT_QUERY);
  }

  /** Sends a copy of {@code command}, without waiting for the cluster. */
  public CompletableFuture<Completion> submitCommand(byte[] command) {
    return submitRequest(new CompletableFuture<>(), command, 0);
  }

  public CompletableFuture<Completion> submitQuery(byte[] query) {
    return submitRequest(new CompletableFuture<>(), query, Native.SUBMIT_QUERY);
  }

  /** Refuses further requests, waits until the unfinished ones complete or time out, and closes the session. */
  @Override
  public void close() {
    loop.shutDown();
    if (Thread.currentThread() != dispatcher) {
      closed.join();
    }
  }

  private void startDispatcher() {
    dispatcher = new Thread(this::runDispatcher, "flatlog-client");
    dispatcher.setDaemon(true);
    dispatcher.start();
  }

  /** An action that calls System.exit never returns, and waits for the shutdown hooks, which may wait for futures. */
  private void startExitMonitor() {
    Thread monitor = new Thread(this::replaceExitingDispatchers, "flatlog-exit-monitor");
    monitor.setDaemon(true);
    monitor.start();
  }

  private void replaceExitingDispatchers() {
    while (!closed.isDone()) {
      // Reading a stack pauses its thread, so a running one is skipped.
      boolean isExiting = dispatcher.getState() != Thread.State.RUNNABLE && Arrays.stream(dispatcher.getStackTrace())
          .anyMatch(frame -> frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit"));
      if (isExiting) {
        startDispatcher();
      }
      LockSupport.parkNanos(EXIT_CHECK_INTERVAL_NANOS);
    }
  }

  private void removeShutdownHook() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shutdownInProgress) {
      // The hook has started.
    }
  }

  private Completion executeRequest(byte[] payload, int flags) throws FlatlogException, InterruptedException {
    if (Thread.currentThread() == dispatcher) {
      throw new IllegalStateException("a blocking call in a future's callback would deadlock; use submitCommand");
    }
    try {
      Completion completion = submitRequest(new BlockingCall(), payload, flags).get();
      wakeCallers(WAKE_FAN_OUT);
      return completion;
    } catch (ExecutionException exception) {
      throw (FlatlogException) exception.getCause().fillInStackTrace();
    }
  }

  private void wakeCallers(int maxCount) {
    BlockingCall call;
    for (int count = 0; count < maxCount && (call = answeredCalls.poll()) != null; count++) {
      call.complete(call.completion);
    }
  }

  private CompletableFuture<Completion> submitRequest(CompletableFuture<Completion> future, byte[] payload, int flags) {
    Long token = lastToken.incrementAndGet();
    futures.put(token, future);
    Reason reason = null;
    try {
      reason = loop.submitRequest(token, payload, 0, payload.length, flags | Native.SUBMIT_COALESCED);
    } finally {
      if (reason != Reason.NONE) {
        futures.remove(token);
      }
    }
    if (reason != Reason.NONE) {
      Status status = reason == Reason.COMMAND_TOO_LARGE ? Status.INVALID_REQUEST : Status.BUSY;
      future.completeExceptionally(new RefusedException(status, reason, ""));
    }
    return future;
  }

  private void runDispatcher() {
    try {
      dispatchCompletions();
    } finally {
      try {
        loop.close();
        wakeCallers(Integer.MAX_VALUE);
        for (CompletableFuture<Completion> future : futures.values()) {
          future.completeExceptionally(new OutcomeUnknownException("the client's thread ended with an error"));
        }
      } finally {
        closed.complete(null);
        removeShutdownHook();
      }
    }
  }

  private void dispatchCompletions() {
    while (!loop.isDrained()) {
      try {
        if (currentCompletion != null) {
          completeFuture(currentCompletion);
          currentCompletion = null;
        }
        if (!loop.hasPolledCompletion()) {
          wakeCallers(Integer.MAX_VALUE);
        }
        currentCompletion = loop.poll(Long.MAX_VALUE);
      } catch (OutOfMemoryError error) {
        // Other code may have filled the heap for a moment. Each attempt waits for a garbage collection.
        continue;
      }
    }
  }

  /** May be repeated after an error. */
  private void completeFuture(Completion completion) {
    Long token = completion.getToken();
    CompletableFuture<Completion> future = futures.get(token);
    if (future == null) { // Its submit ended with an error.
      return;
    }
    if (completion.getStatus() == Status.OK && future instanceof BlockingCall call) {
      call.completion = completion.copy();
      answeredCalls.add(call);
    } else {
      wakeCallers(Integer.MAX_VALUE); // A dependent action may take long.
      if (completion.getStatus() == Status.OK) {
        future.complete(completion.copy());
      } else {
        future.completeExceptionally(createException(completion));
      }
    }
    futures.remove(token);
  }

  private FlatlogException createException(Completion completion) {
    // A switch would need a class whose initialization, once it has failed for lack of memory, fails for good.
    Status status = completion.getStatus();
    if (status == Status.OUTCOME_UNKNOWN || status == Status.UNRECOGNIZED) {
      Reason reason = completion.getReason();
      String cause = reason == Reason.NONE ? loop.describeCluster().getMessage() : "reason=" + reason;
      return new OutcomeUnknownException("the command may have been applied; " + cause);
    }
    if (status != Status.NOT_LEADER) {
      return new RefusedException(status, completion.getReason(), "");
    }
    FlatlogException cause = loop.describeCluster();
    return cause instanceof RejectedException
        ? new RefusedException(Status.INVALID_REQUEST, Reason.PERMISSION_DENIED, cause.getMessage())
        : new RefusedException(Status.NOT_LEADER, Reason.NONE, cause.getMessage());
  }
}
