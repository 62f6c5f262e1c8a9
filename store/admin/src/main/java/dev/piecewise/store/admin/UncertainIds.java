package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.server.node.MarkedIds;
import dev.piecewise.store.server.node.RecoveryState.ReplicaLog;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Has the shards record that the transactions which {@code recover} lists are uncertain. */
final class UncertainIds {
  private static final int IDS_IN_A_STEP = 256;

  private final BiFunction<Integer, List<?>, MarkedIds> nodes;

  /** The slot of each id, in hexadecimal, whose new outcome no leader has shown yet. */
  private final Map<String, Integer> unconfirmed = new TreeMap<>();

  UncertainIds(BiFunction<Integer, List<?>, MarkedIds> nodes) {
    this.nodes = nodes;
  }

  void add(String hex) {
    unconfirmed.put(hex, Slots.of(Bytes.wrap(HexFormat.of().parseHex(hex))));
  }

  boolean areConfirmed() {
    return unconfirmed.isEmpty();
  }

  /**
   * Tells every replica, so that a shard which is yet to be restarted never serves without them.
   */
  void send(List<SurvivingReplicas> groups) {
    for (SurvivingReplicas shard : groups) {
      SlotRange slots = shard.group().slots();
      if (slots != null) {
        List<String> ids =
            unconfirmed.keySet().stream()
                .filter(id -> slots.contains(unconfirmed.get(id)))
                .toList();
        ids.stream()
            .gather(Gatherers.windowFixed(IDS_IN_A_STEP))
            .forEach(page -> shard.logs().forEach(replica -> send(page, replica)));
      }
    }
  }

  private void send(List<String> ids, ReplicaLog replica) {
    List<?> step = Stream.concat(Stream.of("UNCERTAIN", replica.group()), ids.stream()).toList();
    MarkedIds marked = nodes.apply(replica.node(), step);
    if (replica.leading()) {
      marked.ids().forEach(unconfirmed::remove);
    }
  }
}
