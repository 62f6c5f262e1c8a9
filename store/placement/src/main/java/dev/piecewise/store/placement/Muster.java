package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Chart;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Brings every node to the latest chart that any has, before an operator vouches for a disk.
 *
 * <p>A vouched directory may have lost its last changes. Were it to make others first, an epoch
 * would mean two things, and a node that came back could be told to erase a shard that had moved to
 * it. One node may stay away, as the one that is gone for good: it can cost a shard one replica.
 */
final class Muster {
  private final Post.Call name;

  /** By node, the epoch of the chart that it has on disk. */
  private final TreeMap<Integer, Long> present = new TreeMap<>();

  /** How much longer the last node is waited for. */
  private int graceTicks;

  Muster(Post.Call name, int graceTicks) {
    this.name = name;
    this.graceTicks = graceTicks;
  }

  void call(Chart chart, int nodes, Context context) {
    graceTicks = Math.max(0, graceTicks - 1);
    var call = new Post.RollCall(context.self().node(), chart, name);
    absent(chart, nodes).forEach(node -> context.send(Post.HOST.at(node), call));
  }

  void hear(Post.Present answer) {
    if (answer.call().equals(name)) {
      present.put(answer.node(), answer.durable());
    }
  }

  /** The nodes that are still waited for. */
  List<Integer> awaited(Chart chart, int nodes) {
    List<Integer> absent = absent(chart, nodes);
    return absent.size() == 1 && graceTicks == 0 ? List.of() : absent;
  }

  private List<Integer> absent(Chart chart, int nodes) {
    return IntStream.range(0, nodes)
        .filter(node -> present.getOrDefault(node, Long.MIN_VALUE) < chart.epoch())
        .boxed()
        .toList();
  }
}
