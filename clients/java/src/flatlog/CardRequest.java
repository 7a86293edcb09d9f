package flatlog;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * A card command or query. docs/guide/ledger.md has the rules, and the fields of each operation; the others stay 0. It
 * is
 * mutable and not thread-safe. One instance can encode any number of requests without allocating.
 */
public final class CardRequest {
  /** The size of an encoded request. User data may follow it, up to 512 bytes in all. */
  public static final int REQUEST_BYTES = 64;

  // The flags.
  public static final int FORCE = 1;
  public static final int PARTIAL = 2;
  public static final int FINAL = 4;
  public static final int REVERSE = 8;
  public static final int BATCH = 16;

  // The layout of flatlog_card_request.
  private static final int STRUCT_BYTES = 88;
  private static final int ID_OFFSET = 0;
  private static final int HOLD_ID_OFFSET = 16;
  private static final int ACCOUNT_OFFSET = 32;
  private static final int COUNTERPARTY_OFFSET = 40;
  private static final int AMOUNT_OFFSET = 48;
  private static final int CREDIT_LIMIT_OFFSET = 56;
  private static final int ORIGIN_TIME_OFFSET = 64;
  private static final int TIMEOUT_OFFSET = 68;
  private static final int VERSION_OFFSET = 72;
  private static final int CURRENCY_OFFSET = 76;
  private static final int OPERATION_OFFSET = 78;
  private static final int FLAGS_OFFSET = 79;
  private static final int STATUS_OFFSET = 80;

  private final ByteBuffer fields = Native.wrapBytes(new byte[STRUCT_BYTES]);

  public CardRequest(CardOperation operation) {
    reset(operation);
  }

  /** Decodes the payload of an {@link Event.Command}. Empty for a command of version 2 and for a malformed one. */
  public static Optional<CardRequest> decode(byte[] payload) {
    CardRequest request = new CardRequest(CardOperation.UNRECOGNIZED);
    Native.decodeCardRequest(payload, request.fields.array());
    return request.getOperation() == CardOperation.UNRECOGNIZED ? Optional.empty() : Optional.of(request);
  }

  /** Sets the operation, and every other field to 0. */
  public CardRequest reset(CardOperation operation) {
    Arrays.fill(fields.array(), (byte) 0);
    fields.put(OPERATION_OFFSET, (byte) operation.value);
    return this;
  }

  public CardOperation getOperation() {
    return CardOperation.decode(fields.get(OPERATION_OFFSET));
  }

  public CardRequest setFlags(int flags) {
    fields.put(FLAGS_OFFSET, (byte) requireBits("flags", flags, Byte.SIZE));
    return this;
  }

  public int getFlags() {
    return Byte.toUnsignedInt(fields.get(FLAGS_OFFSET));
  }

  /** With the origin time, it identifies a message. */
  public CardRequest setId(LedgerId id) {
    fields.putLong(ID_OFFSET, id.low()).putLong(ID_OFFSET + Long.BYTES, id.high());
    return this;
  }

  public LedgerId getId() {
    return new LedgerId(fields.getLong(ID_OFFSET), fields.getLong(ID_OFFSET + Long.BYTES));
  }

  /** Sets the id to {@link LedgerId#derive} of a part of {@code key}. */
  public CardRequest deriveId(byte[] key, int offset, int length) {
    return deriveField(ID_OFFSET, key, offset, length);
  }

  public CardRequest setHoldId(LedgerId holdId) {
    fields.putLong(HOLD_ID_OFFSET, holdId.low()).putLong(HOLD_ID_OFFSET + Long.BYTES, holdId.high());
    return this;
  }

  public LedgerId getHoldId() {
    return new LedgerId(fields.getLong(HOLD_ID_OFFSET), fields.getLong(HOLD_ID_OFFSET + Long.BYTES));
  }

  /** Sets the hold id to {@link LedgerId#derive} of a part of {@code key}. */
  public CardRequest deriveHoldId(byte[] key, int offset, int length) {
    return deriveField(HOLD_ID_OFFSET, key, offset, length);
  }

  /** Since the Unix epoch. Every repeat and reversal has the original's. */
  public CardRequest setOriginTimeSeconds(long originTimeSeconds) {
    fields.putInt(ORIGIN_TIME_OFFSET, (int) requireBits("originTimeSeconds", originTimeSeconds, Integer.SIZE));
    return this;
  }

