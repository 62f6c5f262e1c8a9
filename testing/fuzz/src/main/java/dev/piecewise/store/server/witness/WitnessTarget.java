package dev.piecewise.store.server.witness;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A file of a witness: refused, or else understood exactly as it was written. */
public final class WitnessTarget implements Target {
  private static final WitnessFile.Name NAME = new WitnessFile.Name("0123456789abcdef", 1, 2);

  @Override
  public void run(byte[] input) {
    WitnessFile.decode(NAME, input)
        .ifPresent(
            file -> Require.that(Arrays.equals(file.encode(), input), "a file has one spelling"));
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(WitnessFile.Kind.values())
        .map(kind -> new WitnessFile(NAME, kind, Bytes.of("payload")).encode())
        .toList();
  }
}
