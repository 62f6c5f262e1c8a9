package dev.piecewise.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.file.Path;

/**
 * LZ4 with a dictionary, which no Java binding of LZ4 offers. RocksDB's library has LZ4 in it, and
 * exports these functions on every kind of Linux. A call holds up the collector, so it is for
 * kilobytes only.
 */
final class Lz4 {
  /** {@code LZ4_STREAM_MINSIZE}. */
  private static final int STREAM_BYTES = (1 << 14) + 32;

  private static final int USUAL_ACCELERATION = 1;

  /** Linked at their first use, which is after {@link #load}. */
  private static final class Functions {
    static final MethodHandle LOAD_DICTIONARY =
        link("LZ4_loadDict", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT));
    static final MethodHandle RESET =
        link("LZ4_resetStream_fast", FunctionDescriptor.ofVoid(ADDRESS));
    static final MethodHandle ATTACH =
        link("LZ4_attach_dictionary", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
    static final MethodHandle COMPRESS =
        link(
            "LZ4_compress_fast_continue",
            FunctionDescriptor.of(
                JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle DECOMPRESS =
        link(
            "LZ4_decompress_safe_usingDict",
            FunctionDescriptor.of(
                JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor signature) {
      return Linker.nativeLinker()
          .downcallHandle(
              SymbolLookup.loaderLookup().findOrThrow(name),
              signature,
              Linker.Option.critical(true));
    }
  }

  /** LZ4 keeps pointers into these, so they are outside the heap. */
  private final MemorySegment dictionary;

  private final MemorySegment dictionaryStream;
  private final MemorySegment stream;

  /** A compressor, for one thread. */
  Lz4(byte[] dictionaryBytes) {
    Arena arena = Arena.ofAuto();
    dictionary = arena.allocateFrom(JAVA_BYTE, dictionaryBytes);
    dictionaryStream = arena.allocate(STREAM_BYTES, Long.BYTES);
    stream = arena.allocate(STREAM_BYTES, Long.BYTES);
    try {
      int _ =
          (int)
              Functions.LOAD_DICTIONARY.invokeExact(
                  dictionaryStream, dictionary, dictionaryBytes.length);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Comes before any other use. It links the functions too, so that no sync waits for that. */
  static void load(Path folder) throws IOException {
    RocksStore.loadLibrary(folder.toAbsolutePath());
    new Lz4(new byte[1]).compress(new byte[1], 0, 1, new byte[2], 0, 2);
  }

  /** Returns the compressed length, or 0 if that would exceed the room. */
  int compress(byte[] source, int from, int length, byte[] target, int at, int room) {
    try {
      Functions.RESET.invokeExact(stream);
      Functions.ATTACH.invokeExact(stream, dictionaryStream);
      return (int)
          Functions.COMPRESS.invokeExact(
              stream,
              MemorySegment.ofArray(source).asSlice(from, length),
              MemorySegment.ofArray(target).asSlice(at, room),
              length,
              room,
              USUAL_ACCELERATION);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    } finally {
      Reference.reachabilityFence(dictionary);
    }
  }

  /** Returns the original length, or less than 0 if the bytes are malformed or do not fit. */
  static int decompress(byte[] source, int from, int length, byte[] dictionary, byte[] target) {
    try {
      return (int)
          Functions.DECOMPRESS.invokeExact(
              MemorySegment.ofArray(source).asSlice(from, length),
              MemorySegment.ofArray(target),
              length,
              target.length,
              MemorySegment.ofArray(dictionary),
              dictionary.length);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
