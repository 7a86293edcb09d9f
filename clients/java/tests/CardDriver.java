import flatlog.AccountStatus;
import flatlog.CardOperation;
import flatlog.CardRequest;
import flatlog.Client;
import flatlog.ClientOptions;
import flatlog.Ledger;
import flatlog.LedgerId;
import flatlog.RefusedException;
import flatlog.ResultCode;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Scanner;
import java.util.concurrent.ExecutionException;

/** Executes the card requests on standard input. tests/clients/test_card_scenarios.py has the format. */
public final class CardDriver {
  private CardDriver() {}

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.open(Path.of(arguments[0]), ClientOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)))) {
      for (Scanner input = new Scanner(System.in); input.hasNext();) {
        CardRequest request = readRequest(input);
        try {
          if (!CardRequest.decode(request.encode()).orElseThrow().equals(request)) {
            throw new AssertionError(request);
          }
        } catch (IllegalArgumentException exception) {
          System.out.println("invalid");
          continue;
        }
        try {
          printFields(executeRequest(new Ledger(client), request));
        } catch (ExecutionException exception) {
          printRefusal((RefusedException) exception.getCause());
        } catch (RefusedException exception) {
          printRefusal(exception);
        }
      }
    }
  }

  private static void printRefusal(RefusedException refusal) {
    System.out.println(refusal.getReason().name().toLowerCase(Locale.ROOT));
  }

  private static LedgerId deriveId(String key) {
    return key.equals("-") ? new LedgerId(0, 0) : LedgerId.derive(key);
  }

  private static CardRequest readRequest(Scanner input) {
    LedgerId id = deriveId(input.next());
    LedgerId holdId = deriveId(input.next());
    CardRequest request = new CardRequest(CardOperation.values()[input.nextInt() - 7]).setFlags(input.nextInt());
    int row = input.nextInt();
    return request.setId(row == 0 ? id : id.makeRowId(row)).setHoldId(holdId).setOriginTimeSeconds(input.nextLong())
        .setAccountId(input.nextLong()).setCounterpartyId(input.nextLong()).setAmount(input.nextLong())
        .setCurrency(input.nextInt()).setTimeoutSeconds(input.nextLong()).setVersion(input.nextLong())
        .setCreditLimit(input.nextLong()).setStatus(AccountStatus.values()[input.nextInt()]);
  }

  private static Record executeRequest(Ledger ledger, CardRequest request) throws Exception {
    return switch (request.getOperation()) {
      case GET_ACCOUNT -> ledger.getAccount(request.getAccountId());
      case GET_HOLD -> ledger.getCardHold(request.getAccountId(), request.getHoldId());
      case GET_OUTCOME -> ledger.getOutcome(request.getId(), request.getOriginTimeSeconds());
      case GET_BATCH -> ledger.getBatch(request.getId());
      case POST -> ledger.submit(request).get();
      default -> ledger.execute(request);
    };
  }

  private static void printFields(Record result) throws Exception {
    StringBuilder line = new StringBuilder();
    for (RecordComponent component : result.getClass().getRecordComponents()) {
      Object value = component.getAccessor().invoke(result);
      if (value instanceof ResultCode code) {
        value = code.getValue();
      } else if (value instanceof AccountStatus status) {
        value = status.ordinal();
      } else if (value instanceof Instant time) {
        value = time.getEpochSecond();
      }
      line.append(value).append(' ');
    }
    System.out.println(line);
  }
}
