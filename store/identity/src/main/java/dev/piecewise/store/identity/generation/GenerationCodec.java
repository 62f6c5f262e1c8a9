package dev.piecewise.store.identity.generation;

import dev.piecewise.store.identity.generation.GenerationState.Stores;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of a {@link GenerationState}, in a hello and in a data folder. Reading throws {@link
 * java.nio.BufferUnderflowException} or {@link IllegalArgumentException} if they are malformed.
 */
final class GenerationCodec {
  static final int MOST_BYTES =
      3 + Long.BYTES * (2 + Generation.MOST_ANCESTORS + GenerationState.MOST_PENDING);

  private GenerationCodec() {}

  static void write(GenerationState state, ByteBuffer out) {
    out.putLong(state.current().id());
    writeIds(state.current().ancestors(), out);
    out.put((byte) state.stores().ordinal());
    writeIds(state.pending(), out);
    out.putLong(state.successor());
  }

  private static void writeIds(List<Long> ids, ByteBuffer out) {
    out.put((byte) ids.size());
    ids.forEach(out::putLong);
  }

  static GenerationState read(ByteBuffer in) {
    return new GenerationState(
        new Generation(idIn(in), idsIn(in, Generation.MOST_ANCESTORS)),
        Stores.values()[countIn(in, Stores.values().length - 1)],
        idsIn(in, GenerationState.MOST_PENDING),
        idIn(in));
  }

  private static List<Long> idsIn(ByteBuffer in, int most) {
    var ids = new ArrayList<Long>();
    for (int left = countIn(in, most); left > 0; left--) {
      ids.add(idIn(in));
    }
    return ids;
  }

  private static long idIn(ByteBuffer in) {
    return Generation.requireId(in.getLong());
  }

  static int countIn(ByteBuffer in, int most) {
    int count = Byte.toUnsignedInt(in.get());
    if (count > most) {
      throw new IllegalArgumentException(count + " is above " + most);
    }
    return count;
  }
}
