package dev.piecewise.store.frontend.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * A request's words, read from left to right. A word that does not fit is a {@link InvalidCommand}.
 */
final class Arguments {
  private static final int MAX_QUOTED_BYTES = 128;

  private final List<Bytes> words;
  private int position;

  Arguments(List<Bytes> words) {
    this.words = words;
  }

  /** The start of a word, fit to quote in an error or to compare with a name. */
  static String text(Bytes word) {
    return new String(word.unwrap(), 0, Math.min(word.length(), MAX_QUOTED_BYTES), ISO_8859_1);
  }

  int left() {
    return words.size() - position;
  }

  boolean hasMore() {
    return left() > 0;
  }

  Bytes word() {
    if (!hasMore()) {
      throw InvalidCommand.failing(ErrorReplies.SYNTAX);
    }
    return words.get(position++);
  }

  /** The name of a command or an option, in lower case. */
  String name() {
    return text(word()).toLowerCase(Locale.ROOT);
  }

  /** Skips the next word if it is this name. */
  boolean accept(String name) {
    boolean found = hasMore() && text(words.get(position)).equalsIgnoreCase(name);
    position += found ? 1 : 0;
    return found;
  }

  /** The word that was read last, as the client spelled it. */
  String latest() {
    return text(words.get(position - 1));
  }

  Bytes key() {
    return shortWord("key");
  }

  /** A word that has the same limit as a key. */
  Bytes shortWord(String what) {
    Bytes word = word();
    if (word.length() > RequestLimits.KEY_BYTES) {
      throw InvalidCommand.refusing(RespReply.error(what + " is longer than 1 KiB"));
    }
    return word;
  }

  long integer() {
    return integer(word());
  }

  static long integer(Bytes word) {
    return Decimal.parse(word)
        .orElseThrow(() -> InvalidCommand.failing(ErrorReplies.NOT_AN_INTEGER));
  }

  /** Reads items until no word is left. */
  <T> List<T> each(Function<Arguments, T> item) {
    var items = new ArrayList<T>();
    while (hasMore()) {
      items.add(item.apply(this));
    }
    return List.copyOf(items);
  }

  void requireEnd() {
    if (hasMore()) {
      throw InvalidCommand.failing(ErrorReplies.SYNTAX);
    }
  }

  RespReply.Problem unknownCommand() {
    var quoted = new StringBuilder();
    while (hasMore() && quoted.length() < MAX_QUOTED_BYTES) {
      String next = text(word());
      int room = MAX_QUOTED_BYTES - quoted.length();
      quoted.append('\'').append(next, 0, Math.min(next.length(), room)).append("' ");
    }
    return RespReply.error(
        "unknown command '" + text(words.getFirst()) + "', with args beginning with: " + quoted);
  }
}
