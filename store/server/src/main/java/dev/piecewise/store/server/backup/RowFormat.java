package dev.piecewise.store.server.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.util.function.BiConsumer;

/**
 * The rows of a backup's data files. Backups outlive releases, so this does not use the codec.
 *
 * <pre>
 * key row:  string key, string value
 * id row:   string id, string fingerprint, int64 deadline, int32 outcome
 * string:   int32 length, bytes          (all big-endian)
 * </pre>
 */
final class RowFormat {
  private RowFormat() {}

  static void write(DataOutput out, Bytes name, Backup.Content content) throws IOException {
    writeString(out, name);
    switch (content) {
      case Backup.Value(Bytes value) -> writeString(out, value);
      case Backup.Outcome(RecordedOutcome outcome) -> {
        writeString(out, outcome.fingerprint());
        out.writeLong(outcome.untilMillis());
        out.writeInt(outcome.declinedAt());
      }
    }
  }

  static void read(DataInput in, Backup.Section section, BiConsumer<Bytes, Backup.Content> rows)
      throws IOException {
    rows.accept(
        readString(in),
        switch (section) {
          case KEYS -> new Backup.Value(readString(in));
          case IDS ->
              new Backup.Outcome(new RecordedOutcome(readString(in), in.readLong(), in.readInt()));
        });
  }

  private static void writeString(DataOutput out, Bytes bytes) throws IOException {
    out.writeInt(bytes.length());
    out.write(bytes.unwrap());
  }

  private static Bytes readString(DataInput in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > OpEvaluator.MAX_VALUE_BYTES) {
      throw new StreamCorruptedException("a string of " + length + " bytes");
    }
    var bytes = new byte[length];
    in.readFully(bytes);
    return Bytes.wrap(bytes);
  }
}
