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
  private static final int RESULT_OFFSET = 32;

  private final ByteBuffer buffer;
  private final int offset;

  Completion(ByteBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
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
    return buffer.getShort(offset + RESULT_SIZE_OFFSET);
  }

  /** Returns a copy of the state machine's result. */
  public byte[] getResult() {
    byte[] result = new byte[getResultLength()];
    buffer.get(offset + RESULT_OFFSET, result);
    return result;
  }

  public byte getResultByte(int resultOffset) {
    return buffer.get(offset + RESULT_OFFSET + Objects.checkIndex(resultOffset, getResultLength()));
  }

  /** Returns the little-endian integer at {@code resultOffset} of the result. */
  public long getResultLong(int resultOffset) {
    Objects.checkFromIndexSize(resultOffset, Long.BYTES, getResultLength());
    return buffer.getLong(offset + RESULT_OFFSET + resultOffset);
  }

  /** Returns a completion that stays valid after the next {@link EventLoop#poll}. */
  public Completion copy() {
    byte[] bytes = new byte[RESULT_OFFSET + getResultLength()];
    buffer.get(offset, bytes);
    return new Completion(Native.wrapBytes(bytes), 0);
  }

  @Override
  public String toString() {
    return "Completion[status=" + getStatus() + ", reason=" + getReason() + ", index=" + getIndex() + "]";
  }
}
