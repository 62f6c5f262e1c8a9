package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CpuAffinityTest {
  private static CpuAffinity range(int first, int count) {
    return new CpuAffinity(IntStream.range(first, first + count).boxed().toList());
  }

  @Test
  void clustersOfEverySizeCoverTheSameCoresAndLeaveSomeToClients() {
    for (int nodes = 2; nodes <= 15; nodes++) {
      int count = nodes;
      List<Integer> taken =
          IntStream.range(0, count)
              .mapToObj(node -> range(8, 32).shareOf(node, count).orElseThrow())
              .flatMap(share -> share.cores().stream())
              .toList();
      assertThat(taken).hasSameElementsAs(range(8, 30).cores());
      assertThat(taken).allMatch(core -> Collections.frequency(taken, core) <= 2);
    }
  }

  @Test
  void nodesWithFewCoresOrNoNeighbourAreLeftFree() {
    assertThat(range(0, 5).shareOf(0, 3)).isEmpty();
    assertThat(range(0, 32).shareOf(0, 16)).isEmpty();
    assertThat(range(0, 32).shareOf(0, 1)).isEmpty();
    assertThat(range(0, 6).shareOf(2, 3)).contains(range(4, 2));
  }

  @Test
  void onlyLoopsAndWorkersAreConfined() throws Exception {
    CpuAffinity all = CpuAffinity.of(ProcessHandle.current()).orElseThrow();
    CpuAffinity share = range(all.cores().getLast(), 1);
    assertThat(afterApplying(share, "loop-3-1")).isEqualTo(share);
    assertThat(afterApplying(share, "loop-worker-4-1")).isEqualTo(share);
    assertThat(afterApplying(share, "log-writer")).isEqualTo(all);
  }

  private static CpuAffinity afterApplying(CpuAffinity share, String thread) throws Exception {
    String script = "printf %s $0 >/proc/$$/comm; echo named; read -r _";
    Process process = new ProcessBuilder("bash", "-c", script, thread).start();
    try {
      assertThat(process.inputReader().readLine()).isEqualTo("named");
      share.applyToLoopsOf(process.toHandle());
      return CpuAffinity.of(process.toHandle()).orElseThrow();
    } finally {
      process.destroyForcibly();
    }
  }
}
