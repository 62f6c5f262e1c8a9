package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three real replicas, driven by hand through elections. */
class JoinerElectionTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final Queue<Runnable> work = new ArrayDeque<>();
  private final List<Node> nodes = ALL.stream().map(Node::new).toList();

  @Test
  void aJoinerThatHasMoreThanTheRestartedMemberIsElected() {
    var listedInTopology = new Log.ListedInTopology(0, ALL);
    nodes.forEach(Node::boot);
    Node member = nodes.getFirst();
    Node slow = nodes.getLast();
    member.take(new Log.Bootstrap(List.of(0)));
    member.take(new Log.ListedInTopology(0, List.of(0)));
    nodes.forEach(node -> node.take(listedInTopology));
    slow.hears = 0;
    member.take(new Log.ChangeMembers(member.leadership, ALL, 1));
    for (int beat = 0; beat < 3; beat++) {
      member.fire(ReplicaTimer.Plain.HEARTBEAT);
    }

    // The mark that registers the slow joiner reaches the other, but not the member's own disk.
    member.syncs = false;
    long shared = nodes.get(1).lastIndex();
    for (int beat = 0; beat < 10 && nodes.get(1).lastIndex() == shared; beat++) {
      slow.hears = 1;
      member.fire(ReplicaTimer.Plain.HEARTBEAT);
    }
    slow.hears = Integer.MAX_VALUE;
    member.boot();
    assertThat(nodes.get(1).lastIndex()).isGreaterThan(member.lastIndex());
    member.take(listedInTopology);

    for (int round = 0; round < 10 && !isAnyElected(); round++) {
      nodes.forEach(node -> node.fire(ReplicaTimer.Plain.TIMEOUT));
    }
    assertThat(isAnyElected()).isTrue();
  }

  @Test
  void membersOnDisksFromBeforeTheirMoveElectNobodyWithoutItsNewcomer() {
    List<Node> former = foundOnTwo();
    var snapshots = former.stream().map(node -> node.durable).toList();
    Node newcomer = nodes.getLast();
    former.getFirst().take(new Log.ChangeMembers(former.getFirst().leadership, List.of(2), 1));
    beat(10);
    assertThat(newcomer.replica.status().members().everyone()).containsExactly(2);

    former.forEach(node -> node.durable = snapshots.get(node.id));
    newcomer.hears = 0;
    nodes.forEach(Node::boot);
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    holdElections(former);
    assertThat(isAnyElected()).isFalse();

    newcomer.hears = Integer.MAX_VALUE;
    holdElections(nodes);
    assertThat(nodes).filteredOn(it -> it.replica.status().elected()).containsExactly(newcomer);
  }

  /** The move may have ended without the first member, and only one of the two has heard of it. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void norDoesAMemberThatKeptRunningMakeAQuorumWithThem(boolean stillLeads, boolean itAloneKnows) {
    List<Integer> unmoved = List.of(0, 1);
    List<Node> members = foundOnTwo();
    Node awake = members.getFirst();
    Node restarted = members.getLast();
    nodes.getLast().hears = 0;
    awake.take(new Log.ListedInTopology(0, itAloneKnows ? ALL : unmoved));
    if (!stillLeads) {
      restarted.hears = 0;
      beat(10);
      restarted.hears = Integer.MAX_VALUE;
    }

    restarted.boot();
    restarted.take(new Log.ListedInTopology(0, itAloneKnows ? unmoved : ALL));
    for (int round = 0; round < 10; round++) {
      beat(1);
      members.forEach(node -> node.fire(ReplicaTimer.Plain.TIMEOUT));
    }
    assertThat(restarted.replica.status().trusted()).isFalse();

    nodes.getLast().hears = Integer.MAX_VALUE;
    members.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    holdElections(nodes);
    beat(3);
    assertThat(restarted.replica.status().trusted()).isTrue();
  }

  /** Its own disk shows the move, but its host has not yet said so. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void norOneThatWasClearedWithoutBeingListed(boolean stillLeads) {
    nodes.forEach(Node::boot);
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    nodes.forEach(node -> node.take(new Log.Bootstrap(ALL)));
    nodes.getFirst().fire(ReplicaTimer.Plain.TIMEOUT);
    beat(5);
    Node unlisted = stillLeads ? nodes.getFirst() : nodes.getLast();
    unlisted.boot();
    List<Node> others = nodes.stream().filter(node -> node != unlisted).toList();
    others
        .reversed()
        .forEach(
            node -> node.fire(stillLeads ? ReplicaTimer.Plain.TIMEOUT : ReplicaTimer.Plain.FLUSH));
    beat(4 * ReplicationSettings.standard().timing().handBackBeats());
    assertThat(unlisted.replica.status().trusted()).isTrue();
    assertThat(unlisted.replica.status().elected()).isEqualTo(stillLeads);

    others.forEach(Node::boot);
    others.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    for (int round = 0; round < 10; round++) {
      beat(1);
      nodes.reversed().forEach(node -> node.fire(ReplicaTimer.Plain.TIMEOUT));
    }
    assertThat(others).noneMatch(node -> node.replica.status().trusted());

    unlisted.take(new Log.ListedInTopology(0, ALL));
    holdElections(nodes);
    beat(3);
    assertThat(nodes).allMatch(node -> node.replica.status().trusted());
  }

  @Test
  void ofTwoJoinersWithTheLongestLogOneGivesWay() {
    nodes.forEach(Node::boot);
    Node member = nodes.getFirst();
    member.take(new Log.Bootstrap(List.of(0)));
    member.take(new Log.ListedInTopology(0, List.of(0)));
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    // The move waits for a node that never answers, so the joiners do not become members.
    member.take(new Log.ChangeMembers(member.leadership, List.of(1, 2, 3), 1));
    beat(5);
    member.syncs = false;
    member.take(new Log.Propose(member.leadership, "unsynced"));
    beat(1);
    nodes.forEach(Node::boot);
    assertThat(nodes.get(1).lastIndex())
        .isEqualTo(nodes.get(2).lastIndex())
        .isGreaterThan(member.lastIndex());

    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    holdElections(nodes);

    assertThat(isAnyElected()).isTrue();
  }

  @Test
  void aJoinerVotesThoughItHasEntriesThatNoMemberHadSynced() {
    List<Node> members = foundOnTwo();
    Node leader = members.getFirst();
    Node joiner = nodes.getLast();
    // The move waits for a node that never answers, so the joiner does not become a member.
    leader.take(new Log.ChangeMembers(leader.leadership, List.of(0, 2, 3), 1));
    beat(5);
    members.getLast().hears = 0;
    leader.syncs = false;
    leader.take(new Log.Propose(leader.leadership, "unsynced"));
    beat(1);
    members.getLast().hears = Integer.MAX_VALUE;
    members.forEach(Node::boot);
    assertThat(joiner.replica.status().members().everyone()).containsExactly(0, 1);
    assertThat(members).allMatch(member -> member.lastIndex() < joiner.lastIndex());

    members.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    holdElections(nodes);

    assertThat(isAnyElected()).isTrue();
  }

  @Test
  void theLeadIsNotHandedBackWhileTheClientKeepsIt() {
    nodes.forEach(Node::boot);
    Node deputy = nodes.get(1);
    deputy.take(new Log.Bootstrap(List.of(1)));
    deputy.take(new Log.ListedInTopology(0, List.of(1)));
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    deputy.take(new Log.ChangeMembers(deputy.leadership, ALL, 1));
    for (int beat = 0; beat < 40; beat++) {
      deputy.take(new Log.KeepLeadership(deputy.leadership, true));
      deputy.fire(ReplicaTimer.Plain.HEARTBEAT);
    }
    assertThat(deputy.replica.status().elected()).isTrue();

    deputy.take(new Log.KeepLeadership(deputy.leadership, false));
    deputy.fire(ReplicaTimer.Plain.HEARTBEAT);
    assertThat(nodes.getFirst().replica.status().elected()).isTrue();
  }

  @Test
  void theLeadIsNotHandedBackToAMemberWhoseDiskHangs() {
    nodes.forEach(Node::boot);
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    nodes.forEach(node -> node.take(new Log.Bootstrap(ALL)));
    nodes.getFirst().fire(ReplicaTimer.Plain.TIMEOUT);
    beat(5);
    Node preferred = nodes.getFirst();
    assertThat(preferred.replica.status().elected()).isTrue();

    preferred.syncs = false;
    preferred.hears = 0;
    nodes.get(2).fire(ReplicaTimer.Plain.TIMEOUT);
    nodes.get(1).fire(ReplicaTimer.Plain.TIMEOUT);
    assertThat(nodes.get(1).replica.status().elected()).isTrue();

    preferred.hears = Integer.MAX_VALUE;
    beat(4 * ReplicationSettings.standard().timing().handBackBeats());
    assertThat(nodes.get(1).replica.status().elected()).isTrue();
  }

  @Test
  void aCandidateWithASlowDiskDoesNotUseUpItsVotersVote() {
    nodes.forEach(Node::boot);
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    nodes.forEach(node -> node.take(new Log.Bootstrap(ALL)));
    nodes.getFirst().fire(ReplicaTimer.Plain.TIMEOUT);
    beat(5);
    Node candidate = nodes.get(1);
    Node voter = nodes.get(2);
    nodes.getFirst().hears = 0;
    candidate.syncs = false;
    voter.fire(ReplicaTimer.Plain.TIMEOUT);
    candidate.fire(ReplicaTimer.Plain.TIMEOUT);

    voter.fire(ReplicaTimer.Plain.TIMEOUT);
    candidate.syncs = true;
    candidate.sync(new ReplicaTimer.CandidacySynced(candidate.replica.status().term()));
    settle();

    assertThat(candidate.replica.status().elected()).isTrue();
  }

  @Test
  void aCandidateThatKeepsFailingAllowsForTwoVerySlowSyncs() {
    Node candidate = nodes.getFirst();
    candidate.boot();
    candidate.take(new Log.ListedInTopology(0, ALL));
    nodes.subList(1, 3).forEach(node -> node.hears = 0);
    candidate.take(new Log.Bootstrap(ALL));

    for (int term = 0; term < 10; term++) {
      candidate.take(new Raft.TimeoutNow(candidate.replica.status().term()));
    }

    assertThat(candidate.lastWait).isGreaterThan(Duration.ofSeconds(6));
  }

  /** Node 0 leads them, and the topology lists the third as a joiner. */
  private List<Node> foundOnTwo() {
    List<Node> members = nodes.subList(0, 2);
    nodes.forEach(Node::boot);
    members.forEach(node -> node.take(new Log.ListedInTopology(0, List.of(0, 1))));
    members.forEach(node -> node.take(new Log.Bootstrap(List.of(0, 1))));
    members.getFirst().fire(ReplicaTimer.Plain.TIMEOUT);
    beat(5);
    nodes.forEach(node -> node.take(new Log.ListedInTopology(0, ALL)));
    return members;
  }

  private void holdElections(List<Node> candidates) {
    for (int round = 0; round < 10 && !isAnyElected(); round++) {
      candidates.forEach(node -> node.fire(ReplicaTimer.Plain.TIMEOUT));
    }
  }

  private void beat(int times) {
    for (int beat = 0; beat < times; beat++) {
      nodes.forEach(node -> node.fire(ReplicaTimer.Plain.HEARTBEAT));
    }
  }

  private boolean isAnyElected() {
    return nodes.stream().anyMatch(node -> node.replica.status().elected());
  }

  private void settle() {
    for (int steps = 0; !work.isEmpty(); steps++) {
      assertThat(steps).as("the replicas come to rest").isLessThan(100_000);
      work.remove().run();
    }
  }

  private final class Node implements Context, Disk {
    private final int id;
    private final Set<Object> timers = new HashSet<>();
    private TreeMap<Bytes, Object> rows;
    private TreeMap<Bytes, Object> durable = new TreeMap<>();
    private Replica replica;
    private long incarnation;
    private long leadership;
    private Duration lastWait;
    private boolean syncs;

    /** How many more messages reach it. */
    private int hears = Integer.MAX_VALUE;

    Node(int id) {
      this.id = id;
    }

    void boot() {
      rows = new TreeMap<>(durable);
      timers.clear();
      syncs = true;
      incarnation++;
      replica =
          new Replica(ReplicationSettings.standard(), StoredLog.ANYWHERE, ReplicaGroup.DIRECTORY);
      replica.start(this);
      replica.receive(new Log.Open(0, Log.NO_STAMP), this);
    }

    void take(Object message) {
      replica.receive(message, this);
      settle();
    }

    void fire(Object reminder) {
      remindIfSet(reminder);
      settle();
    }

    private void remindIfSet(Object reminder) {
      if (timers.remove(reminder)) {
        replica.remind(reminder, this);
      }
    }

    long lastIndex() {
      return replica.status().lastIndex();
    }

    @Override
    public Object get(Bytes key) {
      return rows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return rows.subMap(from, to).entrySet().stream()
          .limit(limit)
          .map(row -> new Row(row.getKey(), row.getValue()))
          .toList();
    }

    @Override
    public void write(List<? extends Change> changes) {
      for (Change change : changes) {
        switch (change) {
          case Put(var key, var value) -> rows.put(key, value);
          case Delete(var key) -> rows.remove(key);
          case DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
        }
      }
    }

    @Override
    public void sync(Object reminder) {
      if (syncs) {
        durable = new TreeMap<>(rows);
        work.add(() -> replica.remind(reminder, this));
      }
    }

    @Override
    public Ref<?> self() {
      return Log.REPLICA.at(id);
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      if (!ALL.contains(to.node())) {
        return;
      }
      Node receiver = nodes.get(to.node());
      if (message instanceof Log.BecameLeader becameLeader) {
        leadership = becameLeader.leadership();
      } else if (message instanceof Raft.Message && receiver.hears > 0) {
        receiver.hears--;
        work.add(() -> receiver.replica.receive(message, receiver));
      }
    }

    @Override
    public Disk disk() {
      return this;
    }

    @Override
    public void setTimer(Object reminder, Duration earliest, Duration latest) {
      lastWait = earliest;
      timers.add(reminder);
    }

    @Override
    public void cancel(Object reminder) {
      timers.remove(reminder);
    }

    @Override
    public void soon(Object reminder) {
      if (timers.add(reminder)) {
        work.add(() -> remindIfSet(reminder));
      }
    }

    @Override
    public long incarnation() {
      return incarnation;
    }

    @Override
    public long clockMillis() {
      return 0;
    }

    @Override
    public int choose(int bound) {
      return 0;
    }

    @Override
    public void mark(String name) {}

    @Override
    public void onSuspicion(int node, Object reminder) {}

    @Override
    public void stop() {
      throw new UnsupportedOperationException();
    }

    @Override
    public <M> Ref<M> create(Interface<M> face) {
      throw new UnsupportedOperationException();
    }

    @Override
    public <M> Ref<M> create(Interface<M> face, String name) {
      throw new UnsupportedOperationException();
    }
  }
}
