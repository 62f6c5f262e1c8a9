package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;

/**
 * An endless, repeatable series of writes, of which most replace the range after the last one. Each
 * also puts its own number, so a disk says which prefix it claims to hold.
 */
final class RangeScript {
  static final String OWNER = "shard/1";
  static final int KEYS = 1_000;

  private static final Bytes COUNT = Bytes.of("count");

  private final SplittableRandom random = new SplittableRandom(1);
  private int next;
  private long count;

  /** Follows the script, and prints what is synced, until it is killed. */
  public static void main(String[] arguments) throws IOException {
    DiskStore store = StoreKind.ROCKS_DB.open(Path.of(arguments[0]), DoomedWriter::die);
    var window = new Semaphore(3);
    Disk disk =
        store.disk(
            OWNER,
            count -> {
              System.out.println(count);
              window.release();
            });
    var script = new RangeScript();
    script.writeUpTo(countOn(disk));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                script.writeUpTo(script.count + 20, disk);
                window.acquireUninterruptibly();
                disk.sync(script.count);
              }
            });
    // Ends with its parent, should that die first.
    System.in.readAllBytes();
  }

  static long countOn(Disk disk) {
    return disk.get(COUNT) instanceof Long count ? count : 0;
  }

  /**
   * Some writes follow one that only puts this key. It lies outside all files, so RocksDB sees no
   * need to keep it in order with them.
   */
  static Bytes noteOf(long count) {
    return Bytes.of("z").concat(Bytes.ofLong(count));
  }

  void writeUpTo(long last, Disk... disks) {
    while (count < last) {
      var number = new Disk.Put(COUNT, ++count);
      if (random.nextInt(4) == 0) {
        List.of(disks).forEach(disk -> disk.put(noteOf(count), count));
      }
      if (random.nextInt(8) == 0) {
        var put = new Disk.Put(Bytes.ofLong(random.nextInt(KEYS)), count);
        List.of(disks).forEach(disk -> disk.write(List.of(put), number));
      } else {
        Disk.Range range = nextRange();
        List.of(disks).forEach(disk -> disk.replace(range, number));
      }
    }
  }

  private Disk.Range nextRange() {
    int from = next == KEYS || random.nextInt(10) == 0 ? random.nextInt(KEYS) : next;
    next = Math.min(KEYS, from + 1 + random.nextInt(150));
    var rows = new ArrayList<Disk.Change>();
    boolean isEmpty = random.nextInt(8) == 0;
    for (int key = from; key < next && !isEmpty; key += 1 + random.nextInt(2)) {
      var value = new byte[random.nextInt(50) == 0 ? 40_000 : random.nextInt(2_000)];
      random.nextBytes(value);
      rows.add(new Disk.Put(Bytes.ofLong(key), Bytes.wrap(value)));
    }
    return new Disk.Range(Bytes.ofLong(from), Bytes.ofLong(next), rows, 0);
  }
}
