package dev.piecewise.steps;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine;

/**
 * Compares builds in one process. They take turns at the same short windows of load, so whatever
 * else the machine does slows all alike.
 */
public final class Duel implements Supplier<double[]>, AutoCloseable {
  private final MeasuredCluster cluster;

  /** One side. Each build has its own copy of this class, so only the JDK's types are shared. */
  public Duel(String[] arguments, Path folder) throws IOException {
    cluster =
        new MeasuredCluster(CommandLine.populateCommand(new Steps(), arguments).scenario, folder);
  }

  /** Runs a window, and returns the nanoseconds and the allocated bytes of a commit. */
  @Override
  public double[] get() {
    MeasuredCluster.Cost cost = cluster.window(false);
    return new double[] {cost.nanos(), cost.allocatedBytes()};
  }

  @Override
  public void close() {
    try (cluster) {
      cluster.ledger.audit();
    }
  }

  /** Each build is a copy of this module's {@code target}, and is compared with the first. */
  static void compare(List<Path> builds, int warmUp, int timed, String[] arguments, Path folder)
      throws Exception {
    // RocksDB's native library can be loaded only once.
    var libraries = loader(builds.getLast(), false, ClassLoader.getPlatformClassLoader());
    var sides = new ArrayList<Supplier<?>>();
    for (Path build : builds) {
      Class<?> side = loader(build, true, libraries).loadClass(Duel.class.getName());
      sides.add(
          (Supplier<?>)
              side.getConstructor(String[].class, Path.class)
                  .newInstance(arguments, folder.resolve("build-" + sides.size())));
    }
    int warm = warmUp / MeasuredCluster.WINDOW;
    int windows = Math.ceilDiv(timed, MeasuredCluster.WINDOW);
    var costs = new double[sides.size()][windows][];
    for (int window = -warm; window < windows; window++) {
      for (int side = 0; side < sides.size(); side++) {
        costs[side][Math.max(0, window)] = (double[]) sides.get(side).get();
      }
    }
    for (int side = 0; side < sides.size(); side++) {
      print(builds.get(side), costs[side], costs[0]);
      ((AutoCloseable) sides.get(side)).close();
    }
  }

  private static ClassLoader loader(Path build, boolean ours, ClassLoader parent)
      throws IOException {
    var urls = new ArrayList<URL>();
    if (ours) {
      urls.add(build.resolve("classes").toUri().toURL());
    }
    try (var jars = Files.list(build.resolve("lib"))) {
      for (Path jar : jars.toList()) {
        if (jar.getFileName().toString().startsWith("piecewise-") == ours) {
          urls.add(jar.toUri().toURL());
        }
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), parent);
  }

  private static void print(Path build, double[][] own, double[][] first) {
    int count = own.length;
    double[] change = sorted(count, window -> 100 * (own[window][0] / first[window][0] - 1));
    System.out.printf(
        "%6.1f µs %5.1f KB %+6.1f%% (quartiles %+.1f, %+.1f)  %s%n",
        sorted(count, window -> own[window][0])[count / 2] / 1e3,
        sorted(count, window -> own[window][1])[count / 2] / 1e3,
        change[count / 2],
        change[count / 4],
        change[3 * count / 4],
        build);
  }

  private static double[] sorted(int count, IntToDoubleFunction value) {
    return IntStream.range(0, count).mapToDouble(value).sorted().toArray();
  }
}
