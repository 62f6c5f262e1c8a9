package dev.piecewise.checker.packed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.search.Checker;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each case has a JVM with an old generation of 96 MB, which is never nearly full. But an array of
 * 60 MB does not fit in the rest, and so stays in the young generation.
 */
public class FullHeapTest {
  private static final Interface<Object> FACE = Interface.of("counter", Object.class);
  private static final int ARRAY_BYTES = 60 << 20;
  private static final List<byte[]> HELD = new ArrayList<>();

  static final class Counter implements Machine<Object> {
    long count;

    @Override
    public void start(Context context) {
      context.soon(count++);
    }

    @Override
    public void remind(Object reminder, Context context) {
      start(context);
    }

    @Override
    public void receive(Object message, Context context) {}
  }

  public static void main(String[] work) {
    Options options = Options.standard().threads(2).memoryBytes(Long.MAX_VALUE / 2);
    try (var workerPool = new WorkerPool(options)) {
      HELD.add(new byte[40 << 20]);
      System.gc();
      if (work[0].equals("a table that grows")) {
        var stateSet = new StateSet(workerPool, options);
        stateSet.table = new long[(int) (ARRAY_BYTES / 1.8 / Long.BYTES)];
        stateSet.size.set(stateSet.table.length);
        stateSet.grow();
      } else {
        HELD.add(new byte[ARRAY_BYTES]);
        Check endless =
            Check.named("endless")
                .of(Piece.real("counter").bind(_ -> new Counter(), FACE).start(FACE.at(0)))
                .search(Search.deep(Bounds.standard(), 1L << 50, 5));
        System.out.println(new Checker(endless, options).runUnconfirmed().report());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a table that grows", "a deep search"})
  void workEndsForWantOfMemory(String work, @TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseParallelGC",
            "-XX:-UseAdaptiveSizePolicy",
            "-XX:+EnableDynamicAgentLoading",
            "-Xms192m",
            "-Xmx192m",
            "-Xmn96m",
            "-cp",
            System.getProperty("java.class.path"),
            FullHeapTest.class.getName(),
            work);
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(Duration.ofMinutes(2))).as("it ends").isTrue();
      assertThat(Files.readString(output)).contains(ResourceLimits.OUT_OF_MEMORY);
    } finally {
      process.destroyForcibly();
    }
  }
}
