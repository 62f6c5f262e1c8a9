package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The op XADD, and the commands that read and trim what it writes. */
final class StreamCommands {
  static final RespReply.Problem PLAIN_ADD =
      RespReply.error("XADD is an op of a TXN: TXN id XADD stream key text");

  private static final Pattern ID = Pattern.compile("(\\d{1,20})(?:-(\\d{1,20}))?");

  private StreamCommands() {}

  static Op add(Arguments in, Bytes id) {
    var entry = new Op.AddEntry(in.key(), in.key(), id, in.word());
    if (entry.hasBalance() && entry.balanceKey().equals(entry.key())) {
      throw InvalidCommand.failing("a stream cannot be its own key");
    } else if (entry.hasBalance() && Slots.of(entry.balanceKey()) != Slots.of(entry.key())) {
      throw InvalidCommand.failing("the stream and its key need one hash tag");
    } else if (entry.text().length() > StreamEntry.MAX_TEXT_BYTES) {
      throw InvalidCommand.failing("an entry's text is longer than 64 KiB");
    }
    return entry;
  }

  static Call range(Arguments in, boolean newestFirst) {
    Bytes key = in.key();
    String one = Arguments.text(in.word());
    String other = Arguments.text(in.word());
    EntryId from = start(newestFirst ? other : one);
    EntryId to = end(newestFirst ? one : other);
    long count = Integer.MAX_VALUE;
    while (in.accept("count")) {
      count = in.integer();
    }
    in.requireEnd();
    return new Call.ReadStream(
        key,
        count < 1
            ? EntryRange.of(EntryId.GREATEST, EntryId.GREATEST, 1, false)
            : EntryRange.of(from, to, Math.clamp(count, 1, Integer.MAX_VALUE), newestFirst));
  }

  /** It is always exact, which {@code ~} allows. */
  static Call trim(Arguments in) {
    Bytes key = in.key();
    if (!in.accept("minid")) {
      throw InvalidCommand.failing("XTRIM takes only MINID");
    }
    if (!in.accept("=")) {
      in.accept("~");
    }
    EntryId minId = id(Arguments.text(in.word()), 0);
    in.requireEnd();
    return new Call.TrimStream(key, minId);
  }

  private static EntryId start(String text) {
    return text.startsWith("(") ? id(text.substring(1), 0).successor() : idOrExtreme(text, 0);
  }

  /** The least id beyond a range that ends so. */
  private static EntryId end(String text) {
    return text.startsWith("(")
        ? id(text.substring(1), Long.MAX_VALUE)
        : idOrExtreme(text, Long.MAX_VALUE).successor();
  }

  private static EntryId idOrExtreme(String text, long missingNumber) {
    return switch (text) {
      case "-" -> EntryId.LEAST;
      case "+" -> EntryId.GREATEST;
      default -> id(text, missingNumber);
    };
  }

  private static EntryId id(String text, long missingNumber) {
    Matcher parts = ID.matcher(text);
    if (!parts.matches()) {
      throw invalidId();
    }
    return new EntryId(
        part(parts.group(1)), parts.group(2) == null ? missingNumber : part(parts.group(2)));
  }

  /** Redis's are unsigned. No entry comes near the upper half. */
  private static long part(String digits) {
    try {
      long unsigned = Long.parseUnsignedLong(digits);
      return unsigned < 0 ? Long.MAX_VALUE : unsigned;
    } catch (NumberFormatException _) {
      throw invalidId();
    }
  }

  private static InvalidCommand invalidId() {
    return InvalidCommand.failing("Invalid stream ID specified as stream command argument");
  }
}
