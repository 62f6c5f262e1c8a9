package dev.piecewise.store.admin;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.recovery.MarkedIds;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.util.Comparator;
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
   * Returns whether each id is marked, or on the disk of every replica of its shard.
   */
  boolean send(List<SurvivingReplicas> groups) {
    return send(List.copyOf(unconfirmed.keySet()), groups);
  }

  /** For ids that are too many to keep. Those that a leader marks at once take no more room. */
  void addAndSend(List<String> ids, List<SurvivingReplicas> groups) {
    ids.forEach(this::add);
    send(ids, groups);
  }

  private boolean send(List<String> ids, List<SurvivingReplicas> groups) {
    boolean stored = true;
    for (SurvivingReplicas shard : groups) {
      SlotRange slots = shard.group().slots();
      List<List<String>> pages =
          ids.stream()
              .filter(unconfirmed::containsKey)
              .filter(id -> slots != null && slots.contains(unconfirmed.get(id)))
              .gather(Gatherers.windowFixed(IDS_IN_A_STEP))
              .toList();
      List<ReplicaLog> leaderFirst =
          shard.logs().stream().sorted(Comparator.comparing(it -> !it.leading())).toList();
      for (List<String> page : pages) {
        for (ReplicaLog replica : leaderFirst) {
          stored &= send(page.stream().filter(unconfirmed::containsKey).toList(), replica);
        }
      }
    }
    return stored;
  }

  private boolean send(List<String> ids, ReplicaLog replica) {
    if (ids.isEmpty()) {
      return true;
    }
    List<?> step = Stream.concat(Stream.of("UNCERTAIN", replica.group()), ids.stream()).toList();
    MarkedIds marked = nodes.apply(replica.node(), step);
    if (replica.leading()) {
      marked.ids().forEach(unconfirmed::remove);
    }
    return marked.restStored();
  }
}
