package dev.piecewise.store.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.resp.RequestReader;
import dev.piecewise.store.frontend.resp.RespRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Files of {@code SET key value} commands, as {@code redis-cli --pipe} takes them. Each is read
 * twice, for the digest and for its keys, and must be the same both times.
 */
public final class CommandFiles implements KeySource {
  private static final int CHUNK_BYTES = 256 << 10;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final List<Path> files;
  private final List<byte[]> sums = new ArrayList<>();
  private final Set<Integer> emptyParts = ConcurrentHashMap.newKeySet();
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
      ByteBuf bytes = Unpooled.wrappedBuffer(in.readNBytes(CHUNK_BYTES));
      if (ByteBufUtil.equals(
          bytes, 0, Unpooled.wrappedBuffer(BYTE_ORDER_MARK), 0, BYTE_ORDER_MARK.length)) {
        bytes.skipBytes(BYTE_ORDER_MARK.length);
      }
      for (; bytes.isReadable(); bytes = Unpooled.wrappedBuffer(in.readNBytes(CHUNK_BYTES))) {
        for (RespRequest request; (request = reader.next(bytes)) != null; ) {
          take(request, ++commands, file, taker);
        }
      }
      if (!Arrays.equals(in.getMessageDigest().digest(), sums.get(part))) {
        throw new IOException(file + " changed while it was being loaded");
      }
    }
    // An editor may leave the last line without its end.
    if (reader.isWithinInlineRequest()) {
      RespRequest last = reader.next(Unpooled.wrappedBuffer(new byte[] {'\n'}));
      if (last != null) {
        take(last, ++commands, file, taker);
      }
    }
    if (!reader.isBetweenRequests()) {
      throw new IOException(file + " ends within a command");
    }
    if (commands == 0 && emptyParts.add(part) && emptyParts.size() == files.size()) {
      throw new IOException(
          (files.size() == 1 ? file + " holds no" : "none of the files holds a")
              + " command. For an empty cluster, leave --load out");
    }
  }

  private static void take(
      RespRequest request, long number, Path file, BiConsumer<Bytes, Bytes> taker)
      throws IOException {
    Optional<String> objection = objectionTo(request);
    if (objection.isPresent()) {
      throw new IOException("command %d of %s %s".formatted(number, file, objection.get()));
    }
    List<Bytes> words = ((RespRequest.Words) request).words();
    taker.accept(words.get(1), words.get(2));
  }

  private static Optional<String> objectionTo(RespRequest request) {
    return Optional.ofNullable(
        switch (request) {
          case RespRequest.Malformed(String reason) ->
              "cannot be read (%s). Put double quotes round a key or value that has a space or a quote"
                  .formatted(reason);
          case RespRequest.Oversized(_, String reason) -> "is too large: its " + reason;
          case RespRequest.Words(List<Bytes> words) -> objectionTo(words);
        });
  }

  /** Null if there is none. */
  private static String objectionTo(List<Bytes> words) {
    String name = words.getFirst().utf8();
    if (!name.equalsIgnoreCase("SET")) {
      return name.matches("[ -~]{1,40}")
          ? "is " + name + ", and only SET commands can be loaded"
          : "is not SET. Save the file as plain text in UTF-8";
    } else if (words.size() != 3) {
      return "has %d words after SET, and needs a key and a value. Quote any that has a space, and end each line with LF or CRLF"
          .formatted(words.size() - 1);
    }
    return words.get(1).length() > RequestLimits.KEY_BYTES ? "has a key of over 1 KiB" : null;
  }
}
