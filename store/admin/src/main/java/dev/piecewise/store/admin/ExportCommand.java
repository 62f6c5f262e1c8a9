package dev.piecewise.store.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.backup.BackupKeys;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.frontend.command.Glob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    sortOptions = false,
    description = {
      "Prints a backup's keys as JSON lines, with \"key\" and \"value\", in no useful order.",
      "A key with an expiry also has \"expires\", in Unix milliseconds, and a hold \"returns_to\".",
      "A stream has a line for each entry, with \"stream\", \"id\", \"txn\", \"text\" and"
          + " \"balance\", and with \"live_balance\" if the cluster's differs.",
      "What is not UTF-8 is in Base64, beside \"key_encoding\" or \"value_encoding\"."
    })
public final class ExportCommand implements Callable<Integer> {
  @Mixin private BackupOption from;

  @Option(
      names = "--match",
      paramLabel = "PATTERN",
      defaultValue = "*",
      description = "Only the keys that match, as in SCAN.")
  private String match;

  @Override
  public Integer call() {
    var glob = new Glob(KeyArgument.asGiven(match));
    var keys = new BackupKeys(from.verified());
    try (JsonGenerator out = JsonLines.open()) {
      for (int part = 0; part < keys.parts(); part++) {
        keys.read(
            part,
            (key, value) -> {
              if (glob.matches(key)) {
                print(key, new Backup.Value(value), out);
              }
            });
        keys.readOthers(
            part,
            (key, content) -> {
              if (content instanceof Backup.Entry entry && glob.matches(key)) {
                print(key, entry, out);
              } else if (content instanceof Backup.Value value && glob.matches(key)) {
                print(key, value, out);
              }
            });
      }
    } catch (UncheckedIOException failure) {
      throw incomplete(failure.getCause());
    } catch (IOException failure) {
      throw incomplete(failure);
    }
    return Exit.HELD;
  }

  private static Exit incomplete(IOException failure) {
    return new Exit(
        Exit.FAILED, "the export is incomplete: " + DurableFiles.explain(failure) + ".");
  }

  private static void print(Bytes key, Backup.Value value, JsonGenerator out) {
    try {
      out.writeStartObject();
      printField("key", key, out);
      printField("value", value.bytes(), out);
      if (value.expiry().orElse(null) instanceof Expiry(long atMillis, var returnTo, _)) {
        out.writeNumberField("expires", atMillis);
        if (returnTo.isPresent()) {
          printField("returns_to", returnTo.get(), out);
        }
      }
      out.writeEndObject();
      out.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The id is that in the backup's own cluster, since the feed goes on from there. */
  static void print(Bytes stream, Backup.Entry row, JsonGenerator out) {
    StreamEntry entry = row.entry();
    try {
      out.writeStartObject();
      printField("stream", stream, out);
      out.writeStringField("id", row.live().id().toString());
      printField("txn", entry.txn(), out);
      printField("text", entry.text(), out);
      if (entry.balance().isPresent()) {
        out.writeStringField("balance", entry.balance().get().toString());
      }
      if (!row.live().balance().equals(entry.balance())) {
        out.writeStringField("live_balance", row.live().balance().orElseThrow().toString());
      }
      out.writeEndObject();
      out.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void printField(String name, Bytes bytes, JsonGenerator out) throws IOException {
    if (JsonLines.isUtf8(bytes)) {
      out.writeStringField(name, bytes.utf8());
    } else {
      out.writeBinaryField(name, bytes.unwrap());
      out.writeStringField(name + "_encoding", "base64");
    }
  }
}
