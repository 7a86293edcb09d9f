package flatlog;

import java.nio.ByteBuffer;
import java.util.Objects;

/** The final outcome of a command or query. Only {@link #getResult} and {@link #copy} allocate. */
public final class Completion {
  // The layout of flatlog_completion.
  static final int SIZE_BYTES = 96;
  private static final int INDEX_OFFSET = 8;
  private static final int STATUS_OFFSET = 16;
  private static final int REASON_OFFSET = 17;
  private static final int RESULT_SIZE_OFFSET = 18;
  private static final int LONG_RESULT_SIZE_OFFSET = 20;
  private static final int LONG_RESULT_ADDRESS_OFFSET = 24;
  private static final int RESULT_OFFSET = 32;

  private final ByteBuffer buffer;
  private final int offset;
  private ByteBuffer longResult; // A copy of a query result above 64 bytes, or null.

  Completion(ByteBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
  }

  int getLongResultLength() {
    return buffer.getInt(offset + LONG_RESULT_SIZE_OFFSET);
  }

  void clearLongResult() {
    longResult = null;
  }

  /** Call before the next batch is polled, while the client is open. */
  void loadLongResult() {
    byte[] bytes = new byte[getLongResultLength()];
    Native.copyMemory(buffer.getLong(offset + LONG_RESULT_ADDRESS_OFFSET), bytes);
    longResult = Native.wrapBytes(bytes);
  }

  private ByteBuffer getResultBuffer() {
    return longResult == null ? buffer : longResult;
  }

  private int getResultOffset() {
    return longResult == null ? offset + RESULT_OFFSET : 0;
  }

  public long getToken() {
    return buffer.getLong(offset);
  }

  /** Returns the index of the command's entry, or of the last entry that the query saw, if the status is OK. */
  public long getIndex() {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  public Status getStatus() {
    return Status.decode(buffer.get(offset + STATUS_OFFSET));
  }

  public Reason getReason() {
    return Reason.decode(buffer.get(offset + REASON_OFFSET));
  }

  public int getResultLength() {
    return longResult == null ? buffer.getShort(offset + RESULT_SIZE_OFFSET) : longResult.capacity();
  }

  /** Returns a copy of the state machine's result. */
  public byte[] getResult() {
    byte[] result = new byte[getResultLength()];
    getResultBuffer().get(getResultOffset(), result);
    return result;
  }

  public byte getResultByte(int resultOffset) {
    return getResultBuffer().get(getResultOffset() + Objects.checkIndex(resultOffset, getResultLength()));
  }

  /** Returns the little-endian integer at {@code resultOffset} of the result. */
  public long getResultLong(int resultOffset) {
    Objects.checkFromIndexSize(resultOffset, Long.BYTES, getResultLength());
    return getResultBuffer().getLong(getResultOffset() + resultOffset);
  }

  /** Returns a completion that stays valid after the next {@link EventLoop#poll}. */
  public Completion copy() {
    byte[] bytes = new byte[RESULT_OFFSET + buffer.getShort(offset + RESULT_SIZE_OFFSET)];
    buffer.get(offset, bytes);
    Completion copy = new Completion(Native.wrapBytes(bytes), 0);
    copy.longResult = longResult;
    return copy;
  }

  @Override
  public String toString() {
    return "Completion[status=" + getStatus() + ", reason=" + getReason() + ", index=" + getIndex() + "]";
  }
}
