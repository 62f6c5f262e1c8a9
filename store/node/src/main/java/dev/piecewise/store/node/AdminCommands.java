package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.frontend.acl.ClientAccess;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.PeerAddresses;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.node.NodeReport.Replica.State;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.recovery.Places;
import dev.piecewise.store.recovery.Reconciliations;
import dev.piecewise.store.recovery.RecoveryAdmin;
import dev.piecewise.store.recovery.RecoveryReports;
import dev.piecewise.store.replication.IncarnationRecord;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.table.TableReplica;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Answers {@code PIECEWISE CONFIG}, {@code NODE}, {@code CHART} and {@code CHANGE}, in JSON. The
 * first three only look, and the front door lets only an operator ask for anything else. Their work
 * is done on a thread of its own, since reading {@code /proc} would block an event loop.
 */
final class AdminCommands implements AutoCloseable {
  private static final int MOST_WAITING = 64;

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().daemon().name("admin").factory());
  private final ClusterConfig config;
  private final ConfigSource configSource;
  private final Path folder;
  private final Node node;
  private final Monitor monitor;
  private final IdentityWiring identity;
  private final IdentityAdmin identityAdmin;
  private final NodeVersion version;
  private final AccessWiring access;
  private final ChangeSubmitter changeSubmitter;
  private final ProgressHistory history;
  private final WitnessSetAdmin witnessAdmin;
  private final Reconciliations reconciliations;
  private final BackupRelay backupRelay;

  AdminCommands(
      ClusterConfig config,
      ConfigSource configSource,
      Path folder,
      Node node,
      IdentityWiring identity,
      NodeVersion version,
      AccessWiring access,
      Monitor monitor) {
    this.access = access;
    this.version = version;
    this.monitor = monitor;
    monitor.watchAccess(() -> access.control().knowsUsers() && !access.control().needsLogins());
    this.identity = identity;
    this.configSource = configSource;
    this.config = config.withConnectivity(Connectivity.PLAIN);
    this.folder = folder;
    this.node = node;
    changeSubmitter = new ChangeSubmitter(node);
    history = new ProgressHistory(node);
    witnessAdmin =
        new WitnessSetAdmin(
            () -> CompletableFuture.supplyAsync(this::reportToWitnesses, thread), identity::use);
    identityAdmin = new IdentityAdmin(node, identity, access::take);
    reconciliations = new Reconciliations(node);
    backupRelay = new BackupRelay(node, version);
  }

  CompletableFuture<Bytes> answer(List<Bytes> arguments) {
    List<String> words = arguments.stream().map(Bytes::utf8).toList();
    String question = words.isEmpty() ? "" : words.getFirst().toUpperCase(Locale.ROOT);
    boolean alone = words.size() == 1;
    return switch (question) {
      case String it when alone && it.equals("CONFIG") -> inJson(this::configReply);
      case String it when alone && it.equals("NODE") -> inJson(this::report);
      case ClientAccess.NODE_WITHOUT_KEYS -> inJson(() -> report(false));
      case String it when alone && it.equals("CHART") -> inJson(this::atlas);
      case String it when alone && it.equals("LOGINS") -> inJson(access.control()::needsLogins);
      case String it when alone && it.equals("GUARDS") -> inJson(access.control()::guards);
      case String it when alone && it.equals("HOTKEYS") ->
          inJson(() -> monitor.hotKeys().report(System.nanoTime()));
      case String it when words.size() == 2 && it.equals("RECONCILE") ->
          inJson(() -> reconciliations.poll(words.getLast(), host().topology()));
      case String it when it.equals("CHANGE") ->
          eventually(() -> changeSubmitter.ask(words.subList(1, words.size())));
      case String it when it.equals("ACL") ->
          eventually(() -> access.service().takeStep(words.subList(1, words.size())));
      case String it when it.equals("BACKUP") ->
          backupRelay.answer(words.subList(1, words.size())).thenApply(this::underLease);
      case String it when it.equals("WITNESS") ->
          eventually(() -> witnessAdmin.answer(words.subList(1, words.size())));
      case String it when words.size() == 2 && it.equals("UPGRADE") ->
          inJson(() -> version.raise(words.getLast()));
      case String it when it.equals("GENERATION") ->
          inJson(() -> identityAdmin.takeGenerationStep(words.subList(1, words.size())));
      case String it when it.equals("RESUME") ->
          inJson(() -> identityAdmin.resume(host(), words.subList(1, words.size())));
      case String it when it.equals("REPORTS") ->
          inJson(() -> new RecoveryReports(folder).answer(words.subList(1, words.size())));
      case String it when it.equals("RECOVER") ->
          inJson(
              () ->
                  new RecoveryAdmin(node, config.foundingTopology())
                      .answer(words.subList(1, words.size())));
      default -> refusal("PIECEWISE takes CONFIG, NODE, CHART, or CHANGE and what to change");
    };
  }

  /** An empty answer has a backup or a feed ask another replica. */
  private Bytes underLease(Bytes answer) {
    return identity.holdsLease() ? answer : Bytes.EMPTY;
  }

  /** For work that does not block, and so needs no thread. */
  private static CompletableFuture<Bytes> eventually(Supplier<CompletableFuture<?>> work) {
    try {
      return work.get().thenApply(value -> Bytes.of(Json.write(value)));
    } catch (NumberFormatException _) {
      return refusal("value is not an integer or out of range");
    } catch (IllegalArgumentException mistake) {
      return refusal(mistake.getMessage());
    }
  }

  /** The lowest position lets the directory's next record replace this one. */
  private dev.piecewise.store.identity.quorum.NodeReport reportToWitnesses() {
    IdentityStatus status = identity.status();
    return new dev.piecewise.store.identity.quorum.NodeReport(
        node.id(),
        status.set(),
        identity.generation().state().current().id(),
        status.row(),
        Optional.of(host().topology())
            .filter(it -> !it.equals(Topology.NONE))
            .map(it -> new TopologyRecord(0, it)));
  }

  private DiskReport diskReport(NodeAgent.Status agent) {
    IdentityStatus status = identity.status();
    Optional<String> directoryProblem =
        node.inspect(
                DirectoryProtocol.directoryAt(node.id()),
                PlacementDirectory.class,
                PlacementDirectory::witnessProblem)
            .exceptionally(_ -> Optional.empty())
            .join();
    // Its replicas say that they are copies, which has another cure than a disk that has gone back.
    boolean isOnlyCopied =
        agent.disk() == DiskVerdict.OLD
            && node.inspect(
                    Identity.NODE.at(node.id()),
                    NodeIdentity.class,
                    NodeIdentity::isCopyOfLatestDisk)
                .exceptionally(_ -> false)
                .join();
    return new DiskReport(
        isOnlyCopied ? DiskVerdict.CURRENT : agent.disk(),
        agent.start(),
        identity.holdsLease(),
        status.problem().isEmpty()
            ? agent.problem().or(() -> directoryProblem).orElse(null)
            : status.problem(),
        identity.witnesses().stream()
            .map(it -> new DiskReport.WitnessContact(it, status.answering().contains(it)))
            .toList());
  }

  NodeAgent.Status host() {
    return node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status)
        .join();
  }

  /**
   * @param fork what tells the cluster from the others of its founding, or "unknown"
   */
  private record ConfigReply(@JsonUnwrapped ClusterConfig config, String fork) {}

  private ConfigReply configReply() {
    // In this order, since a copy has forked before its directory serves.
    NodeAgent.Status host = host();
    boolean mayBeCopy = mayBeCopy(host);
    OptionalLong fork =
        NodeReport.forkOf(identity.generation().state(), host.topology().epoch(), mayBeCopy);
    return new ConfigReply(
        addresses(), fork.isPresent() ? Generation.nameOf(fork.getAsLong()) : "unknown");
  }

  private boolean mayBeCopy(NodeAgent.Status host) {
    return identity.status().state() == IdentityStatus.State.DRILL
        || (!host.sure()
            && PeerAddresses.of(config.peerAddresses(), host.topology()).differInMost());
  }

  /**
   * Only a directory that serves can put new addresses in the topology, and that may take a verb.
   */
  private ClusterConfig addresses() {
    ClusterConfig inTopology = atlas().config();
    return (configSource == ConfigSource.OPERATOR && !host().sure()
            ? config.joinedBy(inTopology)
            : inTopology)
        .withWitnesses(identity.witnesses().stream().map(Address::parse).toList());
  }

  private TopologyReport atlas() {
    Topology topology = host().topology();
    return topology.equals(Topology.NONE)
        ? TopologyReport.founding(config)
        : TopologyReport.of(topology, config);
  }

  private CompletableFuture<Bytes> inJson(Supplier<Object> value) {
    try {
      return CompletableFuture.supplyAsync(() -> Bytes.of(Json.write(value.get())), thread);
    } catch (RejectedExecutionException _) {
      return refusal("too many PIECEWISE commands are waiting");
    }
  }

  private static CompletableFuture<Bytes> refusal(String reason) {
    return CompletableFuture.failedFuture(new IllegalArgumentException(reason));
  }

  NodeReport report() {
    return report(true);
  }

  private NodeReport report(boolean namesKeys) {
    NodeAgent.Status host = host();
    // So that a node which reports that it has recovered refuses nobody for want of users.
    access.noteStatus(host);
    List<CompletableFuture<Optional<NodeReport.Replica>>> looks =
        host.groups().stream().map(group -> lookAt(group, namesKeys)).toList();
    var replicas = new TreeMap<Integer, NodeReport.Replica>();
    looks.forEach(look -> look.join().ifPresent(replica -> replicas.put(replica.shard(), replica)));
    // A replica that is only arriving is no part of what the node must recover.
    boolean complete =
        host.informed()
            && host.topology().groups().stream()
                .filter(
                    replicaGroup ->
                        replicaGroup.id() == ReplicaGroup.DIRECTORY
                            || replicaGroup.share().isPresent())
                .filter(replicaGroup -> replicaGroup.members().contains(node.id()))
                .map(replicaGroup -> replicas.get(replicaGroup.id()))
                .allMatch(replica -> replica != null && replica.caughtUp());
    NodeReport.Replica directory = replicas.remove(ReplicaGroup.DIRECTORY);
    Map<String, Long> marks = node.marks();
    return new NodeReport(
        config.identity(),
        version.report(),
        node.id(),
        ProcessHandle.current().pid(),
        folder.toString(),
        config.node(node.id()).http(),
        marks.getOrDefault("coordinated", 0L),
        marks.getOrDefault("elected", 0L),
        node.isVerified(),
        complete,
        node.isDiskHung(),
        host.topology().epoch(),
        diskReport(host),
        node.heard(),
        identity.generation().state(),
        identity.generation().addresses(),
        mayBeCopy(host),
        ResourceUsage.now(),
        List.copyOf(replicas.values()),
        directory,
        marks,
        FaultReport.of(
            node,
            config.node(node.id()).zone(),
            replicas.values().stream()
                .filter(it -> it.inDoubt() > 0)
                .map(NodeReport.Replica::shard)
                .toList(),
            namesKeys));
  }

  /** Asks a replica's three machines. Empty if it is just being created or retired. */
  private CompletableFuture<Optional<NodeReport.Replica>> lookAt(int group, boolean countsKeys) {
    var address = Log.REPLICA.at(node.id(), ReplicaGroup.nameOf(group));
    var log = node.inspect(address, Replica.class, Replica::status);
    var table = node.inspect(address.as(Table.REPLICA), TableReplica.class, TableReplica::status);
    CompletableFuture<Duty> duty =
        group == ReplicaGroup.DIRECTORY
            ? node.inspect(
                address.as(DirectoryProtocol.DIRECTORY),
                PlacementDirectory.class,
                it -> new Duty(it.isServing(), 0, 0, 0, 0))
            : node.inspect(address.as(Shard.REPLICA), Participant.class, Participant::status)
                .thenApply(
                    votes ->
                        new Duty(
                            votes.serving(),
                            votes.undecided(),
                            votes.orphaned(),
                            votes.permanentIds(),
                            countsKeys ? votes.keys() : 0));
    return CompletableFuture.allOf(log, table, duty)
        .thenApply(
            _ ->
                Optional.of(
                    new NodeReport.Replica(
                        group,
                        log.join().term(),
                        log.join().leading() && duty.join().serving(),
                        stateOf(log.join()),
                        log.join().leader() != Log.NOBODY,
                        table.join().applied(),
                        history.appliedEarlier(group),
                        duty.join().undecided(),
                        duty.join().orphaned(),
                        duty.join().permanentIds(),
                        duty.join().keys(),
                        log.join().registrations().stream()
                            .collect(
                                Collectors.toMap(
                                    IncarnationRecord::node, IncarnationRecord::epoch)),
                        Places.of(log.join()))))
        .exceptionally(_ -> Optional.empty());
  }

  private static State stateOf(ReplicaStatus log) {
    boolean isOld = log.belowFloor() || log.contradicted();
    if (log.trusted() && !(isOld && log.leader() == Log.NOBODY) && log.uncorroborated().isEmpty()) {
      State whole = log.members().isLearner(log.node()) ? State.LEARNER : State.CAUGHT_UP;
      return log.fetching() ? State.COPYING : whole;
    }
    if (log.refilling()) {
      return log.copied() ? State.COPIED_LOG : State.NO_LOG;
    } else if (isOld) {
      return State.OLD_LOG;
    } else if (!log.uncorroborated().isEmpty()) {
      return State.UNCORROBORATED;
    }
    return log.applied() < log.forgotten() ? State.COPYING : State.RESTARTED;
  }

  @Override
  public void close() {
    history.close();
  }

  private record Duty(boolean serving, int undecided, int orphaned, long permanentIds, long keys) {}
}
