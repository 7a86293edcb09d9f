package flatlog;

import java.util.concurrent.CompletableFuture;

/** Typed ledger requests on a {@link Client}. A decline is a result, not an exception. */
public final class Ledger {
  private final Client client;

  public Ledger(Client client) {
    this.client = client;
  }

  public LedgerResult execute(LedgerRequest request) throws FlatlogException, InterruptedException {
    byte[] payload = request.encode();
    return decodeResult(request.operation().isQuery() ? client.executeQuery(payload) : client.executeCommand(payload));
  }

  public CompletableFuture<LedgerResult> submit(LedgerRequest request) {
    byte[] payload = request.encode();
    return (request.operation().isQuery() ? client.submitQuery(payload) : client.submitCommand(payload))
        .thenApply(Ledger::decodeResult);
  }

  private static LedgerResult decodeResult(Completion completion) {
    return LedgerResult.decode(completion.getResult());
  }
}
