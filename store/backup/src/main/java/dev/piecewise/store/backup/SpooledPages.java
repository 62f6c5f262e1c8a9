package dev.piecewise.store.backup;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.disk.ScratchFile;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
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
  private final NavigableMap<Integer, ScratchFile> chains = new TreeMap<>();

  private long offset;

  SpooledPages(Path folder, String name, Class<P> type, Codec codec, Encoder encoder) {
    this.folder = folder;
    this.name = name;
    this.type = type;
    this.codec = codec;
    this.encoder = encoder;
  }

  void append(int chain, P page) {
    int length = encoder.encode(page);
    chains
        .computeIfAbsent(chain, _ -> new ScratchFile(folder.resolve(name + "-" + chain)))
        .append(encoder.array(), length);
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
    ScratchFile file = chains.firstEntry().getValue();
    ScratchFile.Row page = file.read(offset);
    offset = page.next();
    if (offset == file.size()) {
      chains.pollFirstEntry().getValue().delete();
      offset = 0;
    }
    return type.cast(codec.decode(page.value()));
  }
}
