package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The directory while it leads. Decisions are made on the register's draft, and nothing leaves this
 * node that is not committed. So a deposed leader only repeats what is true, or was.
 */
final class DirectoryLeader {
  enum Reminder {
    TICK,
    RESEND
  }

  /**
   * A host that waits to hear that the topology is fresh, and the confirmation that will show it.
   */
  private record Doubt(long incarnation, long known, long confirmation) {}

  private final PlacementSettings settings;
  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final DiskSpaces diskSpaces;
  private final ShardWeights shardWeights;
  private final TaskMonitor tasks;
  private final SurplusReplicaHolders surplusReplicaHolders;
  private final ChangeValidator changeValidator;
  private final ReshardingExecutor reshardingExecutor;
  private final MovePlanner movePlanner;

  private final WitnessWriter witnessWriter;
  private final UserReads userReads;
  private final UserRecall userRecall;
  private final TreeMap<Integer, Doubt> doubts = new TreeMap<>();

  /** The number of the last confirmation that the table has answered. */
  private long confirmed;

  /** The nodes that have shown this leadership no topology beyond its own. */
  private final TreeSet<Integer> inStep = new TreeSet<>();

  /**
   * Until it knows as much as its own host, it changes nothing: its log may have lost its end, and
   * a forced recovery has then waited until every host has what was lost.
   */
  private boolean abreast;

  DirectoryLeader(TopologyStore topologyStore, PlacementSettings settings) {
    this.settings = settings;
    this.topologyStore = topologyStore;
    nodeLiveness = new NodeLiveness(topologyStore, settings.patience());
    diskSpaces = new DiskSpaces(nodeLiveness, settings.patience());
    tasks = new TaskMonitor(topologyStore, nodeLiveness, settings.patience());
    surplusReplicaHolders = new SurplusReplicaHolders(topologyStore);
    changeValidator =
        new ChangeValidator(
            topologyStore, nodeLiveness, diskSpaces, tasks, surplusReplicaHolders, settings);
    reshardingExecutor =
        new ReshardingExecutor(topologyStore, nodeLiveness, diskSpaces, tasks, settings);
    shardWeights =
        new ShardWeights(LoggedObservations.byId(topologyStore.observations().weights()));
    movePlanner =
        new MovePlanner(topologyStore, nodeLiveness, diskSpaces, shardWeights, tasks, settings);
    userReads = new UserReads(topologyStore);
    userRecall = new UserRecall(topologyStore);

    witnessWriter = new WitnessWriter(topologyStore);
  }

  Optional<String> witnessProblem() {
    return witnessWriter.problem();
  }

  List<Integer> shardsAwaitingRoom() {
    return movePlanner.awaitingRoom();
  }

  void begin(Context context) {
    announce(topologyStore.committed().epoch(), context);
    context.setTimer(Reminder.TICK, settings.tick());
  }

  void take(Placement.Ask ask, Context context) {
    boolean isFenced = ask.change() instanceof TopologyChange.Fenced;
    if ((isFenced || ask.change() instanceof TopologyChange.OfUsers)
        && !userRecall.admits(new DirectoryProtocol.ForwardedRequest(ask), context)) {
      return;
    }
    boolean mayTake = isFenced ? mayWrite() : mayChange();
    if (mayTake && changeValidator.take(ask, context)) {
      movePlanner.heed(ask.change());
      movePlanner.plan(context);
    }
    topologyStore.flush(context);
  }

  void hear(DirectoryProtocol.Heartbeat heartbeat, Context context) {
    tell(heartbeat.node(), heartbeat.known(), context);
    ClusterMember clusterMember = topologyStore.draft().member(heartbeat.node()).orElse(null);
    if (clusterMember == null || clusterMember.role() == ClusterMember.Role.REMOVED) {
      return;
    }
    heartbeat.space().ifPresent(space -> diskSpaces.hear(heartbeat.node(), space));
    // A host with a later topology may be ready for the epochs of another history.
    boolean isAhead = heartbeat.known() > topologyStore.draft().epoch();
    long ready = isAhead ? Topology.NONE.epoch() : heartbeat.ready();
    boolean readier =
        nodeLiveness.hear(heartbeat.node(), isAhead ? ready : heartbeat.known(), ready);
    if (!isAhead) {
      inStep.add(heartbeat.node());
    }
    if (!abreast && inStep.contains(context.self().node())) {
      abreast = true;
      order(context);
      witnessWriter.copy(context);
    }
    heartbeat
        .unsure()
        .ifPresent(incarnation -> doubt(heartbeat.node(), incarnation, heartbeat.known(), context));
    surplusReplicaHolders.hear(heartbeat, context);
    boolean hasMoved =
        !clusterMember.addresses().equals(heartbeat.addresses())
            || (heartbeat.hasMoved() && clusterMember.epoch() == ShardMap.FOUNDING);
    if (hasMoved && mayChange()) {
      topologyStore.putMember(clusterMember.id(), heartbeat.addresses(), clusterMember.role());
    }
    topologyStore.flush(context);
    if (readier && abreast) {
      reshardingExecutor.orderFor(heartbeat.node(), context);
    }
  }

