package dev.piecewise.steps;

import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.simulator.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A node's real log and RocksDB. No sync is waited for, so their threads do not affect a run. */
final class RealStorage implements Storage, AutoCloseable {
  private final SharedLog log;
  private final RocksStore tables;
  private final Map<String, Disk> tableOf = new HashMap<>();
  private volatile Throwable failure;

  /** Its caches are those of a real node of 64 replicas, in proportion. */
  RealStorage(Path folder, long replicas, Codec codec) throws IOException {
    var logSettings = new SharedLog.Settings(16 << 20, Duration.ZERO, "steps");
    var tableSettings =
        new RocksStore.Settings(replicas << 22, replicas << 21, Duration.ofSeconds(1), "steps");
    log = new SharedLog(folder.resolve("log"), logSettings, codec, cause -> failure = cause);
    tables = new RocksStore(folder.resolve("table"), tableSettings, codec, it -> failure = it);
  }

  void adopt(String owner, Path table) {
    tables.adopt(owner, table);
  }

  @Override
  public Disk disk(String owner, boolean isLog) {
    return isLog
        ? log.disk(owner, _ -> {})
        : tableOf.computeIfAbsent(owner, _ -> tables.disk(owner, _ -> {}));
  }

  /** It does not touch the device. */
  @Override
  public Runnable syncLog() {
    return this::requireHealth;
  }

  @Override
  public Runnable syncTable(String owner) {
    tableOf.get(owner).sync(owner);
    return this::requireHealth;
  }

  private void requireHealth() {
    if (failure != null) {
      throw new IllegalStateException("a disk failed", failure);
    }
  }

  @Override
  public void close() {
    tables.close();
    log.close();
  }
}
