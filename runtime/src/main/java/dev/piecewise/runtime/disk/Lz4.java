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

  // Each takes its function's address first, since a node may initialize this class before it has
  // the library.
  private static final MethodHandle LOAD_DICTIONARY =
      link(FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT));
  private static final MethodHandle RESET = link(FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle ATTACH = link(FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
  private static final MethodHandle COMPRESS =
      link(
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle DECOMPRESS =
      link(
          FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));

  private record Addresses(
      MemorySegment loadDictionary,
      MemorySegment reset,
      MemorySegment attach,
      MemorySegment compress,
      MemorySegment decompress) {}

  private static volatile Addresses addresses;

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
              LOAD_DICTIONARY.invokeExact(
                  addresses.loadDictionary(), dictionaryStream, dictionary, dictionaryBytes.length);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Comes before any other use. */
  static void load(Path folder) throws IOException {
    RocksStore.loadLibrary(folder.toAbsolutePath());
    SymbolLookup library = SymbolLookup.loaderLookup();
    addresses =
        new Addresses(
            library.findOrThrow("LZ4_loadDict"),
            library.findOrThrow("LZ4_resetStream_fast"),
            library.findOrThrow("LZ4_attach_dictionary"),
            library.findOrThrow("LZ4_compress_fast_continue"),
            library.findOrThrow("LZ4_decompress_safe_usingDict"));
    // The first call takes a while to link.
    new Lz4(new byte[1]).compress(new byte[1], 0, 1, new byte[2], 0, 2);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(FunctionDescriptor signature) {
    return Linker.nativeLinker().downcallHandle(signature, Linker.Option.critical(true));
  }

  /** Returns the compressed length, or 0 if that would exceed the room. */
  int compress(byte[] source, int from, int length, byte[] target, int at, int room) {
    try {
      RESET.invokeExact(addresses.reset(), stream);
      ATTACH.invokeExact(addresses.attach(), stream, dictionaryStream);
      return (int)
          COMPRESS.invokeExact(
              addresses.compress(),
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
          DECOMPRESS.invokeExact(
              addresses.decompress(),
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
