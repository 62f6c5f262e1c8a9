package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.nio.charset.Charset;

/** A key, or a pattern of keys, on the command line. */
final class KeyArgument {
  private static final String REPLACEMENT = "\uFFFD";

  private KeyArgument() {}

  static Bytes asGiven(String key) {
    requireText("the key", key);
    return Bytes.wrap(key.getBytes(locale()));
  }

  private static Charset locale() {
    return Charset.forName(System.getProperty("sun.jnu.encoding"), UTF_8);
  }

  /** The JVM has decoded the argument by the locale, and replaced what made no sense in it. */
  static void requireText(String what, String argument) {
    if (argument.contains(REPLACEMENT) || !locale().newEncoder().canEncode(argument)) {
      throw new Exit(
          Exit.BAD_INPUT,
          "%s is not text in this locale's encoding, %s (for UTF-8, set LC_ALL=C.UTF-8)."
              .formatted(what, locale()));
    }
  }
}
