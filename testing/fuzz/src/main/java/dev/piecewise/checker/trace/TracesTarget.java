package dev.piecewise.checker.trace;

import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.zip.CRC32;

/** A trace file, as it is and under a good checksum. */
public final class TracesTarget implements Target {
  @Override
  public void run(byte[] input) throws IOException {
    var checksum = new CRC32();
    checksum.update(input);
    Bytes sealed =
        Bytes.wrap(input).concat(Bytes.of("checksum: %08x\n".formatted(checksum.getValue())));
    for (byte[] text : List.of(input, sealed.unwrap())) {
      try {
        TraceFile.read(Files.write(Scratch.folder().resolve("trace"), text));
      } catch (DamagedTrace _) {
        // Refused.
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts(
        """
        piecewise trace 1
        check: a.b
        suite: c.D
        violation: a promise

          1. start log@0
        %1$s%2$s0 1
        %1$s%3$s2
        %1$ssend Poll(term=1) to raft@1

        """
            .formatted(Trace.INDENT, Trace.CHOICES, Trace.CUT));
  }
}
