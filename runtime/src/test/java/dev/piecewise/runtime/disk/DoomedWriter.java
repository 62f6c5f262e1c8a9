package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A process that follows a script for each owner, and prints what is synced, until it is killed.
 */
final class DoomedWriter {
  /** One name begins another, which a careless prefix would confuse. */
  static final List<String> OWNERS = List.of("shard/1", "shard/11", "other");

  private DoomedWriter() {}

  public static void main(String[] arguments) throws IOException {
    DiskStore store =
        StoreKind.valueOf(arguments[0]).open(Path.of(arguments[1]), DoomedWriter::die);
    for (String owner : OWNERS) {
      Thread.ofPlatform().daemon().start(() -> write(store, owner));
    }
    // Ends with its parent, should that die first.
    System.in.readAllBytes();
  }

  /** Starts this writer or another, with its errors among its output. */
  static Process start(Class<?> main, String... arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            System.getProperty("java.class.path"),
            main.getName());
    builder.command().addAll(List.of(arguments));
    return builder.redirectErrorStream(true).start();
  }

  private static void write(DiskStore store, String owner) {
    var window = new Semaphore(20);
    Disk disk =
        store.disk(
            owner,
            count -> {
              System.out.println(owner + " " + count);
              window.release();
            });
    var script = new Script(owner, Script.countOn(disk));
    while (true) {
      disk.write(script.next());
      if (script.count() % 7 == 0) {
        window.acquireUninterruptibly();
        disk.sync(script.count());
      }
    }
  }

  static void die(Throwable cause) {
    System.out.println("failed " + cause);
    Runtime.getRuntime().halt(1);
  }
}
