package flatlog;

import java.util.Arrays;
import java.util.function.ToIntFunction;

final class Enums {
  private Enums() {}

  /** Returns a table from each byte value to its constant, or to {@code fallback}. */
  static <E> E[] indexByValue(E[] constants, ToIntFunction<E> getValue, E fallback) {
    E[] table = Arrays.copyOf(constants, 256);
    Arrays.fill(table, fallback);
    for (E constant : constants) {
      table[getValue.applyAsInt(constant)] = constant;
    }
    return table;
  }
}
