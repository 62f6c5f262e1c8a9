package dev.piecewise.audit.history;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.store.client.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The exchanges of one round, as gzipped lines of JSON, so that {@code zgrep} can follow a key:
 *
 * <pre>
 * [connection, node, sent, ["GET", "x"], answered, "$a,b,"]
 * </pre>
 *
 * Times are nanoseconds. Texts keep their RESP mark. With no reply, the last two are missing.
 */
public final class HistoryFile implements Closeable {
  static final String ENDING = ".jsonl.gz";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int BUFFER_BYTES = 16 << 10;

  private final JsonGenerator out;

  HistoryFile(Path path) throws IOException {
    var zipped =
        new GZIPOutputStream(Files.newOutputStream(path), BUFFER_BYTES) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        };
    out = JSON.createGenerator(zipped).setRootValueSeparator(null);
  }

  /** The rounds that are saved in a folder. */
  public static List<Path> allIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(ENDING)).sorted().toList();
    }
  }

  synchronized void add(Exchange exchange) {
    try {
      out.writeStartArray();
      out.writeNumber(exchange.connection());
      out.writeNumber(exchange.node());
      out.writeNumber(exchange.sentNanos());
      out.writeArray(exchange.command().toArray(String[]::new), 0, exchange.command().size());
      if (exchange.reply() != null) {
        out.writeNumber(exchange.answeredNanos());
        write(exchange.reply());
      }
      out.writeEndArray();
      out.writeRaw('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void write(Reply reply) throws IOException {
    switch (reply) {
      case Reply.Status(String text) -> out.writeString("+" + text);
      case Reply.Failure(String text) -> out.writeString("-" + text);
      case Reply.Bulk(String text) -> out.writeString("$" + text);
      case Reply.Numeral(long value) -> out.writeNumber(value);
      case Reply.Nil _ -> out.writeNull();
      case Reply.Sequence(var items) -> {
        out.writeStartArray();
        for (Reply item : items) {
          write(item);
        }
        out.writeEndArray();
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }

  /** Throws if the file is cut short: a history with requests missing would accuse the innocent. */
  public static List<Exchange> read(Path path) throws IOException {
    var history = new ArrayList<Exchange>();
    var texts = new Texts();
    try (var in = new GZIPInputStream(Files.newInputStream(path), BUFFER_BYTES);
        MappingIterator<JsonNode> lines = JSON.readValues(JSON.createParser(in), JsonNode.class)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        boolean answered = line.size() == 6;
        if (!(answered || line.size() == 4) || line.path(3).isEmpty()) {
          throw new IOException("line " + (history.size() + 1) + " is no exchange");
        }
        history.add(
            new Exchange(
                line.get(0).asInt(),
                line.get(1).asInt(),
                line.get(2).asLong(),
                answered ? line.get(4).asLong() : Exchange.NEVER,
                line.get(3).valueStream().map(word -> texts.shared(word.asText())).toList(),
                answered ? texts.reply(line.get(5)) : null));
      }
    } catch (IllegalArgumentException nonsense) {
      throw new IOException(
          "in line " + (history.size() + 1) + ", " + nonsense.getMessage(), nonsense);
    }
    return history;
  }

  /** Most keys and values occur many times, and are kept once. */
  private static final class Texts {
    private final Map<String, String> words = new HashMap<>();
    private final Map<String, Reply> replies = new HashMap<>();

    String shared(String word) {
      return words.computeIfAbsent(word, same -> same);
    }

    Reply reply(JsonNode value) {
      if (value.isArray()) {
        return new Reply.Sequence(value.valueStream().map(this::reply).toList());
      }
      if (value.isNumber()) {
        return new Reply.Numeral(value.asLong());
      }
      return value.isNull() ? new Reply.Nil() : replies.computeIfAbsent(value.asText(), Texts::of);
    }

    private static Reply of(String marked) {
      return switch (marked.isEmpty() ? ' ' : marked.charAt(0)) {
        case '+' -> new Reply.Status(marked.substring(1));
        case '-' -> new Reply.Failure(marked.substring(1));
        case '$' -> new Reply.Bulk(marked.substring(1));
        default -> throw new IllegalArgumentException("'" + marked + "' is no reply");
      };
    }
  }
}
