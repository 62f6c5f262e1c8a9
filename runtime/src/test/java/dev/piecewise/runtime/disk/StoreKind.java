package dev.piecewise.runtime.disk;

import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The real stores, made so small that a test sees segments reused and memtables flushed. */
enum StoreKind {
  SHARED_LOG,
  ROCKS_DB;

  static final int SEGMENT_BYTES = 64 << 10;

  private static final Codec CODEC = Codec.of(List.of(), List.of());

  static final SharedLog.Settings LOG =
      new SharedLog.Settings(SEGMENT_BYTES, Duration.ZERO, "test");

  static final RocksStore.Settings TABLE =
      new RocksStore.Settings(1 << 20, 128 << 10, Duration.ofMillis(5), "test");

  DiskStore open(Path folder, Consumer<Throwable> onFailure) throws IOException {
    return switch (this) {
      case SHARED_LOG -> new SharedLog(folder, LOG, CODEC, onFailure);
      case ROCKS_DB -> new RocksStore(folder, TABLE, CODEC, onFailure);
    };
  }
}