  /** A dead node that holds nothing is not waited for. */
  void beginEraIfDue(List<RecoveryPoint> origins, Context context) {
    Topology topology = topologyStore.draft();
    TopologyTimelines topologyTimelines = topologyStore.draftEras().naming(origins, topology);
    if (!topologyTimelines.equals(topologyStore.draftEras())
        && mayWrite()
        && topology.members().stream()
            .filter(
                it ->
                    it.role() == ClusterMember.Role.HOLDER
                        || it.role() == ClusterMember.Role.DRAINED)
            .allMatch(
                it ->
                    inStep.contains(it.id())
                        || (nodeLiveness.isDead(it.id()) && !topology.hasReplicasOn(it.id())))) {
      context.mark("era begun");
      topologyStore.put(topologyTimelines);
      topologyStore.flush(context);
    }
  }

  void hear(DirectoryProtocol.LoadReport load) {
    nodeLiveness.hear(load);
    shardWeights.hear(load);
  }

  void hear(DirectoryProtocol.ReadUsers read, Context context) {
    if (abreast && userRecall.admits(read, context)) {
      userReads.begin(read, witnessWriter.problem().isPresent(), context);
    }
  }

  /**
   * A leader lacks logged users only if it is deposed, or a recovery has cut its log. They may
   * raise its epoch, which must not take it past a witness that still has a later topology.
   */
  void recall(UserList users, Context context) {
    boolean mayLog = witnessWriter.hasTriedOnce() && mayChange();
    for (DirectoryProtocol.ToDirectory request : userRecall.hear(users, mayLog, context)) {
      if (request instanceof DirectoryProtocol.ForwardedRequest(Placement.Ask ask)) {
        take(ask, context);
      } else {
        hear((DirectoryProtocol.ReadUsers) request, context);
      }
    }
  }

  /** A revocation cannot wait for the witness, so it goes out beside the topology. */
  private void spreadUnwitnessedUsers(Context context) {
    topologyStore
        .logged()
        .users()
        .filter(users -> users.epoch() > topologyStore.committed().epoch())
        .filter(_ -> witnessWriter.problem().isPresent())
        .map(UserProtocol.Logged::new)
        .ifPresent(users -> context.send(UserProtocol.replicaAt(context.self().node()), users));
  }

  void hear(DirectoryProtocol.CaughtUp answer, Context context) {
    if (mayChange()) {
      reshardingExecutor.endCopy(answer.epoch(), context);
      topologyStore.flush(context);
    }
  }

  void hear(DirectoryProtocol.StrayTables strays) {
    nodeLiveness.noteTablesOf(strays.groups());
  }

  void hear(DirectoryProtocol.ReachabilityProbe reachabilityProbe) {
    tasks.hear(reachabilityProbe);
  }

  void hear(Resharding.Report report, Context context) {
    if (report instanceof Resharding.SizeReport answer) {
      tasks.hear(answer, context);
      surplusReplicaHolders.hear(answer, context);
    }
    if (abreast && reshardingExecutor.hear(report, context) && witnessWriter.problem().isEmpty()) {
      movePlanner.plan(context);
    }
    topologyStore.flush(context);
  }

  /**
   * A leader that knows less than a host is deposed, and commits nothing more. Or else its log has
   * lost its end, in a forced recovery. Then it must not go on from the old topology, or hosts
   * would erase the shards that have moved since. But a host that lacks the present timeline has
   * nothing to add. It is sent the whole topology, with the proof that it needs to give up its own.
   */
  void recall(DirectoryProtocol.FullTopology host, Context context) {
    Topology topology = host.topology();
    TopologyTimelines topologyTimelines = topologyStore.draftEras();
    if (!topologyTimelines.yieldsTo(host.eras(), topology)) {
      doubt(host.node(), host.incarnation(), Topology.NONE.epoch(), context);
    } else if (topology.epoch() >= topologyStore.draft().epoch()
        && topology.descendsFrom(topologyStore.draft())) {
      if (topology.epoch() > topologyStore.draft().epoch()) {
        context.mark("chart recalled");
        topologyStore.restore(topology);
      }
      topologyStore.put(host.eras());
      topologyStore.flush(context);
    }
  }

  /** The directory's own log has made the move of this epoch. */
  void moved(long epoch, Context context) {
    if (abreast) {
      reshardingExecutor.directoryMoved(epoch, context);
      topologyStore.flush(context);
    }
  }

