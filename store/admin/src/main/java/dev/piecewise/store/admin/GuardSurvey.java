package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.frontend.acl.GuardList;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Asks nodes which guards they enforce. */
record GuardSurvey(ClusterSnapshot cluster, ClusterSecret secret) {
  private static final int AT_ONCE = 64;

  /** What a node of a release without guards has. */
  private static final GuardList NONE = new GuardList(Long.MIN_VALUE, List.of());

  /** Empty if no node can tell. It does not need the directory. */
  Optional<GuardList> latest() {
    return cluster.reports().keySet().stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, this::askUnlessSilent))
        .flatMap(Optional::stream)
        .max(Comparator.comparingLong(GuardList::epoch));
  }

  /** The nodes that may let a write in by guards from before this epoch. */
  List<Integer> behind(long epoch) {
    return cluster.config().ids().stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE, (Integer id) -> Optional.of(id).filter(_ -> isBehind(id, epoch))))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Only a node's own answer counts. One that is silent, or whose port seems closed, may be paused
   * or cut off. Even if its lease has run out, it may get a new one before it hears of the guards.
   */
  private boolean isBehind(int node, long epoch) {
    return askUnlessSilent(node).filter(it -> it.epoch() >= epoch).isEmpty();
  }

  private Optional<GuardList> askUnlessSilent(int node) {
    try {
      return ask(node);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private Optional<GuardList> ask(int node) throws IOException {
    try (var client = Operators.connect(cluster.config(), node, secret, Operators.SILENCE)) {
      return switch (client.call("PIECEWISE", "GUARDS")) {
        case Reply.Bulk(String json) -> Optional.of(Json.readReply(json, GuardList.class));
        case Reply.Failure(String text) when text.startsWith("ERR PIECEWISE takes") ->
            Optional.of(NONE);
        default -> Optional.empty();
      };
    }
  }
}
