package dev.piecewise.store.identity.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.identity.link.LegacyWitnessFolder.Kind;
import dev.piecewise.store.identity.link.LegacyWitnessFolder.RecordFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** A file of release 0.2.0's witness: refused, or else understood exactly as it was written. */
public final class WitnessTarget implements Target {
  private static final String NAME = "0123456789abcdef-%019d-%019d.witness".formatted(1, 2);

  @Override
  public void run(byte[] input) {
    RecordFile.decode(NAME, input)
        .ifPresent(
            file -> Require.that(Arrays.equals(encode(file), input), "a file has one spelling"));
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(Kind.values())
        .map(kind -> encode(new RecordFile(kind, Bytes.of("payload"))))
        .toList();
  }

  /** As that release did. */
  private static byte[] encode(RecordFile file) {
    var bytes = ByteBuffer.allocate(2 + file.payload().length() + Integer.BYTES);
    bytes.put((byte) 1).put((byte) List.of(Kind.values()).indexOf(file.kind()));
    bytes.put(file.payload().unwrap());
    var checksum = new CRC32C();
    checksum.update(NAME.getBytes(US_ASCII));
    checksum.update(bytes.array(), 0, bytes.position());
    return bytes.putInt((int) checksum.getValue()).array();
  }
}
