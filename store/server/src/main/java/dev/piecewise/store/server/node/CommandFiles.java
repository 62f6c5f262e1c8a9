package dev.piecewise.store.server.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.server.command.RequestLimits;
import dev.piecewise.store.server.resp.RequestReader;
import dev.piecewise.store.server.resp.RespRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Files of {@code SET key value} commands, as {@code redis-cli --pipe} takes them. Each is read
 * twice, for the digest and for its keys, and must be the same both times.
 */
public final class CommandFiles implements KeySource {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Follows each file. If it does not come out as a command of its own, the file was cut short. */
  private static final Bytes LAST_WORD = Bytes.of("end-of-file");

  private final List<Path> files;
  private final List<byte[]> sums = new ArrayList<>();
  private final String digest;

  /** Reads the files for the first time. */
  public CommandFiles(List<Path> files) throws IOException {
    this.files = List.copyOf(files);
    MessageDigest ofAll = Sha256.newDigest();
    for (Path file : files) {
      try (var bytes = open(file)) {
        bytes.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), ofAll));
        sums.add(bytes.getMessageDigest().digest());
      }
    }
    digest = HexFormat.of().formatHex(ofAll.digest(), 0, Long.BYTES);
  }

  private static DigestInputStream open(Path file) throws IOException {
    if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
      throw new IOException(
          file + " is not a regular file, and has to be read twice: save its commands in one");
    }
    return new DigestInputStream(Files.newInputStream(file), Sha256.newDigest());
  }

  @Override
  public String digest() {
    return digest;
  }

  @Override
  public int parts() {
    return files.size();
  }

  @Override
  public void read(int part, BiConsumer<Bytes, Bytes> taker) throws IOException {
    Path file = files.get(part);
    var reader = new RequestReader();
    long commands = 0;
    try (var in = open(file)) {
      for (byte[] chunk = in.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = in.readNBytes(CHUNK_BYTES)) {
        ByteBuf bytes = Unpooled.wrappedBuffer(chunk);
        for (RespRequest respRequest; (respRequest = reader.next(bytes)) != null; ) {
          commands++;
          if (!(respRequest instanceof RespRequest.Words(List<Bytes> words)) || !isSet(words)) {
            throw new IOException(
                "command %d of %s is not SET with a key of up to 1 KiB and a value of up to 1 MiB"
                    .formatted(commands, file));
          }
          taker.accept(words.get(1), words.get(2));
        }
      }
      if (!Arrays.equals(in.getMessageDigest().digest(), sums.get(part))) {
        throw new IOException(file + " changed while it was being loaded");
      }
    }
    RespRequest last =
        reader.next(Unpooled.wrappedBuffer(LAST_WORD.concat(Bytes.of("\n")).unwrap()));
    if (!new RespRequest.Words(List.of(LAST_WORD)).equals(last)) {
      throw new IOException(file + " ends within a command");
    }
  }

  private static boolean isSet(List<Bytes> words) {
    return words.size() == 3
        && words.getFirst().utf8().equalsIgnoreCase("SET")
        && words.get(1).length() <= RequestLimits.KEY_BYTES;
  }
}
