package dev.piecewise.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes several inputs of one, at a separator that the fuzzer can move, copy and remove. */
public final class Pieces {
  private static final String SEPARATOR = "~|~";
  private static final Pattern SPLITTER = Pattern.compile(SEPARATOR, Pattern.LITERAL);

  private Pieces() {}

  /** Never empty. */
  public static List<byte[]> of(byte[] input) {
    return Target.texts(SPLITTER.split(new String(input, ISO_8859_1), -1));
  }

  public static byte[] join(byte[]... pieces) {
    List<String> texts = Stream.of(pieces).map(piece -> new String(piece, ISO_8859_1)).toList();
    return String.join(SEPARATOR, texts).getBytes(ISO_8859_1);
  }
}
