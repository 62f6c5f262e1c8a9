package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host with no replicas, driven by hand. */
class NodeAgentTest {
  private static final int SELF = 1;
  private static final int REMOVED = 2;
  private static final LogDependency PLACE = new LogDependency(0, 1, 1, 1, 1);
  private static final LogDependency END = new LogDependency(1, 1, 1, 1, 1);

  private final List<Object> addressees = new ArrayList<>();
  private final List<Object> messages = new ArrayList<>();
  private final List<Object> timers = new ArrayList<>();
  private boolean diskHung;

  @Test
  void aHostThatHearsTheDirectoryTellsRemovedNodesToo() {
    tickOnce();
    assertThat(addressees).contains(DirectoryProtocol.HOST.at(REMOVED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostReportsUnlessItsDiskHangs(boolean hung) {
    diskHung = hung;
    tickOnce();
    assertThat(addressees.contains(DirectoryProtocol.directoryAt(0))).isEqualTo(!hung);
  }

  /** B2013. */
  @ParameterizedTest
  @ValueSource(strings = {"client 1", "a former address"})
  void aHostReportsThatItsFoundingEntryIsOutOfDate(String stored) {
    var addresses = new ClusterMember.Addresses(stored, "peer 1");
    var entry = new ClusterMember(SELF, ShardMap.FOUNDING, addresses, ClusterMember.Role.HOLDER);

    NodeAgent nodeAgent =
        startOn(founding(REMOVED).with(new Topology(ShardMap.FOUNDING, List.of(entry), List.of())));
    messages.clear();
    nodeAgent.remind(timers.getFirst(), context());

    assertThat(sent(DirectoryProtocol.Heartbeat.class).orElseThrow().hasMoved())
        .isEqualTo(!entry.equals(member(SELF)));
  }

  @Test
  void theNewcomersOfAMoveAreAskedToCorroborateToo() {
    int newcomer = REMOVED + 1;
    Topology founding = founding(newcomer);
    ReplicaGroup moving = founding.group(0).orElseThrow().aimedAt(List.of(newcomer)).inEpoch(1);
    var topology =
        new Topology(
            1,
            founding.members(),
            List.of(founding.group(ReplicaGroup.DIRECTORY).orElseThrow(), moving));

    NodeAgent nodeAgent = startOn(topology);
    nodeAgent.receive(new ReplicaLifecycle.DependenciesUnverified(1, List.of(PLACE)), context());
    nodeAgent.remind(timers.getLast(), context());

    assertThat(addressees)
        .containsExactly(DirectoryProtocol.HOST.at(0), DirectoryProtocol.HOST.at(newcomer));
  }

  @Test
  void oneQuestionServesAllReplicasAndEachHearsOnlyOfWhatIsHeld() {
    NodeAgent nodeAgent = startOn(founding(REMOVED));
    for (int group = 1; group <= 100; group++) {
      nodeAgent.receive(
          new ReplicaLifecycle.DependenciesUnverified(group, List.of(PLACE.after(group))),
          context());
    }
    nodeAgent.remind(timers.getLast(), context());
    assertThat(addressees).containsExactly(DirectoryProtocol.HOST.at(0));

    addressees.clear();
    nodeAgent.receive(new DirectoryProtocol.HeldPosition(PLACE.after(2), 0), context());
    nodeAgent.receive(new DirectoryProtocol.HeldPosition(PLACE.after(100), REMOVED), context());
    nodeAgent.remind(timers.getLast(), context());

    assertThat(addressees)
        .containsExactly(
            Log.REPLICA.at(SELF, "1"), Log.REPLICA.at(SELF, "2"), DirectoryProtocol.HOST.at(0));
  }

  @Test
  void aLogIsResumedOnceMostOfEachShardHaveAnsweredThisRound() {
    NodeAgent nodeAgent = canvassingHost();
    nodeAgent.receive(
        new DirectoryProtocol.RollbackCheckReply(List.of(), true, 1, false, 0, 3, round() - 1),
        context());
    answer(nodeAgent, 0, true);
    assertThat(outcomeAfterAPause(nodeAgent)).isEmpty();
    answer(nodeAgent, 3, true);
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  @Test
  void oneObjectionFromARunningReplicaIsEnough() {
    NodeAgent nodeAgent = canvassingHost();
    answer(nodeAgent, 0, true);
    answer(nodeAgent, 3, true, END.shard());
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, true));
  }

  @Test
  void anObjectionFromARestartedReplicaLeavesTheMatterToItsSilentPeer() {
    NodeAgent nodeAgent = canvassingHost();
    answer(nodeAgent, 0, true);
    answer(nodeAgent, 3, false, END.shard());
    assertThat(outcomeAfterAPause(nodeAgent)).isEmpty();
    answer(nodeAgent, 4, false, END.shard());
    assertThat(outcomeAfterAPause(nodeAgent))
        .contains(new Log.RollbackCheckResult(END, false, List.of(SlotRange.ALL)));
  }

  /** The commit may have been on the silent one, and on a disk that has gone back. */
  @Test
  void soDoesAnyAnswerFromOneWhosePeersMayHaveKeptRunning() {
    NodeAgent nodeAgent = canvassingHost();
    answer(nodeAgent, 0, true);
    answer(nodeAgent, 3, false);
    addressees.clear();
    assertThat(outcomeAfterAPause(nodeAgent)).isEmpty();
    assertThat(addressees)
        .containsExactlyInAnyOrder(DirectoryProtocol.HOST.at(3), DirectoryProtocol.HOST.at(4));

    answer(nodeAgent, 3, true);
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  @Test
  void aRunningShardIsAwaitedUntilItsLatestLeaderHasAnswered() {
    NodeAgent nodeAgent = canvassingHost();
    answerIn(1, false, 0, nodeAgent);
    answerIn(1, false, 3, nodeAgent);
    addressees.clear();
    assertThat(outcomeAfterAPause(nodeAgent)).isEmpty();
    assertThat(addressees)
        .contains(
            DirectoryProtocol.HOST.at(0),
            DirectoryProtocol.HOST.at(3),
            DirectoryProtocol.HOST.at(4));

    answerIn(2, true, 0, nodeAgent);
    answerIn(3, false, 3, nodeAgent);
    assertThat(outcomeAfterAPause(nodeAgent)).isEmpty();

    answerIn(3, true, 3, nodeAgent);
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  @Test
  void aLeaderThatItCannotReachIsAskedByItsFollowers() {
    NodeAgent follower = startOn(founding(REMOVED));
    NodeAgent nodeAgent = canvassingHost();
    answerIn(1, false, 0, nodeAgent);
    answerIn(1, false, 3, nodeAgent);
    outcomeAfterAPause(nodeAgent);
    DirectoryProtocol.IndirectRollbackCheck detour =
        sent(DirectoryProtocol.IndirectRollbackCheck.class).orElseThrow();
    assertThat(detour.silent()).isEqualTo(4);

    addressees.clear();
    follower.receive(
        new DirectoryProtocol.IndirectRollbackCheck(
            new DirectoryProtocol.RollbackCheck(detour.canvass().ends(), 7, round(), List.of()), 4),
        context());
    answerIn(1, true, 4, follower);

    assertThat(addressees)
        .containsExactly(DirectoryProtocol.HOST.at(4), DirectoryProtocol.HOST.at(7));
    nodeAgent.receive(messages.getLast(), context());
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  @Test
  void evenIfOnlyOneOfThemHasKeptRunning() {
    NodeAgent nodeAgent = canvassingHost();
    answerIn(1, false, 0, nodeAgent);
    answer(nodeAgent, 3, false);
    outcomeAfterAPause(nodeAgent);
    assertThat(sent(DirectoryProtocol.IndirectRollbackCheck.class)).isPresent();
  }

  @Test
  void afterAPowerCutOneSilentNodeDelaysNothing() {
    NodeAgent nodeAgent = canvassingHost();
    answer(nodeAgent, 0, false);
    answer(nodeAgent, 3, false);
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  @Test
  void lostNodesAreNotAwaited() {
    NodeAgent nodeAgent = canvassingHost();
    nodeAgent.receive(new DirectoryProtocol.NodesLost(List.of(3, 4)), context());
    assertThat(outcomeAfterAPause(nodeAgent)).contains(new Log.RollbackCheckResult(END, false));
  }

  /** Shard 0 is on nodes 0, 3 and 4. */
  private NodeAgent canvassingHost() {
    List<ClusterMember> members = IntStream.range(0, 5).mapToObj(NodeAgentTest::member).toList();
    NodeAgent nodeAgent =
        startOn(Topology.founding(members, List.of(0), ShardMap.even(List.of(List.of(0, 3, 4)))));
    nodeAgent.receive(
        new ReplicaLifecycle.RollbackCheckNeeded(new LogExtent(END, List.of(), 0)), context());
    return nodeAgent;
  }

  /** Node 0 leads, if it has kept running. */
  private void answer(NodeAgent nodeAgent, int node, boolean trusted, Integer... against) {
    boolean leading = trusted && node == 0;
    nodeAgent.receive(
        new DirectoryProtocol.RollbackCheckReply(
            List.of(against), trusted, 1, leading, 0, node, round()),
        context());
  }

  private void answerIn(long term, boolean leading, int node, NodeAgent nodeAgent) {
    nodeAgent.receive(
        new DirectoryProtocol.RollbackCheckReply(List.of(), true, term, leading, 0, node, round()),
        context());
  }

  private long round() {
    return sent(DirectoryProtocol.RollbackCheck.class).orElseThrow().round();
  }

  private Optional<Log.RollbackCheckResult> outcomeAfterAPause(NodeAgent nodeAgent) {
    nodeAgent.remind(timers.getLast(), context());
    return sent(Log.RollbackCheckResult.class);
  }

  private <M> Optional<M> sent(Class<M> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  private void tickOnce() {
    startOn(founding(REMOVED)).remind(timers.getFirst(), context());
  }

  private static Topology founding(int lastNode) {
    List<ClusterMember> members =
        IntStream.rangeClosed(0, lastNode).mapToObj(NodeAgentTest::member).toList();
    return Topology.founding(members, List.of(0), ShardMap.even(List.of(List.of(0))));
  }

  private NodeAgent startOn(Topology topology) {
    var nodeAgent =
        new NodeAgent(
            new NodeAgent.Setting(
                topology,
                0,
                member(SELF).addresses(),
                List.of(),
                List.of(),
                List.of(),
                MarkHistory.End.STOPPED),
            PlacementSettings.production(60, Optional.empty()));
    Context context = context();
    nodeAgent.start(context);
    nodeAgent.receive(
        new DirectoryProtocol.TopologyUpdate(
            topology.fingerprint(), topology, 0, Optional.empty(), TopologyTimelines.NONE),
        context);
    addressees.clear();
    return nodeAgent;
  }

  private static ClusterMember member(int id) {
    return new ClusterMember(
        id,
        ShardMap.FOUNDING,
        new ClusterMember.Addresses("client " + id, "peer " + id),
        id == REMOVED ? ClusterMember.Role.REMOVED : ClusterMember.Role.HOLDER);
  }

  private Context context() {
    Disk empty = stub(Disk.class, (_, call, _) -> call.getName().equals("scan") ? List.of() : null);
    return stub(
        Context.class,
        (_, call, arguments) ->
            switch (call.getName()) {
              case "self" -> DirectoryProtocol.HOST.at(SELF);
              case "disk" -> empty;
              case "incarnation" -> 1L;
              case "mark" -> null;
              case "isDiskHung" -> diskHung;
              case "send" -> addressees.add(arguments[0]) && messages.add(arguments[1]);
              case "setTimer" -> timers.add(arguments[0]);
              default -> throw new UnsupportedOperationException(call.getName());
            });
  }

  private static <T> T stub(Class<T> face, InvocationHandler handler) {
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }
}
