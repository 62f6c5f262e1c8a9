package dev.piecewise.audit.history;

import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** A saved history, as it is and properly compressed. */
public final class HistoriesTarget implements Target {
  @Override
  public void run(byte[] input) throws IOException {
    var zipped = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(zipped)) {
      out.write(input);
    }
    for (byte[] bytes : List.of(input, zipped.toByteArray())) {
      Path file = Files.write(Scratch.folder().resolve("round"), bytes);
      try {
        for (Exchange exchange : HistoryFile.read(file)) {
          Require.that(!exchange.command().isEmpty(), "an exchange has a command");
        }
      } catch (IOException _) {
        // Refused.
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts(
        """
        [1,0,5,["APPEND","x","a,"],9,2]
        [1,0,10,["MGET","x","y"],12,["$a,",null]]
        [2,1,11,["TXN","t","ADD","a","1"],13,"+COMMITTED"]
        [2,1,14,["GET","x"],15,"-REFUSED"]
        [2,1,16,["GET","x"]]
        """);
  }
}
