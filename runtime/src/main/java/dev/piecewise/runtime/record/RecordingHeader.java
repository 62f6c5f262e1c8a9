package dev.piecewise.runtime.record;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;

/** The counters of one life, in a mapped file: a killed process leaves them as they were. */
final class RecordingHeader {
  enum Field {
    NODE,
    LIFE,
    /** The life before this one in the same recording, if there was one. */
    PREVIOUS_LIFE,
    /** Differs after each boot of the operating system, which may have lost unsynced pages. */
    BOOT,
    /** 1 if all was synced at the end. */
    CLOSED,
    CLOCK,
    /** The bytes of records put in the ring. */
    WRITTEN,
    /** Those of them that are in the file of records too. */
    DRAINED,
    /** The ordinal of a {@link Ending}. */
    ENDING,
    /** The {@link #FORMAT_VERSION} of this head, the records and the starting rows. */
    FORMAT
  }

  /** Why the records stop. */
  enum Ending {
    WITH_THE_LIFE(""),
    RING_FULL("it could not write its recording fast enough"),
    LIMIT("its recording reached its limit in bytes"),
    CANNOT_WRITE("it could not write to its recording's folder"),
    CANNOT_ENCODE("it could not encode a message"),
    REBOOTED("its machine went down, and may have lost the last records");

    final String reason;

    Ending(String reason) {
      this.reason = reason;
    }
  }

  static final int FORMAT_VERSION = 3;
  static final int MOST_NODES = 4096;
  private static final int HEARD = 32;
  static final int BYTES = (HEARD + MOST_NODES) * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final MappedByteBuffer words;

  RecordingHeader(FileChannel file, FileChannel.MapMode mode) throws IOException {
    if (file.size() != BYTES) {
      throw new IOException("its head is damaged");
    }
    words = file.map(mode, 0, BYTES);
  }

  long get(Field field) {
    return word(field.ordinal());
  }

  void set(Field field, long value) {
    WORDS.setRelease(words, field.ordinal() * Long.BYTES, value);
  }

  Ending ending() {
    return Ending.values()[Math.clamp(get(Field.ENDING), 0, Ending.values().length - 1)];
  }

  /** The highest stamp that has come from a node. */
  long heardFrom(int node) {
    return word(HEARD + node);
  }

  void heardFrom(int node, long stamp) {
    WORDS.setRelease(words, (HEARD + node) * Long.BYTES, stamp);
  }

  void sync() {
    words.force();
  }

  private long word(int index) {
    return (long) WORDS.getAcquire(words, index * Long.BYTES);
  }
}
