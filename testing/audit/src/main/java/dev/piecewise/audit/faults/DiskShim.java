package dev.piecewise.audit.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.audit.operator.Shell;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Builds {@code disk-shim.c}, and gives orders to the processes that have loaded it. */
final class DiskShim {
  /** In the order of the C file. */
  enum Trouble {
    NONE,
    SLOW,
    FULL,
    FAILING_SYNC,
    HUNG
  }

  // The layout of its struct.
  private static final int TROUBLE_AT = 0;
  private static final int DELAY_AT = 4;
  private static final int HITS_AT = 8;
  private static final int PATTERN_AT = 16;
  private static final int ORDERS_BYTES = PATTERN_AT + 4096;

  private final Map<String, String> environment;
  private final ByteBuffer orders;

  private DiskShim(Path library, Path ordersFile) throws IOException {
    environment =
        Map.of("LD_PRELOAD", library.toString(), "PIECEWISE_DISK_ORDERS", ordersFile.toString());
    try (var file = FileChannel.open(ordersFile, CREATE, READ, WRITE)) {
      orders =
          file.map(FileChannel.MapMode.READ_WRITE, 0, ORDERS_BYTES).order(ByteOrder.nativeOrder());
    }
  }

  /** Empty if there is no C compiler, or this is not Linux. */
  static Optional<DiskShim> buildIn(Path folder) throws IOException {
    Path source = folder.resolve("disk-shim.c");
    Path library = folder.resolve("disk-shim.so").toAbsolutePath();
    try (var in = DiskShim.class.getResourceAsStream("disk-shim.c")) {
      Files.copy(in, source, REPLACE_EXISTING);
    }
    try {
      Shell.run("cc", "-O2", "-shared", "-fPIC", "-o", "" + library, "" + source, "-ldl");
    } catch (IOException _) {
      return Optional.empty();
    }
    return Optional.of(new DiskShim(library, folder.resolve("disk-orders").toAbsolutePath()));
  }

  /** What a node must be started with. */
  Map<String, String> environment() {
    return environment;
  }

  /** Troubles the files that match a shell's pattern. Only slow syncs have a delay. */
  void begin(Trouble trouble, String pattern, int delayMillis) {
    orders.put(PATTERN_AT, (pattern + "\0").getBytes(UTF_8));
    orders.putInt(DELAY_AT, delayMillis * 1_000).putLong(HITS_AT, 0);
    VarHandle.fullFence();
    orders.putInt(TROUBLE_AT, trouble.ordinal());
    VarHandle.fullFence();
  }

  /** Returns how many calls it had hit. */
  long end() {
    orders.putInt(TROUBLE_AT, Trouble.NONE.ordinal());
    VarHandle.fullFence();
    return orders.getLong(HITS_AT);
  }
}
