package flatlog;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One session with a cluster. It follows the leader, and applies each command at most once. Thread-safe.
 *
 * <p>A request ends with a completion whose status is OK, a {@link RefusedException} or an {@link
 * OutcomeUnknownException}. Futures complete on the client's own thread, so a dependent action that blocks must use
 * another executor. Cancelling a future or interrupting a call does not withdraw the command.
 */
public final class Client implements AutoCloseable {
  private final EventLoop loop;
  private final Map<Long, CompletableFuture<Completion>> futures = new ConcurrentHashMap<>();
  private final AtomicLong lastToken = new AtomicLong();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Thread dispatcher = new Thread(this::dispatchCompletions, "flatlog-client");

  private Client(EventLoop loop) {
    this.loop = loop;
  }

  public static Client open(Path configPath) throws FlatlogException {
    return open(configPath, ClientOptions.DEFAULT);
  }

  /** Blocks until the session is registered. {@code configPath} is the cluster's cluster.toml. */
  public static Client open(Path configPath, ClientOptions options) throws FlatlogException {
    Client client = new Client(EventLoop.open(configPath, options));
    client.dispatcher.setDaemon(true);
    client.dispatcher.start();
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
    return submitRequest(command, 0);
  }

  public CompletableFuture<Completion> submitQuery(byte[] query) {
    return submitRequest(query, Native.SUBMIT_QUERY);
  }

  /** Refuses further requests, waits until the unfinished ones complete or time out, and closes the session. */
  @Override
  public void close() {
    loop.shutDown();
    if (Thread.currentThread() != dispatcher) {
      closed.join();
    }
  }

  private Completion executeRequest(byte[] payload, int flags) throws FlatlogException, InterruptedException {
    if (Thread.currentThread() == dispatcher) {
      throw new IllegalStateException("a blocking call in a future's callback would deadlock; use submitCommand");
    }
    try {
      return submitRequest(payload, flags).get();
    } catch (ExecutionException exception) {
      throw (FlatlogException) exception.getCause().fillInStackTrace();
    }
  }

  private CompletableFuture<Completion> submitRequest(byte[] payload, int flags) {
    CompletableFuture<Completion> future = new CompletableFuture<>();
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

  private void dispatchCompletions() {
    while (!loop.isDrained()) {
      Completion completion = loop.poll(Long.MAX_VALUE);
      if (completion == null) {
        continue;
      }
      CompletableFuture<Completion> future = futures.remove(completion.getToken());
      if (completion.getStatus() == Status.OK) {
        future.complete(completion.copy());
      } else {
        future.completeExceptionally(createException(completion));
      }
    }
    loop.close();
    closed.complete(null);
  }

  private FlatlogException createException(Completion completion) {
    return switch (completion.getStatus()) {
      case OUTCOME_UNKNOWN, UNRECOGNIZED ->
          new OutcomeUnknownException("the command may have been applied; " + loop.describeCluster().getMessage());
      case NOT_LEADER -> {
        FlatlogException cause = loop.describeCluster();
        yield cause instanceof RejectedException
            ? new RefusedException(Status.INVALID_REQUEST, Reason.PERMISSION_DENIED, cause.getMessage())
            : new RefusedException(Status.NOT_LEADER, Reason.NONE, cause.getMessage());
      }
      default -> new RefusedException(completion.getStatus(), completion.getReason(), "");
    };
  }
}