  public long getOriginTimeSeconds() {
    return Integer.toUnsignedLong(fields.getInt(ORIGIN_TIME_OFFSET));
  }

  public CardRequest setAccountId(long accountId) {
    fields.putLong(ACCOUNT_OFFSET, accountId);
    return this;
  }

  public long getAccountId() {
    return fields.getLong(ACCOUNT_OFFSET);
  }

  public CardRequest setCounterpartyId(long counterpartyId) {
    fields.putLong(COUNTERPARTY_OFFSET, counterpartyId);
    return this;
  }

  public long getCounterpartyId() {
    return fields.getLong(COUNTERPARTY_OFFSET);
  }

  /** In minor units. */
  public CardRequest setAmount(long amount) {
    fields.putLong(AMOUNT_OFFSET, amount);
    return this;
  }

  public long getAmount() {
    return fields.getLong(AMOUNT_OFFSET);
  }

  /** An ISO 4217 number. */
  public CardRequest setCurrency(int currency) {
    fields.putShort(CURRENCY_OFFSET, (short) requireBits("currency", currency, Short.SIZE));
    return this;
  }

  public int getCurrency() {
    return Short.toUnsignedInt(fields.getShort(CURRENCY_OFFSET));
  }

  /** For a new hold, 0 selects the cluster's default. */
  public CardRequest setTimeoutSeconds(long timeoutSeconds) {
    fields.putInt(TIMEOUT_OFFSET, (int) requireBits("timeoutSeconds", timeoutSeconds, Integer.SIZE));
    return this;
  }

  public long getTimeoutSeconds() {
    return Integer.toUnsignedLong(fields.getInt(TIMEOUT_OFFSET));
  }

  public CardRequest setVersion(long version) {
    fields.putInt(VERSION_OFFSET, (int) requireBits("version", version, Integer.SIZE));
    return this;
  }

  public long getVersion() {
    return Integer.toUnsignedLong(fields.getInt(VERSION_OFFSET));
  }

  public CardRequest setCreditLimit(long creditLimit) {
    fields.putLong(CREDIT_LIMIT_OFFSET, creditLimit);
    return this;
  }

  public long getCreditLimit() {
    return fields.getLong(CREDIT_LIMIT_OFFSET);
  }

  public CardRequest setStatus(AccountStatus status) {
    fields.put(STATUS_OFFSET, (byte) status.value);
    return this;
  }

  public AccountStatus getStatus() {
    return AccountStatus.decode(fields.get(STATUS_OFFSET));
  }

  /**
   * Writes the wire form to the start of {@code output}.
   *
   * @throws IllegalArgumentException if the ledger would decline the request as malformed
   */
  public void encodeTo(byte[] output) {
    String error = Native.encodeCardRequest(fields.array(), output);
    if (error != null) {
      throw new IllegalArgumentException(error + ": " + this);
    }
  }

  /** Returns the wire form. {@code userData}, at most 448 bytes, is logged and otherwise ignored. */
  public byte[] encode(byte... userData) {
    byte[] bytes = LedgerEncoder.createRequest(REQUEST_BYTES, userData);
    encodeTo(bytes);
    return bytes;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CardRequest request && fields.equals(request.fields);
  }

  @Override
  public int hashCode() {
    return fields.hashCode();
  }

  @Override
  public String toString() {
    return "CardRequest[operation=" + getOperation() + ", flags=" + getFlags() + ", id=" + getId()
        + ", originTimeSeconds=" + getOriginTimeSeconds() + ", accountId=" + Long.toUnsignedString(getAccountId())
        + ", counterpartyId=" + Long.toUnsignedString(getCounterpartyId()) + ", holdId=" + getHoldId()
        + ", amount=" + getAmount() + ", currency=" + getCurrency() + ", timeoutSeconds=" + getTimeoutSeconds()
        + ", version=" + getVersion() + ", creditLimit=" + getCreditLimit() + ", status=" + getStatus() + "]";
  }

  private CardRequest deriveField(int fieldOffset, byte[] key, int offset, int length) {
    Native.deriveId(key, Objects.checkFromIndexSize(offset, length, key.length), length, fields.array(), fieldOffset);
    return this;
  }

  private static long requireBits(String name, long value, int bitCount) {
    if (value >>> bitCount != 0) {
      throw new IllegalArgumentException(name + "=" + value + " must be from 0 to " + ((1L << bitCount) - 1));
    }
    return value;
  }
}
