package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The lines that {@code acl} reads and prints. Names and rules are bytes, and have a character for
 * each here. A word that could not be read back is printed as redis-cli takes it: {@code
 * "\x7e\xff"}.
 */
final class AclLines {
  private static final String BYTE_ORDER_MARK = bytesOf("\uFEFF");
  private static final Pattern ESCAPED = Pattern.compile("\"(?:\\\\x[0-9a-f]{2})++\"");
  private static final HexFormat HEX = HexFormat.of().withPrefix("\\x");

  private AclLines() {}

  static String bytesOf(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  /**
   * The words that follow ACL, or none if the line has no command.
   *
   * @throws IllegalArgumentException if it is unclear where a comment begins
   */
  static List<String> parse(String line) {
    String command =
        line.replace(BYTE_ORDER_MARK, "")
            .replaceFirst("(?s)(^\\s*#|\\s#(\\s|\\z)).*", "")
            .strip()
            .replaceFirst("^(?i)acl\\s+", "")
            .replaceFirst("^user\\s+(\\S+)", "SETUSER $1 reset");
    var words = new ArrayList<String>();
    for (String word : command.isEmpty() ? new String[0] : command.split("\\s+", -1)) {
      if (word.startsWith("#")
          && !words.isEmpty()
          && words.getFirst().equalsIgnoreCase("DELUSER")) {
        throw new IllegalArgumentException("a comment needs a space after its #");
      }
      words.add(
          ESCAPED.matcher(word).matches()
              ? new String(HEX.parseHex(word, 1, word.length() - 1), ISO_8859_1)
              : word);
    }
    return words;
  }

  /** The text to print for a line of a reply. */
  static String format(String line) {
    return Stream.of(line.split(" ", -1)).map(AclLines::textOf).collect(Collectors.joining(" "));
  }

  private static String textOf(String word) {
    byte[] bytes = word.getBytes(ISO_8859_1);
    String text = new String(bytes, UTF_8);
    boolean readsBack =
        bytesOf(text).equals(word)
            && !word.equals("#")
            && !word.contains(BYTE_ORDER_MARK)
            && !ESCAPED.matcher(word).matches();
    return readsBack ? text : '"' + HEX.formatHex(bytes) + '"';
  }
}
