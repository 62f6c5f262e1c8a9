package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Holds the disks of many machines, and lets one sync serve them all. Thread-safe. */
public interface DiskStore extends AutoCloseable {
  /**
   * One machine's disk, for the use of one thread at a time.
   *
   * @param synced is given the reminder of each finished sync, on the store's own thread
   */
  Disk disk(String owner, Consumer<Object> synced);

  /** Calls back, in the order of asking, once every write so far is durable. */
  void sync(Runnable done);

  default void awaitSync() {
    var done = new Semaphore(0);
    sync(done::release);
    done.acquireUninterruptibly();
  }

  /** Whether writes are arriving faster than the device takes them. */
  boolean isCongested();

  /**
   * Reads all that is durable, while the disks are in use.
   *
   * @throws DamagedDisk if any of it is missing or has changed
   */
  void verify(Scrubber.Reader reader) throws IOException;

  /** No disk may be in use. */
  @Override
  void close();
}
