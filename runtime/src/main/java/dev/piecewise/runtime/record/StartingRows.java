package dev.piecewise.runtime.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The copy of a machine's disk from which a recording starts. */
record StartingRows(Path file, Codec codec) {
  /** Values may be large, and their sizes are unknown until they are read. */
  private static final int PAGE_ROWS = 64;

  private static final Bytes LEAST_SUFFIX = Bytes.wrap(new byte[1]);
  private static final Bytes AFTER_EVERY_KEY = Bytes.wrap(ones(2048));

  static StartingRows of(Path nodeFolder, Ref<?> machine, Codec codec) {
    String name = URLEncoder.encode(machine.face().name() + " " + machine.name(), UTF_8);
    return new StartingRows(nodeFolder.resolve("start").resolve(name), codec);
  }

  boolean exist() {
    return Files.exists(file);
  }

  void write(Disk disk) throws IOException {
    Path draft = Files.createDirectories(file.getParent()).resolve(file.getFileName() + "~");
    Encoder encoder = codec.newEncoder();
    try (var out = new BufferedOutputStream(Files.newOutputStream(draft))) {
      long rows = 0;
      List<Disk.Row> page = disk.scan(Bytes.EMPTY, AFTER_EVERY_KEY, PAGE_ROWS);
      while (!page.isEmpty()) {
        for (Disk.Row row : page) {
          Bytes both = row.key().concat(Bytes.wrap(encoder.encodeToArray(row.value())));
          append(out, rows++, RecordKind.ROW, row.key().length(), both.unwrap());
        }
        page = disk.scan(page.getLast().key().concat(LEAST_SUFFIX), AFTER_EVERY_KEY, PAGE_ROWS);
      }
      append(out, rows, RecordKind.STOPPED, 0, new byte[0]);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  void read(Consumer<Disk.Row> reader) throws IOException {
    try (var recordStream = new RecordStream(Files.newInputStream(file))) {
      for (long rows = 0; recordStream.next() && recordStream.stamp == rows; rows++) {
        if (recordStream.recordKind == RecordKind.STOPPED) {
          return;
        }
        int keyBytes = recordStream.number;
        if (keyBytes < 0 || keyBytes > recordStream.length) {
          throw new IOException("a key is longer than its row");
        }
        int valueAt = recordStream.offset + keyBytes;
        Object value = codec.decode(recordStream.bytes, valueAt, recordStream.length - keyBytes);
        reader.accept(
            new Disk.Row(
                Bytes.wrap(Arrays.copyOfRange(recordStream.bytes, recordStream.offset, valueAt)),
                value));
      }
    }
    throw new IOException("rows are missing");
  }

  private static void append(
      OutputStream out, long place, RecordKind recordKind, int number, byte[] payload)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(RecordStream.HEADER_BYTES);
    int sum = RecordStream.sumOf(payload, payload.length);
    RecordStream.putHeader(header, place, recordKind, number, payload.length, sum);
    out.write(header.array());
    out.write(payload);
  }

  private static byte[] ones(int length) {
    var bytes = new byte[length];
    Arrays.fill(bytes, (byte) 0xff);
    return bytes;
  }
}
