import flatlog.CardOperation;
import flatlog.CardRequest;
import flatlog.CardResult;
import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.EventLoop;
import flatlog.LedgerId;
import flatlog.Reason;
import flatlog.ResultCode;
import flatlog.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Charges each payment of a file exactly once, however many gateways send it and however often they are restarted. See
 * docs/guide/gateway.md.
 */
public final class Gateway {
  private static final long POLL_TIMEOUT_NANOS = 100_000_000;
  private static final long BACKOFF_MILLIS = 2;
  private static final Map<CardOperation, String> KEY_PREFIXES =
      Map.of(CardOperation.HOLD, "card_hold ", CardOperation.POST, "post ",
          CardOperation.GET_OUTCOME, "card_hold ");

  private static final class Payment {
    String key; // The network's name for the payment.
    long timeSeconds;
    long accountId;
    long merchantId;
    long amount;
    int currency;
    CardOperation nextOperation = CardOperation.HOLD;
    ResultCode code; // Of the hold if that was declined, and otherwise of the post.
    boolean hasOpenHold;
  }

  private final List<Payment> payments; // A request's token is the index of its payment.
  private final EventLoop loop;
  private final ArrayDeque<Integer> ready = new ArrayDeque<>(); // Payments whose next message is not in flight.
  private final CardRequest request = new CardRequest(CardOperation.HOLD);
  private final byte[] payload = new byte[CardRequest.REQUEST_BYTES];
  private int unfinishedCount;

