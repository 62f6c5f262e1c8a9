package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The rows of a backup's data files. Backups outlive releases, so this does not use the codec.
 *
 * <pre>
 * key row:  string key, string value
 *           or for a stream: string key, int32 -1, int64 first, int64 next, int64 last time
 *           or with an expiry: string key, int32 -4, string value, int64 time,
 *           bool present, [string target, bool present, [string stream, string id, string text]]
 * entry:    string key, int32 -2, int64 time, int64 number, string id, string text, bool present, [int64 balance]
 *           or if its cluster has it otherwise: the same with -5, and then that int64 number, [int64 balance]
 * id row:   string id, string fingerprint, int64 deadline, int32 outcome
 *           and if that is -3, which stands for a commit: int32 count, count * (bool present, [string])
 * string:   int32 length, bytes          (all big-endian)
 * </pre>
 */
final class RowFormat {
  private static final int WITH_RECEIPT = -3;
  private static final int STREAM = -1;
  private static final int ENTRY = -2;
  private static final int EXPIRING = -4;
  private static final int OVERTAKEN_ENTRY = -5;

  private RowFormat() {}

  static void write(DataOutput out, Bytes name, Backup.Content content) throws IOException {
    writeString(out, name);
    switch (content) {
      case Backup.Value(Bytes value, var expiry) when expiry.isEmpty() -> writeString(out, value);
      case Backup.Value(Bytes value, var expiry) -> {
        out.writeInt(EXPIRING);
        writeString(out, value);
        writeExpiry(out, expiry.get());
      }
      case Backup.Head(StreamHead head) -> {
        out.writeInt(STREAM);
        out.writeLong(head.first());
        out.writeLong(head.next());
        out.writeLong(head.lastMillis());
      }
      case Backup.Entry(StreamEntry entry, var live) -> writeEntry(out, entry, live);
      case Backup.Outcome(RecordedOutcome outcome) -> {
        writeString(out, outcome.fingerprint());
        out.writeLong(outcome.untilMillis());
        if (outcome.receipt().isEmpty()) {
          out.writeInt(outcome.declinedAt());
        } else {
          out.writeInt(WITH_RECEIPT);
          writeReceipt(out, outcome.receipt());
        }
      }
    }
  }

  static void read(DataInput in, Backup.Section section, BiConsumer<Bytes, Backup.Content> rows)
      throws IOException {
    rows.accept(
        readString(in),
        switch (section) {
          case KEYS -> readKey(in);
          case IDS -> new Backup.Outcome(readOutcome(in));
        });
  }

  private static Backup.Content readKey(DataInput in) throws IOException {
    int length = in.readInt();
    return switch (length) {
      case STREAM ->
          new Backup.Head(new StreamHead(0, in.readLong(), in.readLong(), in.readLong()));
      case ENTRY -> new Backup.Entry(readEntry(in));
      case OVERTAKEN_ENTRY -> {
        StreamEntry entry = readEntry(in);
        var id = new EntryId(entry.id().millis(), in.readLong());
        var live = new StreamEntry.Stamp(id, readBalance(in, entry.balance().isPresent()));
        yield new Backup.Entry(entry, live);
      }
      case EXPIRING -> new Backup.Value(readString(in), Optional.of(readExpiry(in)));
      default -> new Backup.Value(readBytes(in, length));
    };
  }

  private static void writeExpiry(DataOutput out, Expiry expiry) throws IOException {
    out.writeLong(expiry.atMillis());
    out.writeBoolean(expiry.returnTo().isPresent());
    if (expiry.returnTo().isPresent()) {
      writeString(out, expiry.returnTo().get());
      out.writeBoolean(expiry.entry().isPresent());
    }
    if (expiry.entry().orElse(null) instanceof Op.AddEntry(Bytes stream, _, Bytes id, Bytes text)) {
      writeString(out, stream);
      writeString(out, id);
      writeString(out, text);
    }
  }

  private static Expiry readExpiry(DataInput in) throws IOException {
    long atMillis = in.readLong();
    if (atMillis < Expiry.AT_ONCE || atMillis == Expiry.NEVER) {
      throw new StreamCorruptedException("an expiry at " + atMillis);
    } else if (!in.readBoolean()) {
      return Expiry.at(atMillis);
    }
    Bytes target = readString(in);
    return new Expiry(
        atMillis,
        Optional.of(target),
        in.readBoolean()
            ? Optional.of(new Op.AddEntry(readString(in), target, readString(in), readString(in)))
            : Optional.empty());
  }

  private static void writeEntry(DataOutput out, StreamEntry entry, StreamEntry.Stamp live)
      throws IOException {
    boolean isOvertaken = !live.equals(entry.stamp());
    out.writeInt(isOvertaken ? OVERTAKEN_ENTRY : ENTRY);
    out.writeLong(entry.id().millis());
    out.writeLong(entry.number());
    writeString(out, entry.txn());
    writeString(out, entry.text());
    out.writeBoolean(entry.balance().isPresent());
    writeBalance(out, entry.balance());
    if (isOvertaken) {
      out.writeLong(live.id().number());
      writeBalance(out, live.balance());
    }
  }

  private static StreamEntry readEntry(DataInput in) throws IOException {
    return new StreamEntry(
        new EntryId(in.readLong(), in.readLong()),
        readString(in),
        readString(in),
        readBalance(in, in.readBoolean()));
  }

  private static void writeBalance(DataOutput out, Optional<Long> balance) throws IOException {
    if (balance.isPresent()) {
      out.writeLong(balance.get());
    }
  }

  private static Optional<Long> readBalance(DataInput in, boolean isPresent) throws IOException {
    return isPresent ? Optional.of(in.readLong()) : Optional.empty();
  }

  private static void writeReceipt(DataOutput out, List<OpResult> receipt) throws IOException {
    out.writeInt(receipt.size());
    for (OpResult result : receipt) {
      Optional<Bytes> value = ((OpResult.Value) result).value();
      out.writeBoolean(value.isPresent());
      if (value.isPresent()) {
        writeString(out, value.get());
      }
    }
  }

  private static RecordedOutcome readOutcome(DataInput in) throws IOException {
    var outcome = new RecordedOutcome(readString(in), in.readLong(), in.readInt());
    if (outcome.declinedAt() != WITH_RECEIPT) {
      return outcome;
    }
    int count = in.readInt();
    if (count < 1 || count > Receipts.MAX_BYTES) {
      throw new StreamCorruptedException("a receipt of " + count + " values");
    }
    var receipt = new ArrayList<OpResult>(count);
    while (receipt.size() < count) {
      receipt.add(
          new OpResult.Value(in.readBoolean() ? Optional.of(readString(in)) : Optional.empty()));
    }
    return new RecordedOutcome(
        outcome.fingerprint(), outcome.untilMillis(), RecordedOutcome.COMMITTED, receipt);
  }

  private static void writeString(DataOutput out, Bytes bytes) throws IOException {
    out.writeInt(bytes.length());
    out.write(bytes.unwrap());
  }

  private static Bytes readString(DataInput in) throws IOException {
    return readBytes(in, in.readInt());
  }

  private static Bytes readBytes(DataInput in, int length) throws IOException {
    if (length < 0 || length > OpEvaluator.MAX_VALUE_BYTES) {
      throw new StreamCorruptedException("a string of " + length + " bytes");
    }
    var bytes = new byte[length];
    in.readFully(bytes);
    return Bytes.wrap(bytes);
  }
}
