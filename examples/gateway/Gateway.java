import flatlog.ClientOptions;
import flatlog.Completion;
import flatlog.EventLoop;
import flatlog.LedgerEncoder;
import flatlog.Operation;
import flatlog.Reason;
import flatlog.ResultCode;
import flatlog.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Charges each payment of a file exactly once, however often it is killed and restarted. See docs/gateway.md. */
public final class Gateway {
  private static final int BATCH_SIZE = 512; // Payments per sync of the journal.
  private static final long POLL_TIMEOUT_NANOS = 100_000_000;
  private static final long BACKOFF_MILLIS = 2;
  // The journal has a record for each payment, in the order of the file: the id, the account, the amount, whether
  // the payment is finished, and its result code. A missing record reads as zeros. The size is a power of two, so that
  // a record spans no two sectors.
  private static final int RECORD_BYTES = 64;

  private static final class Payment {
    long accountId;
    long amount;
    long idLow;
    long idHigh;
    ResultCode result; // Null until it is finished, and OK if it was charged.
    Operation nextOperation = Operation.HOLD;
  }

  private final List<Payment> payments; // A request's token is the index of its payment.
  private final FileChannel journal;
  private final EventLoop loop;
  private final ArrayDeque<Integer> ready = new ArrayDeque<>(); // Payments whose next operation is not in flight.
  private final LedgerEncoder encoder = new LedgerEncoder();
  private final byte[] request = new byte[LedgerEncoder.REQUEST_BYTES];
  private int nextIndex;
  private int activeCount; // Started and not finished.

  private Gateway(List<Payment> payments, FileChannel journal, EventLoop loop) {
    this.payments = payments;
    this.journal = journal;
    this.loop = loop;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      throw new IllegalArgumentException("usage: Gateway CLUSTER_TOML PAYMENTS JOURNAL");
    }
    String text = Files.readString(Path.of(arguments[1])).replace("\uFEFF", ""); // A byte order mark.
    // The writer of a line without a newline may not have written all digits yet.
    int completeLength = text.lastIndexOf('\n') + 1;
    List<Payment> payments = readPayments(text.substring(0, completeLength));
    Path journalPath = Path.of(arguments[2]).toAbsolutePath();
    try (FileChannel journal = FileChannel.open(
            journalPath, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        FileChannel directory = FileChannel.open(journalPath.getParent());
        EventLoop loop = EventLoop.open(Path.of(arguments[0]), ClientOptions.DEFAULT)) {
      if (journal.tryLock() == null) {
        throw new IOException("another gateway has the journal");
      }
      directory.force(true);
      if (readRecord(journal, payments.size()).getLong(Long.BYTES) != 0) { // It has an id, so it may be charged.
        payments.addAll(readPayments(text.substring(completeLength)));
        completeLength = text.length();
      }
      new Gateway(payments, journal, loop).chargePayments();
    }
    printOutcomes(payments);
    if (!text.substring(completeLength).isBlank()) {
      throw new IOException("the last line has no newline, so it was not charged; complete it and run again");
    }
  }

  private static List<Payment> readPayments(String text) throws IOException {
    Pattern pattern = Pattern.compile("\\s*(\\d{1,18})\\s+(\\d{1,18})\\s*");
    List<Payment> payments = new ArrayList<>();
    for (String line : text.lines().toList()) {
      Matcher fields = pattern.matcher(line);
      if (fields.matches()) {
        Payment payment = new Payment();
        payment.accountId = Long.parseLong(fields.group(1));
        payment.amount = Long.parseLong(fields.group(2));
        payments.add(payment);
      } else if (!line.isBlank()) {
        throw new IOException("expected ACCOUNT AMOUNT, found " + line);
      }
    }
    return payments;
  }

  private static ByteBuffer readRecord(FileChannel journal, int index) throws IOException {
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    journal.read(record, (long) index * RECORD_BYTES);
    return record.rewind();
  }

