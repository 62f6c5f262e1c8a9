package dev.piecewise.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.stream.Stream;

/**
 * One parser under test. A target lives in its parser's package. Where a checksum would turn away
 * nearly every input, the target can also put a good one on it.
 */
public interface Target {
  /** Throws if the parser does anything but read the input rightly, or refuse it as documented. */
  void run(byte[] input) throws Exception;

  /** Good inputs to start from. They are made afresh, so they follow changes of the format. */
  List<byte[]> seeds() throws Exception;

  static List<byte[]> texts(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(ISO_8859_1)).toList();
  }
}