  private Gateway(List<Payment> payments, EventLoop loop) {
    this.payments = payments;
    this.loop = loop;
    // Requests can overtake each other, so the ledger cannot tell which of two conflicting lines is the earlier.
    Map<String, List<Long>> firstFields = new HashMap<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      List<Long> fields = List.of(payment.accountId, payment.merchantId, payment.amount, (long) payment.currency);
      if (payment.nextOperation == CardOperation.HOLD
          && !firstFields.computeIfAbsent(payment.key + " " + payment.timeSeconds, key -> fields).equals(fields)) {
        payment.code = ResultCode.ID_CONFLICT;
      } else {
        ready.addLast(index);
      }
    }
    unfinishedCount = ready.size();
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("usage: Gateway CLUSTER_TOML PAYMENTS");
    }
    String text = Files.readString(Path.of(arguments[1])).replace("\uFEFF", ""); // A byte order mark.
    // The writer of a line without a newline may not have written all digits yet. It is sent only if the ledger has its
    // hold, and can therefore compare the fields.
    int completeLength = text.lastIndexOf('\n') + 1;
    List<Payment> payments = readPayments(text.substring(0, completeLength));
    boolean hasPartialLine = false;
    try {
      for (Payment payment : readPayments(text.substring(completeLength))) {
        payment.nextOperation = CardOperation.GET_OUTCOME;
        payments.add(payment);
      }
    } catch (IOException exception) {
      hasPartialLine = true;
    }
    try (EventLoop loop = EventLoop.open(Path.of(arguments[0]), ClientOptions.DEFAULT)) {
      new Gateway(payments, loop).chargePayments();
    }
    hasPartialLine |= payments.removeIf(payment -> payment.nextOperation == CardOperation.GET_OUTCOME);
    printOutcomes(payments);
    for (Payment payment : payments) {
      if (payment.hasOpenHold) {
        throw new IOException("the ledger refused to release the hold of payment " + payment.key + "; run again");
      }
    }
    if (payments.stream().anyMatch(payment -> payment.code == ResultCode.ID_CONFLICT)) {
      throw new IOException("a payment differs from an earlier one with its KEY and TIME, which may be charged");
    }
    if (hasPartialLine) {
      throw new IOException("the last line has no newline, so it was not sent; complete it and run again");
    }
  }

  private static List<Payment> readPayments(String text) throws IOException {
    Pattern pattern = Pattern.compile(
        "\\s*([!-~]{1,100})\\s+(\\d{1,10})\\s+(\\d{1,18})\\s+(\\d{1,18})\\s+(\\d{1,18})\\s+(\\d{1,3})\\s*");
    List<Payment> payments = new ArrayList<>();
    for (String line : text.lines().filter(line -> !line.isBlank()).toList()) {
      Matcher fields = pattern.matcher(line);
      Payment payment = new Payment();
      if (fields.matches()) {
        payment.key = fields.group(1);
        payment.timeSeconds = Long.parseLong(fields.group(2));
        payment.accountId = Long.parseLong(fields.group(3));
        payment.merchantId = Long.parseLong(fields.group(4));
        payment.amount = Long.parseLong(fields.group(5));
        payment.currency = Integer.parseInt(fields.group(6));
      }
      if (payment.key == null || payment.timeSeconds >>> Integer.SIZE != 0 || payment.accountId == payment.merchantId) {
        throw new IOException("expected KEY TIME ACCOUNT MERCHANT AMOUNT CURRENCY with two accounts, found " + line);
      }
      payments.add(payment);
    }
    return payments;
  }

  private static void printOutcomes(List<Payment> payments) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Payment payment : payments) {
      String outcome = switch (payment.code) {
        case OK -> "charged";
        case ID_TOO_OLD -> "unknown";
        case ID_CONFLICT -> "conflict";
        default -> "declined";
      };
      text.append(payment.key + " " + outcome + " " + payment.code.name().toLowerCase(Locale.ROOT) + "\n");
    }
    if (System.out.append(text).checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }

  private void chargePayments() throws InterruptedException {
    while (unfinishedCount > 0) {
      submitReadyPayments();
      boolean wasRefused = false;
      for (Completion completion = loop.poll(POLL_TIMEOUT_NANOS); completion != null; completion = loop.poll(0)) {
        wasRefused |= completion.getStatus() != Status.OK;
        handleCompletion(completion);
      }
      if (wasRefused) {
        Thread.sleep(BACKOFF_MILLIS);
      }
    }
  }

  /** Each message of a payment has its own id, which every gateway derives alike. */
  private void encodeNextRequest(Payment payment) {
    // The ledger compares a repeat's hold id, and so the merchant too.
    String holdKey = payment.key + " " + payment.timeSeconds + " " + payment.merchantId;
    request.reset(payment.nextOperation);
    if (payment.nextOperation == CardOperation.ADJUST) {
      // A second release changes nothing, so it has the present time, which is never too old.
      request.setId(LedgerId.derive("adjust " + holdKey)).setOriginTimeSeconds(System.currentTimeMillis() / 1000);
    } else {
      request.setId(LedgerId.derive(KEY_PREFIXES.get(payment.nextOperation) + payment.key))
          .setOriginTimeSeconds(payment.timeSeconds);
    }
    if (payment.nextOperation != CardOperation.GET_OUTCOME) {
      request.setAccountId(payment.accountId)
          .setHoldId(LedgerId.derive(holdKey))
          .setAmount(payment.nextOperation == CardOperation.ADJUST ? 0 : payment.amount)
          .setCurrency(payment.currency);
    }
    if (payment.nextOperation == CardOperation.POST) {
      request.setFlags(CardRequest.FINAL).setCounterpartyId(payment.merchantId);
    }
    request.encodeTo(payload);
  }

  /** Stops at a full window. The rest is submitted after the next completions. */
  private void submitReadyPayments() {
    for (; !ready.isEmpty(); ready.removeFirst()) {
      encodeNextRequest(payments.get(ready.getFirst()));
      Reason reason = request.getOperation() == CardOperation.GET_OUTCOME
          ? loop.submitQuery(ready.getFirst(), payload, 0, payload.length)
          : loop.queueCommand(ready.getFirst(), payload, 0, payload.length);
      if (reason != Reason.NONE) {
        return;
      }
    }
  }

  private void handleCompletion(Completion completion) {
    int index = (int) completion.getToken();
    if (completion.getStatus() == Status.INVALID_REQUEST) {
      throw new IllegalStateException(completion.toString());
    }
    // The ledger recognizes the id, so even an unknown outcome is safe to repeat.
    if (completion.getStatus() != Status.OK || advancePayment(payments.get(index), completion)) {
      ready.addFirst(index);
    } else {
      unfinishedCount--;
    }
  }

  /** Returns whether the payment has another message. A repeat has the original's code, so it takes the same steps. */
  private static boolean advancePayment(Payment payment, Completion completion) {
    ResultCode code = ResultCode.of(completion);
    if (payment.nextOperation == CardOperation.GET_OUTCOME) {
      if (code == ResultCode.OK) {
        payment.nextOperation = CardOperation.HOLD;
      }
      return code == ResultCode.OK;
    }
    // After a conflict, the hold belongs to another payment.
    payment.hasOpenHold = CardResult.decode(completion.getResult()).holdRemaining() != 0 && code != ResultCode.ID_CONFLICT;
    if (payment.nextOperation == CardOperation.ADJUST) {
      return false;
    }
    payment.code = code;
    boolean needsPost = payment.nextOperation == CardOperation.HOLD && code == ResultCode.OK;
    payment.nextOperation = needsPost ? CardOperation.POST : CardOperation.ADJUST;
    return needsPost || payment.hasOpenHold;
  }
}
