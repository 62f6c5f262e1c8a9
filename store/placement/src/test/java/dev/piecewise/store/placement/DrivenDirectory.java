package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;

/** The directory's leader on node 0, second by second, among hosts and shards that obey at once. */
final class DrivenDirectory {
  static final int REPAIR_SECONDS = 10;

  private record Sent(Ref<?> to, Object message) {}

  final Set<Integer> dead = new HashSet<>();

  /** Nodes that still report, but hear of no later topology than the one with this epoch. */
  final Map<Integer, Long> stuckAt = new HashMap<>();

  /** Founders whose own topology has them at their former addresses. */
  final Set<Integer> moved = new HashSet<>();

  /** Nodes that only the directory reaches. */
  final Set<Integer> cutOff = new HashSet<>();

  /** Whether parents have handed their slots over. Either way, no split ends by itself. */
  boolean handedOver;

  /** Whether shards answer the orders to move. */
  boolean movesEnd = true;

  /** The witnesses' latest record, or null. */
  TopologyRecord witnessed;

  /** Whether the witnesses keep silent. They answer the last request once they no longer do. */
  boolean witnessesHang;

  boolean lacksLease;
  long highestEpochTold;

  /** What each node reports each second, or null for nothing. */
  IntFunction<DirectoryProtocol.LoadReport> load;

  /** What each node says of its disk, or null for nothing. */
  IntFunction<DirectoryProtocol.DiskSpace> space =
      _ -> new DirectoryProtocol.DiskSpace(1, 0, List.of());

  /** To its table. */
  int writes;

  private final Queue<Sent> sent = new ArrayDeque<>();
  private final Map<Long, ChangeOutcome> outcomes = new HashMap<>();
  private final Context context = context();
  private final PlacementSettings settings;
  private final TopologyStore topologyStore;
  private DirectoryLeader directoryLeader;
  private long requests;
  private Identity.Put unanswered;

  /** The directory is on nodes 0, 1 and 2. Nothing is balanced. */
  DrivenDirectory(int nodes, List<List<Integer>> shards) {
    this(nodes, shards, Optional.empty());
  }

  DrivenDirectory(int nodes, List<List<Integer>> shards, Optional<Integer> balanceAfterSeconds) {
    this(PlacementScenario.of(nodes, List.of(0, 1, 2), shards).founding(), balanceAfterSeconds);
  }

  DrivenDirectory(Topology founding, Optional<Integer> balanceAfterSeconds) {
    this(founding, PlacementSettings.production(REPAIR_SECONDS, balanceAfterSeconds));
  }

  DrivenDirectory(Topology founding, PlacementSettings given) {
    settings = given.countingBytes();

    topologyStore = new TopologyStore(1, founding, List.of(), settings);
    directoryLeader = new DirectoryLeader(topologyStore, settings);
    pass(1);
  }

  /** A new leader knows only what is in the table. */
  void elect() {
    directoryLeader = new DirectoryLeader(topologyStore, settings);
  }

  List<Integer> shardsAwaitingRoom() {
    return directoryLeader.shardsAwaitingRoom();
  }

  Topology topology() {
    return topologyStore.committed();
  }

  List<Integer> hostsOf(int group) {
    return topology().group(group).orElseThrow().hosts();
  }

  /** Returns the request's id. */
  long ask(TopologyChange topologyChange) {
    directoryLeader.take(
        new Placement.Ask(++requests, topologyChange, Placement.CLIENT.at(0)), context);
    pass(1);
    return requests;
  }

  /** The node's replica of the users offers these. */
  void recall(UserList users) {
    directoryLeader.recall(users, context);
    deliver();
  }

  /** Null while the request is open. */
  ChangeOutcome outcomeOf(long request) {
    return outcomes.get(request);
  }

  void hear(Resharding.Report report) {
    directoryLeader.hear(report, context);
  }

