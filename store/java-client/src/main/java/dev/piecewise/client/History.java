package dev.piecewise.client;

import dev.piecewise.client.NodeConnection.Keyword;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The entries of one stream, a page at a time. No entry ever appears before one that was read, so a
 * reader that goes on {@link #after} its last one misses none. Each read has every entry whose
 * commit was answered before it began.
 */
public final class History {
  /**
   * One line.
   *
   * @param id its time and its number, as {@code 1799536432176-41}
   * @param transactionId that of the transaction which made it
   * @param balance empty if that named no key
   */
  public record Entry(String id, String transactionId, String text, OptionalLong balance) {
    /** When its shard applied the commit. It is never before that of an earlier entry. */
    public Instant time() {
      return Instant.ofEpochMilli(Long.parseLong(id.substring(0, id.indexOf('-'))));
    }

    /** The stream's first entry has 0, and each has one more than the last. */
    public long number() {
      return Long.parseLong(id.substring(id.indexOf('-') + 1));
    }
  }

  private final String stream;
  private final Function<Request, List<String>> reader;

  History(String stream, Function<Request, List<String>> reader) {
    this.stream = stream;
    this.reader = reader;
  }

  /** The first entries, oldest first. */
  public List<Entry> oldest(int limit) {
    return read(Keyword.XRANGE, "-", "+", limit);
  }

  /** The entries that follow one, oldest first. */
  public List<Entry> after(String id, int limit) {
    return read(Keyword.XRANGE, "(" + id, "+", limit);
  }

  /** The entries from a time on, oldest first. */
  public List<Entry> since(Instant time, int limit) {
    return read(Keyword.XRANGE, Long.toString(Math.max(0, time.toEpochMilli())), "+", limit);
  }

  /** The last entries, newest first. */
  public List<Entry> newest(int limit) {
    return read(Keyword.XREVRANGE, "+", "-", limit);
  }

  /** The entries before one, newest first. */
  public List<Entry> before(String id, int limit) {
    return read(Keyword.XREVRANGE, "(" + id, "-", limit);
  }

  /** The last entry up to a time, which has the balance at that time. */
  public Optional<Entry> asOf(Instant time) {
    return time.isBefore(Instant.EPOCH)
        ? Optional.empty()
        : read(Keyword.XREVRANGE, Long.toString(time.toEpochMilli()), "-", 1).stream().findFirst();
  }

  private List<Entry> read(Keyword command, String from, String to, int limit) {
    if (limit < 1) {
      throw new IllegalArgumentException("give a positive limit");
    }
    List<String> arguments = List.of(stream, from, to, "COUNT", Integer.toString(limit));
    return entriesIn(reader.apply(new Request(command, arguments, List.of(stream))));
  }

  /**
   * Takes each entry's id, and then the names and values of its fields. No id is a field's name.
   */
  private static List<Entry> entriesIn(List<String> words) {
    var entries = new ArrayList<Entry>();
    for (int at = 0; at < words.size(); ) {
      boolean hasBalance = at + 5 < words.size() && words.get(at + 5).equals("balance");
      OptionalLong balance =
          hasBalance ? OptionalLong.of(Long.parseLong(words.get(at + 6))) : OptionalLong.empty();
      entries.add(new Entry(words.get(at), words.get(at + 2), words.get(at + 4), balance));
      at += hasBalance ? 7 : 5;
    }
    return List.copyOf(entries);
  }
}
