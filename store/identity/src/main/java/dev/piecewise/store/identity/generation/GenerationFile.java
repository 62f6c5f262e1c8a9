package dev.piecewise.store.identity.generation;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's {@link GenerationState} in its data folder, where it can be read before any store
 * is opened. The file has two equal halves, each with a version and a checksum.
 */
record GenerationFile(Path folder) {
  private static final Logger log = LoggerFactory.getLogger(GenerationFile.class);
  private static final String NAME = "generation";
  private static final byte VERSION = 1;
  private static final int CHECKED_BYTES = 1 + GenerationCodec.MOST_BYTES;
  private static final int HALF_BYTES = CHECKED_BYTES + Integer.BYTES;

  /**
   * Stores without a readable file are of the first generation. If that is wrong, the node finds
   * itself superseded.
   */
  GenerationState read(boolean hasStores) throws IOException {
    if (exists()) {
      try (InputStream file = Files.newInputStream(folder.resolve(NAME))) {
        Optional<GenerationState> stored = decode(file.readNBytes(2 * HALF_BYTES));
        if (stored.isPresent()) {
          return stored.get();
        }
      }
      log.warn("{} is damaged, so the first generation is assumed.", folder.resolve(NAME));
    }
    return hasStores ? GenerationState.FOUNDED : GenerationState.EMPTY;
  }

  boolean exists() {
    return Files.exists(folder.resolve(NAME));
  }

  void write(GenerationState state) throws IOException {
    DurableFiles.replace(folder.resolve(NAME), encode(state));
  }

  static byte[] encode(GenerationState state) {
    var half = ByteBuffer.allocate(HALF_BYTES).put(VERSION);
    GenerationCodec.write(state, half);
    half.putInt(CHECKED_BYTES, checksum(half.array()));
    return ByteBuffer.allocate(2 * HALF_BYTES).put(half.array()).put(half.array()).array();
  }

  static Optional<GenerationState> decode(byte[] bytes) {
    return halfAt(0, bytes).or(() -> halfAt(HALF_BYTES, bytes));
  }

  private static Optional<GenerationState> halfAt(int start, byte[] bytes) {
    if (bytes.length < start + HALF_BYTES) {
      return Optional.empty();
    }
    var half = ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, start + HALF_BYTES));
    try {
      return half.getInt(CHECKED_BYTES) == checksum(half.array()) && half.get() == VERSION
          ? Optional.of(GenerationCodec.read(half))
          : Optional.empty();
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static int checksum(byte[] half) {
    var checksum = new CRC32C();
    checksum.update(half, 0, CHECKED_BYTES);
    return (int) checksum.getValue();
  }
}