  void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      if (unanswered != null) {
        put(unanswered);
      }
      directoryLeader.remind(DirectoryLeader.Reminder.TICK, context);
      deliver();
      for (var clusterMember : topology().members()) {
        if (!dead.contains(clusterMember.id())) {
          if (load != null) {
            directoryLeader.hear(load.apply(clusterMember.id()));
          }
          long epoch = stuckAt.getOrDefault(clusterMember.id(), topology().epoch());
          directoryLeader.hear(
              new DirectoryProtocol.Heartbeat(
                  clusterMember.id(),
                  clusterMember.addresses(),
                  epoch,
                  epoch,
                  Optional.empty(),
                  List.of(),
                  Optional.ofNullable(space.apply(clusterMember.id())),
                  moved.contains(clusterMember.id())),
              context);
        }
      }
      directoryLeader.remind(DirectoryLeader.Reminder.RESEND, context);
      deliver();
    }
  }

  private void deliver() {
    for (Sent next = sent.poll(); next != null; next = sent.poll()) {
      switch (next.message()) {
        case Table.Write _ -> {
          writes++;
          directoryLeader.written(context);
        }
        case Identity.Put put -> put(put);
        case Table.ConfirmLeadership question ->
            directoryLeader.confirmed(question.number(), context);
        case DirectoryProtocol.TopologyUpdate news ->
            highestEpochTold = Math.max(highestEpochTold, news.changes().epoch());
        case Table.ChangeMembers change -> directoryLeader.moved(change.epoch(), context);
        case DirectoryProtocol.ForwardedReply(_, var answer) ->
            outcomes.put(answer.id(), answer.outcome());
        case DirectoryProtocol.ReachabilityProbe reachabilityProbe
            when !cutOff.contains(reachabilityProbe.newcomer()) ->
            directoryLeader.hear(reachabilityProbe);
        case DirectoryProtocol.CatchUp(int group, long epoch) when catchesUp(group) ->
            directoryLeader.hear(new DirectoryProtocol.CaughtUp(epoch), context);
        case Resharding.Order order -> obey(order, next.to());
        default -> {}
      }
    }
  }

  private boolean catchesUp(int id) {
    ReplicaGroup group = topology().group(id).orElseThrow();
    return id == ReplicaGroup.DIRECTORY
        || (movesEnd
            && !dead.containsAll(group.members())
            && Collections.disjoint(group.destination(), cutOff));
  }

  private void put(Identity.Put put) {
    unanswered = witnessesHang ? put : null;
    if (witnessesHang) {
      return;
    }
    TopologyRecord record = put.record();
    if (witnessed == null || record.position() > witnessed.position()) {
      witnessed = record;
    }
    directoryLeader.hear(
        witnessed.equals(record)
            ? new Identity.Written(record)
            : new Identity.Superseded(record, witnessed),
        context);
  }

  private void obey(Resharding.Order order, Ref<?> replica) {
    ReplicaGroup shard = topology().group(ReplicaGroup.idOf(replica.name())).orElseThrow();
    int leader = shard.members().stream().filter(it -> !dead.contains(it)).findFirst().orElse(-1);
    if (replica.node() != leader) {
      return;
    }
    switch (order) {
      case Resharding.CancelSplit off when !handedOver ->
          hear(new Resharding.SplitCancelled(shard.id(), off.epoch()));
      case Resharding.Move move when movesEnd && Collections.disjoint(move.members(), cutOff) ->
          hear(new Resharding.Moved(shard.id(), move.epoch()));
      case Resharding.QuerySize _ ->
          hear(new Resharding.SizeReport(shard.id(), leader, Optional.empty(), 0, 0));
      default -> {}
    }
  }

  private Context context() {
    return (Context)
        Proxy.newProxyInstance(
            Context.class.getClassLoader(),
            new Class<?>[] {Context.class},
            (_, call, arguments) ->
                switch (call.getName()) {
                  case "self" ->
                      arguments == null
                          ? DirectoryProtocol.directoryAt(0)
                          : DirectoryProtocol.directoryAt(0).as((Interface<?>) arguments[0]);
                  case "send" -> sent.add(new Sent((Ref<?>) arguments[0], arguments[1]));
                  case "lacksLease" -> lacksLease;
                  case "setTimer", "mark" -> null;
                  default -> throw new UnsupportedOperationException(call.getName());
                });
  }
}
