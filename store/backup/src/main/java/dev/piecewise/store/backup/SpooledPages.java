package dev.piecewise.store.backup;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/**
 * Pages that wait on disk, in a file for each chain. There are several chains if the shard has
 * split meanwhile. They are read back once, in order, and each file is deleted after its last page.
 */
final class SpooledPages<P> implements Iterator<P> {
  private final Path folder;
  private final String name;
  private final Class<P> type;
  private final Codec codec;
  private final Encoder encoder;

  /** By their first slots. */
  private final NavigableSet<Integer> chains = new TreeSet<>();

  private long offset;

  SpooledPages(Path folder, String name, Class<P> type, Codec codec, Encoder encoder) {
    this.folder = folder;
    this.name = name;
    this.type = type;
    this.codec = codec;
    this.encoder = encoder;
  }

  void append(int chain, P page) {
    chains.add(chain);
    int length = encoder.encode(page);
    try (var out = new DataOutputStream(Files.newOutputStream(fileOf(chain), CREATE, APPEND))) {
      out.writeInt(length);
      out.write(encoder.array(), 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the pages back as their rows, one page at a time. */
  <R> Iterator<R> flatten(Function<P, List<R>> rowsOf) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(this, Spliterator.ORDERED), false)
        .flatMap(page -> rowsOf.apply(page).stream())
        .iterator();
  }

  @Override
  public boolean hasNext() {
    return !chains.isEmpty();
  }

  @Override
  public P next() {
    Path path = fileOf(chains.getFirst());
    try {
      byte[] page = readPage(path);
      if (offset == Files.size(path)) {
        Files.delete(fileOf(chains.removeFirst()));
        offset = 0;
      }
      return type.cast(codec.decode(page));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] readPage(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek(offset);
      var page = new byte[file.readInt()];
      file.readFully(page);
      offset = file.getFilePointer();
      return page;
    }
  }

  private Path fileOf(int chain) {
    return folder.resolve(name + "-" + chain);
  }
}
