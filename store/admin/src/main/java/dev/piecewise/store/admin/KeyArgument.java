package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.nio.charset.Charset;

/** A key, or a pattern of keys, on the command line. */
final class KeyArgument {
  private static final String REPLACEMENT = "\uFFFD";

  private KeyArgument() {}

  /** The JVM has decoded the argument by the locale, and replaced what made no sense in it. */
  static Bytes asGiven(String key) {
    Charset locale = Charset.forName(System.getProperty("sun.jnu.encoding"), UTF_8);
    if (key.contains(REPLACEMENT) || !locale.newEncoder().canEncode(key)) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the key is not text in this locale's encoding, %s (for UTF-8, set LC_ALL=C.UTF-8)."
              .formatted(locale));
    }
    return Bytes.wrap(key.getBytes(locale));
  }
}
