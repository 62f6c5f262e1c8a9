package dev.piecewise.runtime.record;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Scratch;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A node's recording, and its starting rows. The first piece overwrites the start of its head, if
 * it is not empty. Each other is a record under a good checksum: a kind, a number and a payload; or
 * with '!' first, raw bytes.
 */
public final class RecordingsTarget implements Target {
  private static final Interface<String> FACE = Interface.of("face", String.class);

  private final Codec codec = Codec.of(List.of(FACE), List.of());

  @Override
  public void run(byte[] input) throws IOException {
    List<byte[]> pieces = Pieces.of(input);
    byte[] records = recordsOf(pieces.subList(1, pieces.size()));
    ByteBuffer head = ByteBuffer.allocate(RecordingHeader.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    head.putLong(RecordingHeader.Field.CLOSED.ordinal() * Long.BYTES, 1);
    head.putLong(RecordingHeader.Field.WRITTEN.ordinal() * Long.BYTES, records.length);
    head.putLong(RecordingHeader.Field.DRAINED.ordinal() * Long.BYTES, records.length);
    head.put(pieces.getFirst());
    // With another version, nothing else would be read.
    head.putLong(
        RecordingHeader.Field.FORMAT.ordinal() * Long.BYTES, RecordingHeader.FORMAT_VERSION);

    Path folder = Scratch.folder();
    Path life = Files.createDirectory(folder.resolve("life-1"));
    Files.writeString(folder.resolve("scope"), "all");
    Files.write(life.resolve("head"), head.array());
    Files.write(life.resolve("records"), records);
    Files.write(life.resolve("ring"), records);
    try {
      new Recording(List.of(folder), codec).read(_ -> true, _ -> true);
    } catch (RecordingGap _) {
      // Reported.
    }
    try {
      new StartingRows(life.resolve("records"), codec).read(_ -> {});
    } catch (IOException | MalformedValue _) {
      // Both are reported as a gap.
    }
  }

  private static byte[] recordsOf(List<byte[]> pieces) {
    var records = new ByteArrayOutputStream();
    long stamp = 0;
    for (byte[] piece : pieces) {
      if (piece.length >= 2 && piece[0] == '!') {
        records.write(piece, 1, piece.length - 1);
      } else if (piece.length >= 2) {
        byte[] payload = Arrays.copyOfRange(piece, 2, piece.length);
        RecordKind recordKind =
            RecordKind.values()[Math.floorMod(piece[0], RecordKind.values().length)];
        var header = new byte[RecordStream.HEADER_BYTES];
        int sum = RecordStream.sumOf(payload, payload.length);
        RecordStream.putHeader(
            ByteBuffer.wrap(header), stamp++, recordKind, piece[1], payload.length, sum);
        records.writeBytes(header);
        records.writeBytes(payload);
      }
    }
    return records.toByteArray();
  }

  @Override
  public List<byte[]> seeds() {
    Bytes message = Bytes.wrap(codec.encode(new Envelope(FACE.at(0), "subject")));
    var pieces = new ArrayList<>(List.of(new byte[0]));
    for (RecordKind recordKind : RecordKind.values()) {
      pieces.add(Bytes.wrap(new byte[] {(byte) recordKind.ordinal(), 0}).concat(message).unwrap());
    }
    return List.of(
        Pieces.join(pieces.toArray(byte[][]::new)), Pieces.join(new byte[72], pieces.get(1)));
  }
}
