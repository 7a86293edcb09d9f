package flatlog;

import java.util.concurrent.CompletableFuture;

/** Typed ledger requests on a {@link Client}. A decline is a result, not an exception. */
public final class Ledger {
  private final Client client;

  public Ledger(Client client) {
    this.client = client;
  }

  /** Returns the answer to a card command. */
  public CardResult execute(CardRequest command) throws FlatlogException, InterruptedException {
    return CardResult.decode(client.executeCommand(encodeCommand(command)).getResult());
  }

  public CompletableFuture<CardResult> submit(CardRequest command) {
    return client.submitCommand(encodeCommand(command)).thenApply(reply -> CardResult.decode(reply.getResult()));
  }

  public CardResult.Account getAccount(long accountId) throws FlatlogException, InterruptedException {
    return CardResult.Account.decode(executeQuery(new CardRequest(CardOperation.GET_ACCOUNT).setAccountId(accountId)));
  }

  public CardResult.Hold getCardHold(long accountId, LedgerId holdId) throws FlatlogException, InterruptedException {
    return CardResult.Hold.decode(
        executeQuery(new CardRequest(CardOperation.GET_HOLD).setAccountId(accountId).setHoldId(holdId)));
  }

  public CardResult.Outcome getOutcome(LedgerId id, long originTimeSeconds)
      throws FlatlogException, InterruptedException {
    return CardResult.Outcome.decode(
        executeQuery(new CardRequest(CardOperation.GET_OUTCOME).setId(id).setOriginTimeSeconds(originTimeSeconds)));
  }

  public CardResult.Batch getBatch(LedgerId batchId) throws FlatlogException, InterruptedException {
    return CardResult.Batch.decode(executeQuery(new CardRequest(CardOperation.GET_BATCH).setId(batchId)));
  }

  /** Returns the answer to a request of ledger version 2. */
  public LedgerResult execute(LedgerRequest request) throws FlatlogException, InterruptedException {
    byte[] payload = request.encode();
    return decodeResult(request.operation().isQuery() ? client.executeQuery(payload) : client.executeCommand(payload));
  }

  public CompletableFuture<LedgerResult> submit(LedgerRequest request) {
    byte[] payload = request.encode();
    return (request.operation().isQuery() ? client.submitQuery(payload) : client.submitCommand(payload))
        .thenApply(Ledger::decodeResult);
  }

  private byte[] executeQuery(CardRequest query) throws FlatlogException, InterruptedException {
    return client.executeQuery(query.encode()).getResult();
  }

  private static byte[] encodeCommand(CardRequest command) {
    if (command.getOperation().isQuery()) {
      throw new IllegalArgumentException("operation=" + command.getOperation() + " is not a command");
    }
    return command.encode();
  }

  private static LedgerResult decodeResult(Completion completion) {
    return LedgerResult.decode(completion.getResult());
  }
}