  private static void printOutcomes(List<Payment> payments) throws IOException {
    StringBuilder text = new StringBuilder();
    for (Payment payment : payments) {
      String outcome = switch (payment.result) {
        case OK -> "charged";
        case ID_TOO_OLD -> "unknown";
        default -> "declined";
      };
      text.append(payment.accountId + " " + payment.amount + " " + outcome + " ");
      text.append(payment.result.name().toLowerCase(Locale.ROOT)).append('\n');
    }
    if (System.out.append(text).checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }

  private void chargePayments() throws IOException, InterruptedException {
    for (int index = 0; index < payments.size(); index++) {
      loadRecord(index);
    }
    while (nextIndex < payments.size() || activeCount > 0) {
      if (activeCount < BATCH_SIZE) {
        startBatch();
      }
      submitReadyPayments();
      boolean wasRefused = false;
      Completion completion = loop.poll(activeCount > 0 ? POLL_TIMEOUT_NANOS : 0);
      for (; completion != null; completion = loop.poll(0)) {
        wasRefused |= completion.getStatus() != Status.OK;
        handleCompletion(completion);
      }
      if (wasRefused) {
        Thread.sleep(BACKOFF_MILLIS);
      }
    }
    journal.force(false);
  }

  /** An id is durable before it is first sent, so a restart repeats a payment under the same id. */
  private void startBatch() throws IOException {
    int previousCount = ready.size();
    for (; nextIndex < payments.size() && ready.size() - previousCount < BATCH_SIZE; nextIndex++) {
      Payment payment = payments.get(nextIndex);
      if (payment.result != null) {
        continue;
      }
      if (payment.idHigh == 0) {
        payment.idLow = encoder.generateId().getIdLow();
        payment.idHigh = encoder.getIdHigh();
      }
      writeRecord(nextIndex);
      ready.addLast(nextIndex);
      activeCount++;
    }
    if (ready.size() > previousCount) {
      journal.force(false);
    }
  }

  /** Stops at a full window. The rest is submitted after the next completions. */
  private void submitReadyPayments() {
    for (; !ready.isEmpty(); ready.removeFirst()) {
      Payment payment = payments.get(ready.getFirst());
      encoder.setId(payment.idLow, payment.idHigh)
          .encode(request, payment.nextOperation, payment.accountId, payment.amount, 0);
      if (loop.queueCommand(ready.getFirst(), request, 0, request.length) != Reason.NONE) {
        return;
      }
    }
  }

  private void handleCompletion(Completion completion) throws IOException {
    int index = (int) completion.getToken();
    if (completion.getStatus() == Status.INVALID_REQUEST) {
      throw new IllegalStateException(completion.toString());
    }
    if (completion.getStatus() != Status.OK) {
      // The ledger recognizes the id, so even an unknown outcome is safe to repeat.
      ready.addFirst(index);
      return;
    }
    Payment payment = payments.get(index);
    ResultCode code = ResultCode.of(completion);
    boolean wasApplied = code.wasApplied(payment.nextOperation);
    if (wasApplied && payment.nextOperation == Operation.HOLD) {
      payment.nextOperation = Operation.SETTLE;
      ready.addFirst(index);
      return;
    }
    // Needs no sync: if this write is lost, the repeat gets an equivalent answer.
    payment.result = wasApplied ? ResultCode.OK : code;
    writeRecord(index);
    activeCount--;
  }

  /** Refuses the journal of another file, whose outcomes would be reported for these payments. */
  private void loadRecord(int index) throws IOException {
    ByteBuffer record = readRecord(journal, index);
    Payment payment = payments.get(index);
    payment.idLow = record.getLong();
    payment.idHigh = record.getLong();
    if (payment.idHigh == 0) {
      return;
    }
    if (record.getLong() != payment.accountId || record.getLong() != payment.amount) {
      throw new IOException("payment " + (index + 1)
          + " differs from the journal's; use one journal per file, and only append to the file");
    }
    payment.result = record.getLong() == 0 ? null : ResultCode.decode(record.get());
  }

  private void writeRecord(int index) throws IOException {
    Payment payment = payments.get(index);
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    record.putLong(payment.idLow).putLong(payment.idHigh).putLong(payment.accountId).putLong(payment.amount);
    if (payment.result != null) {
      record.putLong(1).putLong(payment.result.getValue());
    }
    if (journal.write(record.rewind(), (long) index * RECORD_BYTES) != RECORD_BYTES) {
      throw new IOException("cannot write the journal");
    }
  }
}
