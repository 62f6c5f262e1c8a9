package dev.piecewise.store.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.feed.FeedCursor;
import dev.piecewise.store.backup.feed.FeedEntry;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints the feed's transactions, with the operations that write, in the words of their commands.
 */
final class FeedWriter implements AutoCloseable {
  private record Write(String name, List<Bytes> arguments) {}

  private interface Output {
    void run() throws IOException;
  }

  private final String cluster;
  private final JsonGenerator out;

  FeedWriter(String cluster) {
    this.cluster = cluster;
    try {
      out = JsonLines.open();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void write(FeedEntry entry) {
    unchecked(() -> print(entry));
  }

  String textOf(FeedCursor cursor) {
    return cursor.text(cluster);
  }

  void flush() {
    unchecked(out::flush);
  }

  @Override
  public void close() {
    unchecked(out::close);
  }

  private void print(FeedEntry entry) throws IOException {
    List<Write> writes =
        entry.ops().stream().filter(OpEvaluator::mayWrite).map(FeedWriter::wordsOf).toList();
    boolean text =
        entry.id().stream().allMatch(JsonLines::isUtf8)
            && writes.stream().allMatch(it -> it.arguments().stream().allMatch(JsonLines::isUtf8));
    out.writeStartObject();
    out.writeStringField("cursor", textOf(entry.cursor()));
    out.writeFieldName("id");
    if (entry.id().isPresent()) {
      print(entry.id().get(), text);
    } else {
      out.writeNull();
    }
    out.writeArrayFieldStart("ops");
    for (Write write : writes) {
      out.writeStartArray();
      out.writeString(write.name());
      for (Bytes argument : write.arguments()) {
        print(argument, text);
      }
      out.writeEndArray();
    }
    out.writeEndArray();
    if (!entry.stamps().isEmpty()) {
      print(entry.stamps());
    }
    if (!text) {
      out.writeStringField("encoding", "base64");
    }
    out.writeEndObject();
    out.writeRaw('\n');
  }

  private void print(List<StreamEntry.Stamp> stamps) throws IOException {
    out.writeArrayFieldStart("entries");
    for (StreamEntry.Stamp stamp : stamps) {
      out.writeStartObject();
      out.writeStringField("id", stamp.id().toString());
      if (stamp.balance().isPresent()) {
        out.writeStringField("balance", stamp.balance().get().toString());
      }
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private void print(Bytes bytes, boolean text) throws IOException {
    if (text) {
      out.writeUTF8String(bytes.unwrap(), 0, bytes.length());
    } else {
      out.writeBinary(bytes.unwrap());
    }
  }

  private static Write wordsOf(Op op) {
    Bytes key = op.key();
    return switch (op) {
      case Op.Set set -> new Write("SET", List.of(key, set.value()));
      case Op.SetIfAbsent set -> new Write("SETNX", List.of(key, set.value()));
      case Op.SetIfPresent set -> new Write("SETXX", List.of(key, set.value()));
      case Op.SetRange set ->
          new Write("SETRANGE", List.of(key, Decimal.format(set.offset()), set.value()));
      case Op.AddEntry entry -> new Write("XADD", List.of(key, entry.balanceKey(), entry.text()));
      case Op.ExpireAt expire ->
          new Write("EXPIREAT", List.of(key, Decimal.format(expire.atMillis())));
      case Op.ReturnAt hold -> wordsOf(hold);
      case Op.Expire expire -> wordsOf(expire);
      case Op.SetWith set -> wordsOf(set);
      case Op.DeleteIfEquals delete -> new Write("DELIFEQ", List.of(key, delete.value()));
      case Op.Persist _ -> new Write("PERSIST", List.of(key));
      case Op.TrimEntries trim ->
          new Write("XTRIM", List.of(key, Bytes.of("MINID"), Bytes.of(trim.below().toString())));
      case Op.Delete _, Op.Erase _ -> new Write("DEL", List.of(key));
      case Op.Append append -> new Write("APPEND", List.of(key, append.tail()));
      case Op.Increment increment -> wordsOf(new Op.Add(key, increment.delta()));
      case Op.IncrementFloat increment -> new Write("INCRBYFLOAT", List.of(key, increment.delta()));
      case Op.Add add when add.floor() == Long.MIN_VALUE ->
          new Write("ADD", List.of(key, Decimal.format(add.delta())));
      case Op.Add add ->
          new Write(
              "ADDMIN", List.of(key, Decimal.format(add.delta()), Decimal.format(add.floor())));
      case Op.Get _,
          Op.GetOrNull _,
          Op.TypeOf _,
          Op.IfNumber _,
          Op.IfStream _,
          Op.IfEntriesBelow _,
          Op.TimeLeft _,
          Op.IfNoHold _,
          Op.CountEntries _,
          Op.ReadEntries _,
          Op.GetRange _,
          Op.Exists _,
          Op.Length _,
          Op.Version _,
          Op.IfEquals _,
          Op.IfAbsent _,
          Op.IfPresent _,
          Op.IfVersion _ ->
          throw new IllegalArgumentException(op + " writes nothing");
    };
  }

  private static Write wordsOf(Op.ReturnAt hold) {
    Expiry expiry = hold.expiry();
    var words =
        new ArrayList<>(
            List.of(
                hold.key(), Decimal.format(expiry.atMillis()), expiry.returnTo().orElseThrow()));
    expiry.entry().ifPresent(it -> words.addAll(List.of(Bytes.of("ENTRY"), it.key(), it.text())));
    return new Write("RETURNAT", words);
  }

  private static Write wordsOf(Op.Expire expire) {
    List<String> options =
        switch (expire.when()) {
          case ALWAYS -> List.of();
          case IF_NONE -> List.of("NX");
          case IF_ANY -> List.of("XX");
          case IF_LATER -> List.of("GT");
          case IF_SOONER -> List.of("LT");
          case IF_ANY_AND_SOONER -> List.of("XX", "LT");
        };
    var words = new ArrayList<>(List.of(expire.key(), Decimal.format(expire.atMillis())));
    options.forEach(option -> words.add(Bytes.of(option)));
    return new Write("PEXPIREAT", words);
  }

  /** It has a name of its own, so that no reader takes it for a SET without a condition. */
  private static Write wordsOf(Op.SetWith set) {
    var words = new ArrayList<>(List.of(set.key(), set.value()));
    words.addAll(
        switch (set.when()) {
          case ALWAYS -> List.of();
          case IF_ABSENT -> List.of(Bytes.of("NX"));
          case IF_PRESENT -> List.of(Bytes.of("XX"));
          case IF_EQUAL -> List.of(Bytes.of("IFEQ"), set.expected());
        });
    if (set.atMillis() == Op.SetWith.SAME_EXPIRY) {
      words.add(Bytes.of("KEEPTTL"));
    } else if (set.atMillis() != Expiry.NEVER) {
      words.addAll(List.of(Bytes.of("PXAT"), Decimal.format(set.atMillis())));
    }
    return new Write("SETWITH", words);
  }

  private static void unchecked(Output output) {
    try {
      output.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
