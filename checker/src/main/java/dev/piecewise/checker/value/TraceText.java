package dev.piecewise.checker.value;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Text that comes back from a trace's file as it went in. */
public final class TraceText {
  private static final Pattern BREAK = Pattern.compile("\\R");
  private static final Pattern HALF_A_PAIR = Pattern.compile("\\p{Cs}");

  private TraceText() {}

  public static String oneLine(Object thing) {
    String text = thing.toString();
    return isPlain(text) ? text : encodable(BREAK.matcher(text).replaceAll(" "));
  }

  /** The two patterns took a fifth of the time to follow a trace. */
  private static boolean isPlain(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) < ' ' || text.charAt(at) > '~') {
        return false;
      }
    }
    return true;
  }

  /** UTF-8 has no bytes for half a surrogate pair. */
  public static String encodable(String text) {
    return HALF_A_PAIR
        .matcher(text)
        .replaceAll(half -> "\\\\u" + HexFormat.of().toHexDigits(half.group().charAt(0)));
  }
}