  void written(Context context) {
    long before = topologyStore.committed().epoch();
    TopologyTimelines erasBefore = topologyStore.committedEras();

    List<DirectoryProtocol.ForwardedReply> answers = topologyStore.written();
    if (topologyStore.committed().epoch() > before
        || !topologyStore.committedEras().equals(erasBefore)) {
      announce(before, context);
      order(context);
    }
    answers.forEach(answer -> TopologyStore.send(answer, context));

    userReads.answerThoseDue(confirmed, context);
    spreadUnwitnessedUsers(context);
    copyToWitness(context);

    topologyStore.flush(context);
  }

  private void copyToWitness(Context context) {
    if (abreast) {
      witnessWriter.copy(context);
    }
  }

  void hear(Identity.ToWriter reply, Context context) {
    witnessWriter.hear(reply, context);

    topologyStore.flush(context);
  }

  void confirmed(long number, Context context) {
    confirmed = number;
    userReads.answerThoseDue(confirmed, context);
    settleDoubts(context);
  }

  /**
   * A node may have read a topology from the witnesses that is not committed yet. While there can
   * be one, the committed topology is not fresh enough to erase by.
   */
  private void settleDoubts(Context context) {
    boolean isLatest = topologyStore.logged().epoch() == topologyStore.committed().epoch();
    for (int node : List.copyOf(doubts.keySet())) {
      Doubt doubt = doubts.get(node);
      if (doubt.confirmation() <= confirmed) {
        doubts.remove(node);
        Optional<Long> freshFor = isLatest ? Optional.of(doubt.incarnation()) : Optional.empty();
        context.send(DirectoryProtocol.HOST.at(node), news(doubt.known(), freshFor, context));
      }
    }
  }

  void remind(Reminder reminder, Context context) {
    switch (reminder) {
      case RESEND -> order(context);
      // Nobody hears a leader without a lease, so their silence must not count towards repairs.
      case TICK -> {
        if (!context.lacksLease()) {
          tick(context);
        }
        context.setTimer(Reminder.TICK, settings.tick());
      }
    }
  }

  private void tick(Context context) {
    nodeLiveness.tick(topologyStore.draft().members().size());
    shardWeights.tick(topologyStore.draft(), context);
    topologyStore.put(LoggedObservations.of(nodeLiveness.silences(), shardWeights.hot()));
    movePlanner.tick();
    tasks.tick(context);
    witnessWriter.tick();

    hailTheSilent(context);
    spreadUnwitnessedUsers(context);
    if (mayChange()) {
      reshardingExecutor.giveUpOnTheDead(context);
      movePlanner.plan(context);
      movePlanner.callOffNeedlessRepairs(context);
    }

    topologyStore.flush(context);
    if (topologyStore.isIdle()) {
      copyToWitness(context);
    }
  }

  /** A node that has been away may know none of the nodes that now hold the directory. */
  private void hailTheSilent(Context context) {
    Topology topology = topologyStore.committed();
    topology.members().stream()
        .filter(
            clusterMember ->
                clusterMember.role() != ClusterMember.Role.REMOVED
                    && nodeLiveness.hasMissedAReport(clusterMember.id()))
        .forEach(clusterMember -> tell(clusterMember.id(), topology.epoch(), context));
  }

  /** A change that cannot reach the witness would only be begun later, when it may be unwanted. */
  private boolean mayChange() {
    return mayWrite() && witnessWriter.problem().isEmpty();
  }

  private boolean mayWrite() {
    return abreast && topologyStore.hasRoom();
  }

  private void order(Context context) {
    if (abreast && reshardingExecutor.orderAll(context)) {
      context.setTimer(Reminder.RESEND, settings.resend());
    }
  }

  private void doubt(int node, long incarnation, long known, Context context) {
    Doubt before = doubts.get(node);
    if (before == null || before.incarnation() != incarnation) {
      doubts.put(node, new Doubt(incarnation, known, topologyStore.confirm(context)));
    } else if (known < before.known()) {
      doubts.put(node, new Doubt(incarnation, known, before.confirmation()));
    }
  }

  /** A removed node is told of its removal here, and by the hosts from then on. */
  private void announce(long since, Context context) {
    DirectoryProtocol.TopologyUpdate topologyUpdate = news(since, Optional.empty(), context);
    topologyStore.committed().members().stream()
        .filter(
            clusterMember ->
                clusterMember.role() != ClusterMember.Role.REMOVED || clusterMember.epoch() > since)
        .forEach(
            clusterMember ->
                context.send(DirectoryProtocol.HOST.at(clusterMember.id()), topologyUpdate));
  }

  private void tell(int node, long since, Context context) {
    context.send(DirectoryProtocol.HOST.at(node), news(since, Optional.empty(), context));
  }

  private DirectoryProtocol.TopologyUpdate news(
      long since, Optional<Long> freshFor, Context context) {
    Topology topology = topologyStore.committed();
    Topology changes = topology.since(since);
    return new DirectoryProtocol.TopologyUpdate(
        topology.fingerprint(),
        changes,
        context.self().node(),
        freshFor,
        topologyStore.committedEras());
  }
}
