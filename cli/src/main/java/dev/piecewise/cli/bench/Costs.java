package dev.piecewise.cli.bench;

import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.node.NodeReport;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * What the nodes spent on a load. Reads and declines are charged to the commits.
 *
 * @param loadCpuMicrosPerCommit what the load generator spent
 * @param marks how often the nodes took each named branch
 * @param leaderChanges elections won. The benchmark injects no faults, so unless someone else did,
 *     each was needless
 * @param nodesMissed nodes that were down or restarted, whose costs are unknown and left out
 */
public record Costs(
    double cpuMicrosPerCommit,
    double loadCpuMicrosPerCommit,
    double writtenBytesPerCommit,
    long residentBytes,
    long largestPeakResidentBytes,
    long leaderChanges,
    int nodesMissed,
    Map<String, Long> marks,
    HostUsage host) {
  static final Costs UNKNOWN = new Costs(0, 0, 0, 0, 0, 0, 0, Map.of(), HostUsage.UNKNOWN);

  static Costs between(
      ClusterSnapshot before,
      ClusterSnapshot after,
      Duration loadCpu,
      long commits,
      HostUsage host) {
    List<NodeReport> steady =
        after.reports().values().stream()
            .filter(now -> before.reports().containsKey(now.id()))
            .filter(now -> before.reports().get(now.id()).pid() == now.pid())
            .toList();
    var marks = new TreeMap<String, Long>();
    for (NodeReport node : steady) {
      Map<String, Long> earlier = before.reports().get(node.id()).marks();
      node.marks()
          .forEach(
              (name, now) -> marks.merge(name, now - earlier.getOrDefault(name, 0L), Long::sum));
    }
    marks.values().removeIf(count -> count == 0);
    return new Costs(
        1e3 * growth(before, steady, node -> node.usage().cpuMillis()) / commits,
        1e3 * loadCpu.toMillis() / commits,
        (double) growth(before, steady, node -> node.usage().writtenBytes()) / commits,
        steady.stream().mapToLong(node -> node.usage().residentBytes()).sum(),
        steady.stream().mapToLong(node -> node.usage().peakResidentBytes()).max().orElse(0),
        growth(before, steady, NodeReport::elections),
        after.config().nodes().size() - steady.size(),
        marks,
        host);
  }

  void print(PrintWriter out) {
    out.printf(
        "For each commit the nodes used %,.0f microseconds of CPU and wrote %,.0f bytes;"
            + " the load used %,.0f.%n"
            + "They hold %,d MiB, and the largest peaked at %,d MiB. Leader changes: %d.%n",
        cpuMicrosPerCommit,
        writtenBytesPerCommit,
        loadCpuMicrosPerCommit,
        residentBytes >> 20,
        largestPeakResidentBytes >> 20,
        leaderChanges);
    host.print(out);
    if (nodesMissed > 0) {
      out.printf("That leaves out %d nodes, which were down or restarted.%n", nodesMissed);
    }
  }

  private static long growth(
      ClusterSnapshot before, List<NodeReport> after, ToLongFunction<NodeReport> counter) {
    return after.stream()
        .mapToLong(
            now -> counter.applyAsLong(now) - counter.applyAsLong(before.reports().get(now.id())))
        .sum();
  }
}
