package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A host starts on Tuesday's disk, after a split, and hears the directory of Wednesday. */
class AbandonedTopologyTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final int SELF = 2;
  private static final int CHILD = 1;
  private static final long INCARNATION = 1;
  private static final Topology MONDAY =
      Topology.founding(
          ALL.stream().map(AbandonedTopologyTest::member).toList(),
          ALL,
          ShardMap.even(List.of(ALL)));
  private static final TopologyTimelines WEDNESDAY =
      new TopologyTimelines(
          List.of(
              new TopologyTimelines.TimelineId(
                  new RecoveryPoint(5, 0, 0, 7, 0, false), ALL.size(), false)));
  private static final TopologyTimelines RECOVERED =
      new TopologyTimelines(
          List.of(
              new TopologyTimelines.TimelineId(
                  new RecoveryPoint(5, 0, 0, 8, 0, true), ALL.size(), true)));

  private final TreeMap<Bytes, Object> rows =
      new TreeMap<>(NodeAgent.foundingRows(split(100), SELF));
  private final List<Object> toldToChild = new ArrayList<>();
  private final Context context = context();
  private NodeAgent nodeAgent;

  @Test
  void aTopologyWithTheSameEpochsAndNodesIsReplacedToo() {
    restartAfterHearing(split(200));
    assertThat(nodeAgent.status().topology()).isEqualTo(split(200));
  }

  @Test
  void aChildIsNotFoundedOnTheReplicaOfAnotherWithItsId() {
    ReplicaGroup child = ReplicaGroup.unborn(CHILD, ALL, new ReplicaGroup.Bootstrapping(0, 200));
    restartAfterHearing(MONDAY.with(new Topology(1, List.of(), List.of(child.inEpoch(1)))));
    assertThat(toldToChild).contains(new ReplicaLifecycle.Leave(true));
    assertThat(toldToChild).doesNotContain(new ReplicaLifecycle.Bootstrap(ALL));

    nodeAgent.receive(new ReplicaLifecycle.Left(CHILD), context);
    assertThat(toldToChild).contains(new ReplicaLifecycle.Bootstrap(ALL));

    start();
    assertThat(toldToChild).doesNotContain(new ReplicaLifecycle.Leave(true));
  }

  @Test
  void aRecoveryIsRememberedAfterAnyNumberOfRestarts() {
    TopologyTimelines topologyTimelines = RECOVERED;
    for (int restart = 0; restart < 40; restart++) {
      topologyTimelines =
          topologyTimelines.naming(
              List.of(new RecoveryPoint(10 + restart, 0, 0, restart, 0, false)), MONDAY);
    }
    assertThat(topologyTimelines.eras()).containsAll(RECOVERED.eras());
  }

  private void restartAfterHearing(Topology topology) {
    start();
    nodeAgent.receive(
        new DirectoryProtocol.TopologyUpdate(
            topology.fingerprint(), topology, 0, Optional.of(INCARNATION), WEDNESDAY),
        context);
    start();
  }

  private void start() {
    toldToChild.clear();
    nodeAgent =
        new NodeAgent(
            new NodeAgent.Setting(
                MONDAY,
                0,
                member(SELF).addresses(),
                List.of(),
                List.of(),
                List.of(),
                MarkHistory.End.STOPPED),
            PlacementSettings.production(60, Optional.empty()));
    nodeAgent.start(context);
  }

  private static Topology split(int at) {
    ReplicaGroup parent =
        MONDAY
            .group(0)
            .orElseThrow()
            .owning(
                new ReplicaGroup.OwnedSlots(
                    SlotRange.ALL.below(at), ReplicaGroup.NO_PARENT, ShardMap.FOUNDING));
    ReplicaGroup child =
        ReplicaGroup.unborn(CHILD, ALL, new ReplicaGroup.Bootstrapping(0, at))
            .owning(new ReplicaGroup.OwnedSlots(SlotRange.ALL.from(at), 0, 2));
    return MONDAY.with(new Topology(4, List.of(), List.of(parent.inEpoch(3), child.inEpoch(4))));
  }

  private static ClusterMember member(int id) {
    var addresses = new ClusterMember.Addresses("client " + id, "peer " + id);
    return new ClusterMember(id, ShardMap.FOUNDING, addresses, ClusterMember.Role.HOLDER);
  }

  private Context context() {
    Disk disk =
        stub(
            Disk.class,
            (_, call, arguments) ->
                switch (call.getName()) {
                  case "get" -> rows.get(arguments[0]);
                  case "scan" ->
                      rows.entrySet().stream()
                          .map(row -> new Disk.Row(row.getKey(), row.getValue()))
                          .toList();
                  case "write" -> write((List<?>) arguments[0]);
                  case "sync" -> null;
                  default -> throw new UnsupportedOperationException(call.getName());
                });
    var child = ReplicaLifecycle.TENANT.at(SELF, ReplicaGroup.nameOf(CHILD));
    return stub(
        Context.class,
        (_, call, arguments) ->
            switch (call.getName()) {
              case "self" -> DirectoryProtocol.HOST.at(SELF);
              case "disk" -> disk;
              case "incarnation" -> INCARNATION;
              case "clockMillis" -> 0L;
              case "isDiskHung" -> false;
              case "create" -> ReplicaLifecycle.TENANT.at(SELF, (String) arguments[1]);
              case "send" -> arguments[0].equals(child) && toldToChild.add(arguments[1]);
              case "setTimer", "mark" -> null;
              default -> throw new UnsupportedOperationException(call.getName());
            });
  }

  private Object write(List<?> changes) {
    for (Object change : changes) {
      switch ((Disk.Change) change) {
        case Disk.Put(var key, var value) -> rows.put(key, value);
        case Disk.Delete(var key) -> rows.remove(key);
        case Disk.DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
      }
    }
    return null;
  }

  private static <T> T stub(Class<T> face, InvocationHandler handler) {
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }
}
