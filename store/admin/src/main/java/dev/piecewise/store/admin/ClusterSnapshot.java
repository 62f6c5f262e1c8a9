package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Dialler;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.PeerAddresses;
import dev.piecewise.store.identity.version.VersionReport;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.LocalizedIdentities;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.NodeReport.Replica;
import dev.piecewise.store.node.TopologyReport;
import dev.piecewise.store.placement.LeadDelay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * What each node said of itself just now, by id, and what follows for the cluster.
 *
 * @param config with every node that has joined
 * @param atlas the latest that any of them has; the founding one if none answers
 * @param unreached the nodes that gave no answer but are known to run; see {@link #withUnreached}
 * @param foreign the nodes that answered for the cluster of which this one is a copy. They count as
 *     silent, so that nothing which is done to the copy reaches them
 */
public record ClusterSnapshot(
    ClusterConfig config,
    TopologyReport atlas,
    Map<Integer, NodeReport> reports,
    List<Integer> unreached,
    List<Integer> foreign) {
  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(200);

  /** Learns from one node who the others are. */
  static ClusterConfig configAt(Address node, Connectivity own) {
    try (var client = new Client(Operators.dial(node, own, SILENCE))) {
      Reply reply = client.call("PIECEWISE", "CONFIG");
      if (reply instanceof Reply.Bulk(String json)) {
        return Json.readReply(json, ClusterConfig.class).withConnectivity(own);
      } else if (reply instanceof Reply.Failure(String text) && text.contains("TLS")) {
        throw new Exit(Exit.BAD_INPUT, "the node at " + node + " needs --tls-ca-cert-file.");
      }
    } catch (SSLException failure) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the node at %s has no certificate that --tls-ca-cert-file vouches for (%s)."
              .formatted(node, failure.getMessage()));
    } catch (IOException | IllegalArgumentException _) {
      // As for any other answer.
    }
    throw new Exit(
        Exit.FAILED,
        "no Piecewise node answers at " + node + (own.tls() == null ? "." : " with TLS."));
  }

  public static ClusterSnapshot of(ClusterConfig config) {
    return of(config, SILENCE);
  }

  /** Asks all nodes at once, and then any more that they know of. */
  public static ClusterSnapshot of(ClusterConfig given, Duration patience) {
    Map<Integer, NodeReport> reports = new ConcurrentSkipListMap<>();
    Optional.ofNullable(given.connectivity().tls()).ifPresent(it -> Exit.onBadInput(it::forClient));
    askAll(given, given.ids(), patience, reports);
    var foreign = new ArrayList<>(dropForeign(given, reports));
    TopologyReport topologyReport = latestAtlas(given, patience, reports);
    // A description can be mistaken about a removal, so it counts only for want of a topology.
    boolean anyKnows = reports.values().stream().anyMatch(it -> it.epoch() >= 0);
    ClusterConfig config =
        given
            .joinedBy(topologyReport.config())
            .withMembers(anyKnows ? topologyReport.members() : List.of());
    reports.keySet().removeIf(id -> config.node(id).removed());
    var unasked = new ArrayList<>(config.ids());
    unasked.removeAll(given.ids());
    askAll(config, unasked, patience, reports);
    foreign.addAll(dropForeign(given, reports));
    return new ClusterSnapshot(config, topologyReport, reports, List.of(), foreign);
  }

  /** Drops the nodes that refuse as a copy those which run from the given addresses. */
  private static List<Integer> dropForeign(ClusterConfig given, Map<Integer, NodeReport> reports) {
    Map<Integer, Integer> meant = PeerAddresses.of(given.peerAddresses(), Map.of()).described();
    List<Map<Integer, Integer>> descriptions =
        reports.values().stream()
            .map(report -> report.addresses().described())
            .distinct()
            .filter(
                it ->
                    it.keySet().stream()
                        .filter(meant::containsKey)
                        .allMatch(id -> it.get(id).equals(meant.get(id))))
            .toList();
    List<Integer> foreign =
        reports.values().stream()
            .filter(report -> descriptions.stream().anyMatch(report.addresses()::isCopiedBy))
            .map(NodeReport::id)
            .toList();
    foreign.forEach(reports::remove);
    return foreign;
  }

  /**
   * Finds the silent nodes that others still hear from. Those are asked again after a wait, since a
   * node may have stopped just before this survey.
   */
  ClusterSnapshot withUnreached() {
    List<Integer> witnesses =
        reports.keySet().stream().filter(id -> !silentHeardBy(reports.get(id)).isEmpty()).toList();
    if (witnesses.isEmpty()) {
      return this;
    }
    try {
      Thread.sleep(SILENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    Map<Integer, NodeReport> later = new ConcurrentSkipListMap<>();
    askAll(config, witnesses, SILENCE, later);
    List<Integer> heard =
        later.values().stream()
            .flatMap(it -> silentHeardBy(it).stream())
            .distinct()
            .sorted()
            .toList();
    return new ClusterSnapshot(config, atlas, reports, heard, foreign);
  }

  private List<Integer> silentHeardBy(NodeReport report) {
    List<Integer> ids = config.ids();
    return report.heard().stream()
        .filter(id -> !reports.containsKey(id) && ids.contains(id))
        .toList();
  }

  /** A diagnosis of an outage may advise to give nodes up, and so must know which of them run. */
  public ClusterSnapshot forDiagnosis() {
    Status status = status();
    boolean outage =
        status.directoryState() == Health.UNAVAILABLE || status.count(Health.UNAVAILABLE) > 0;
    return outage ? withUnreached() : this;
  }

  /**
   * A node may have died or lost its disk since it reported. It then counts as silent, or its
   * report would make the shards of an older map look healthy.
   */
  private static TopologyReport latestAtlas(
      ClusterConfig config, Duration patience, Map<Integer, NodeReport> reports) {
    var newestFirst = Comparator.comparing(NodeReport::epoch).reversed();
    for (NodeReport report : reports.values().stream().sorted(newestFirst).toList()) {
      if (report.epoch() < 0) {
        break;
      }
      Optional<TopologyReport> atlas =
          ask(config, report.id(), "CHART", TopologyReport.class, patience);
      if (atlas.isPresent() && atlas.get().epoch() >= report.epoch()) {
        return atlas.get();
      }
      reports.remove(report.id());
    }
    return TopologyReport.founding(config);
  }

  /** A stranger at a node's address counts as silence. */
  private static void askAll(
      ClusterConfig config,
      List<Integer> ids,
      Duration patience,
      Map<Integer, NodeReport> reports) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int id : ids) {
        threads.execute(
            () ->
                ask(config, id, "NODE", NodeReport.class, patience)
                    .filter(report -> config.matches(report.identity()) && report.id() == id)
                    .ifPresent(report -> reports.put(id, report)));
      }
    }
  }

  static <T> Optional<T> ask(
      ClusterConfig config, int node, String question, Class<T> answer, Duration patience) {
    Address address = config.node(node).client();
    try (var client = new Client(Operators.dial(address, config.connectivity(), patience))) {
      return ask(client, question, answer);
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static <T> Optional<T> ask(Client client, String question, Class<T> answer)
      throws IOException {
    return client.call("PIECEWISE", question) instanceof Reply.Bulk(String json)
        ? Optional.of(Json.readReply(json, answer))
        : Optional.empty();
  }

  /** Empty too if the node has another secret. */
  <T> Optional<T> askAsOperator(int node, ClusterSecret secret, String question, Class<T> answer) {
    try (var client = Operators.connect(config, node, secret, SILENCE)) {
      return ask(client, question, answer);
    } catch (IOException | IllegalArgumentException | Exit _) {
      return Optional.empty();
    }
  }

  /** Nodes name the keys and ids that are in doubt only to those who may read every key. */
  ClusterSnapshot withBlockedKeys(ClusterSecret secret) {
    var whole = new TreeMap<>(reports);
    whole.replaceAll(
        (id, report) ->
            report.faults().inDoubt().isEmpty()
                ? report
                : askAsOperator(id, secret, "NODE", NodeReport.class).orElse(report));
    return new ClusterSnapshot(config, atlas, whole, unreached, foreign);
  }

  /** What tells the cluster from the others of its founding. Empty if no node can say. */
  OptionalLong fork() {
    return reports.values().stream().flatMapToLong(report -> report.fork().stream()).max();
  }

  /**
   * Whether a recovery has to make these nodes a cluster of their own. An empty folder at a new
   * address is a copy of nothing, and a node at its own address may only have a stale description.
   */
  boolean isCopy() {
    boolean areAllEmpty = reports.values().stream().allMatch(it -> it.epoch() < 0);
    List<NodeReport> judged =
        reports.values().stream().filter(it -> areAllEmpty || it.epoch() >= 0).toList();
    long moved =
        judged.stream().filter(it -> it.mayBeCopy() && it.addresses().differIn(it.id())).count();
    return 2 * moved > judged.size() || (moved > 0 && fork().isEmpty());
  }

  /** Asks again until the fork is known. Ends the verb after the limit. */
  ClusterSnapshot awaitFork(Duration limit) {
    Instant deadline = Instant.now().plus(limit);
    ClusterSnapshot latest = this;
    while (latest.fork().isEmpty()) {
      if (Instant.now().isAfter(deadline) || Thread.currentThread().isInterrupted()) {
        throw new Exit(
            Exit.FAILED,
            "no node can tell which cluster it is in, as in a copy that waits for recover. See"
                + " status.");
      }
      LockSupport.parkNanos(POLL.toNanos());
      latest = of(config);
    }
    return latest;
  }

  /** What a feed's cursors are bound to, in every spelling. Today's is first. */
  Stream<String> identities() {
    long fork = fork().orElseThrow();
    return LocalizedIdentities.of(atlas.config())
        .map(it -> fork == Generation.FIRST.id() ? it : it + "/fork-" + Generation.nameOf(fork));
  }

  String identity() {
    return identities().findFirst().orElseThrow();
  }

  /** As much as a client may know. */
  public Cluster forClients() {
    return new Cluster(
        config.ids().stream().map(id -> config.node(id).client().resolve()).toList(),
        clientDialler(config),
        atlas::shardOf);
  }

  /** It logs in if the environment has a password. */
  public static Dialler clientDialler(ClusterConfig config) {
    String user = System.getenv().getOrDefault("PIECEWISE_USER", "default");
    Optional<List<String>> logIn =
        Optional.ofNullable(System.getenv("PIECEWISE_PASSWORD"))
            .map(it -> List.of("AUTH", user, it));
    return new Dialler(Operators.tlsOf(config.connectivity()), logIn);
  }

  /** Ends the verb if a node turns away the client of {@link #forClients}. */
  public void requireAccess() {
    String answer;
    Address node = config.node(reports.keySet().iterator().next()).client();
    try (Client client = forClients().dialler().connect(node.resolve(), SILENCE)) {
      answer = client.call("PING").toString();
    } catch (IOException failure) {
      answer = failure.toString();
    }
    if (answer.contains("NOAUTH") || answer.contains("WRONGPASS")) {
      throw new Exit(
          Exit.BAD_INPUT,
          "this cluster needs a user who may read and write every key, in PIECEWISE_USER and"
              + " PIECEWISE_PASSWORD.");
    }
  }

  /** Asks only these nodes, so that no other one's silence costs time. */
  static Map<Integer, NodeReport> reportsOf(ClusterConfig config, List<Integer> ids) {
    Map<Integer, NodeReport> reports = new ConcurrentSkipListMap<>();
    askAll(config, ids, SILENCE, reports);
    return reports;
  }

  public Status status() {
    return status(_ -> Optional.empty(), _ -> null);
  }

  /** And then by node. The directory is always there. */
  private Map<Integer, Map<Integer, Replica>> replicasByGroup() {
    Map<Integer, Replica> directory = new TreeMap<>();
    var byGroup = new TreeMap<>(Map.of(ReplicaGroup.DIRECTORY, directory));
    for (NodeReport report : reports.values()) {
      Optional.ofNullable(report.directory()).ifPresent(it -> directory.put(report.id(), it));
      for (Replica replica : report.replicas()) {
        byGroup.computeIfAbsent(replica.shard(), _ -> new TreeMap<>()).put(report.id(), replica);
      }
    }
    return byGroup;
  }

  /** The status, with what is known by other means of nodes that did not answer. */
  Status status(IntFunction<Optional<Long>> pidOf, IntFunction<Path> dataOf) {
    Map<Integer, Map<Integer, Replica>> byShard = replicasByGroup();
    Map<Integer, Replica> directory = byShard.get(ReplicaGroup.DIRECTORY);
    byShard.remove(ReplicaGroup.DIRECTORY);
    List<Replica> all = byShard.values().stream().flatMap(it -> it.values().stream()).toList();
    long inDoubt = all.stream().mapToLong(Replica::inDoubt).sum();
    long orphaned = all.stream().mapToLong(Replica::orphaned).sum();
    Verdict ofDirectory = judge(ReplicaGroup.DIRECTORY, atlas.directory(), true, directory);
    List<Status.Shard> shards =
        atlas.shards().stream().map(shard -> shard(shard, byShard)).toList();
    return new Status(
        config.ids().stream().map(id -> node(id, pidOf, dataOf)).toList(),
        shards,
        leaderAmong(directory).orElse(null),
        atlas.directory().stream().sorted().toList(),
        ofDirectory.health(),
        ofDirectory.health() == Health.UNAVAILABLE
            ? ofDirectory.diagnosis().withUnconfirmedTopology()
            : ofDirectory.diagnosis(),
        WitnessStatus.allOf(this),
        VersionStatus.of(versions()),
        inDoubt,
        orphaned,
        byShard.values().stream().mapToLong(ClusterSnapshot::permanentIdsOf).sum(),
        blockedBy(shards));
  }

  private List<Status.Blocked> blockedBy(List<Status.Shard> shards) {
    List<Integer> out =
        shards.stream()
            .filter(it -> it.state() == Health.UNAVAILABLE)
            .map(Status.Shard::id)
            .toList();
    return reports.values().stream()
        .flatMap(report -> report.faults().inDoubt().stream())
        .map(
            it ->
                new Status.Blocked(
                    it.shard(),
                    it.id(),
                    it.keys(),
                    it.awaited().stream()
                        .map(atlas::shardOf)
                        .filter(out::contains)
                        .distinct()
                        .toList()))
        .filter(it -> !it.waitsFor().isEmpty())
        .toList();
  }

  Map<Integer, VersionReport> versions() {
    return reports.values().stream().collect(Collectors.toMap(NodeReport::id, NodeReport::version));
  }

  private static String slownessOf(NodeReport report) {
    LeadDelay delay = report.faults().slowness();
    return delay == null ? null : delay.largestPart().name().toLowerCase(Locale.ROOT);
  }

  /** A deposed leader may report too. */
  private static long permanentIdsOf(Map<Integer, Replica> replicas) {
    return leaderAmong(replicas).map(node -> replicas.get(node).permanentIds()).orElse(0L);
  }

  private Status.Node node(int id, IntFunction<Optional<Long>> pidOf, IntFunction<Path> dataOf) {
    Address client = config.node(id).client();
    Address peer = config.node(id).peer();
    NodeReport report = reports.get(id);
    boolean drained = atlas.drained().contains(id);
    if (report == null) {
      String data = Optional.ofNullable(dataOf.apply(id)).map(Path::toString).orElse(null);
      return new Status.Node(
          id,
          client,
          peer,
          config.node(id).http(),
          pidOf.apply(id).orElse(null),
          data,
          Life.DOWN,
          0,
          drained,
          false,
          false,
          false,
          (id < atlas.config().nodes().size() ? atlas.config() : config).node(id).zone(),
          null,
          false,
          List.of(),
          false);
    }
    Life life = report.hasRecovered() ? Life.UP : Life.RECOVERING;
    return new Status.Node(
        id,
        client,
        peer,
        report.http(),
        report.pid(),
        report.data(),
        report.diskHung() ? Life.DOWN : life,
        report.coordinated(),
        drained,
        report.diskHung(),
        report.hasOldDisk(),
        report.disk().isStranded(),
        report.faults().zone(),
        slownessOf(report),
        report.faults().isCold(),
        report.faults().brokenLinks().entrySet().stream()
            .map(link -> new Status.BrokenLink(link.getKey(), link.getValue()))
            .toList(),
        report.faults().space().diskFull());
  }

  /** Whether each shard that is not as it was has a leader, and all its running replicas count. */
  boolean hasSettledSince(TopologyReport before) {
    Status status = status();
    return atlas.shards().stream()
        .filter(shard -> !shard.moving() && !before.shards().contains(shard))
        .allMatch(
            shard -> {
              Health health = status.ownerOf(shard.first()).state();
              boolean whole =
                  reports.keySet().containsAll(shard.replicas())
                      && shard.replicas().size() >= config.replicas();
              return whole ? health == Health.HEALTHY : health != Health.UNAVAILABLE;
            });
  }

  /** Why clients would suffer if a node were stopped now. Empty if they would not. */
  Optional<String> objectionToStopping(int node) {
    var groups = new TreeMap<Integer, List<Integer>>();
    groups.put(ReplicaGroup.DIRECTORY, atlas.directory());
    atlas.shards().forEach(shard -> groups.put(shard.id(), shard.replicas()));
    atlas.children().forEach(child -> groups.put(child.id(), child.replicas()));
    groups.values().removeIf(members -> !members.contains(node));
    Map<Integer, Map<Integer, Replica>> byGroup = replicasByGroup();
    for (int group : groups.keySet()) {
      String name = group == ReplicaGroup.DIRECTORY ? "the directory" : "shard " + group;
      Map<Integer, Replica> byNode = byGroup.getOrDefault(group, Map.of());
      Optional<Replica> leader = leaderAmong(byNode).map(byNode::get);
      List<Integer> members = groups.get(group);
      List<Integer> well =
          members.stream()
              .filter(id -> id != node && conditionOn(id, byNode, leader) == ReplicaCondition.WELL)
              .toList();
      if (2 * well.size() <= members.size()) {
        return Optional.of(name + " would have no majority of replicas that have caught up");
      } else if (joinersOf(group).findAny().isPresent()) {
        return Optional.of(name + " is changing its members");
      }
      Optional<Integer> cold =
          well.stream().filter(id -> reports.get(id).faults().isCold()).findFirst();
      if (cold.isPresent()) {
        return Optional.of("node " + cold.get() + " is still warming up");
      }
    }
    return status().isOnlyRelay(node)
        ? Optional.of("it is the only way round a broken link")
        : Optional.empty();
  }

  /** Whether the directory or any shard still has a removed node among its members. */
  boolean listsRemovedNodes() {
    return Stream.concat(
            atlas.directory().stream(),
            atlas.shards().stream().flatMap(it -> it.replicas().stream()))
        .anyMatch(node -> config.node(node).removed());
  }

  /** A deposed leader may not know it yet, but its successor has a higher term. */
  private static Optional<Integer> leaderAmong(Map<Integer, Replica> byNode) {
    return byNode.keySet().stream()
        .filter(node -> byNode.get(node).serving())
        .max(Comparator.comparing(node -> byNode.get(node).term()));
  }

  private Status.Shard shard(
      TopologyReport.Shard shard, Map<Integer, Map<Integer, Replica>> byShard) {
    Map<Integer, Replica> byNode = byShard.getOrDefault(shard.id(), Map.of());
    Verdict verdict = judge(shard.id(), shard.replicas(), shard.moving(), byNode);
    for (TopologyReport.Child child : atlas.children()) {
      if (child.parent() == shard.id() && verdict.health() != Health.UNAVAILABLE) {
        verdict = outageOf(child, byShard.getOrDefault(child.id(), Map.of())).orElse(verdict);
      }
    }
    // Its former nodes may go back to old disks only once the new ones know that the move is over.
    boolean ending =
        verdict.health() == Health.HEALTHY
            && shard.replicas().stream().anyMatch(id -> reports.get(id).epoch() < shard.epoch());
    boolean moving = ending || (shard.moving() && verdict.health() != Health.UNAVAILABLE);
    return new Status.Shard(
        shard.id(),
        List.of(List.of(shard.first(), shard.last())),
        shard.replicas().stream().sorted().toList(),
        leaderAmong(byNode).orElse(null),
        moving ? Health.MOVING : verdict.health(),
        shard.pinned(),
        moving ? null : verdict.diagnosis(),
        isFull(shard),
        reports.values().stream()
            .anyMatch(it -> it.faults().space().awaitingRoom().contains(shard.id())));
  }

  private boolean isFull(TopologyReport.Shard shard) {
    return shard.replicas().stream()
        .map(reports::get)
        .anyMatch(it -> it != null && it.faults().space().fullSlots().contains(shard.first()));
  }

  /** The diagnosis is null if the group is healthy. */
  private record Verdict(Health health, Diagnosis diagnosis) {}

  /** No replica of a child serves before it has its slots, so only its quorum can be judged. */
  private Optional<Verdict> outageOf(TopologyReport.Child child, Map<Integer, Replica> byNode) {
    Map<Integer, ReplicaCondition> conditions = new TreeMap<>();
    child.replicas().forEach(id -> conditions.put(id, conditionOn(id, byNode, Optional.empty())));
    long counting = conditions.values().stream().filter(it -> it.countsTowardsQuorum()).count();
    long voters = child.replicas().stream().filter(id -> !config.node(id).removed()).count();
    return 2 * counting > voters
        ? Optional.empty()
        : Optional.of(
            new Verdict(Health.UNAVAILABLE, Diagnosis.ofUnavailable(conditions).ofChild(child)));
  }

  private Verdict judge(
      int group, List<Integer> members, boolean mayBeMoving, Map<Integer, Replica> byNode) {
    Optional<Replica> leader = leaderAmong(byNode).map(byNode::get);
    Map<Integer, ReplicaCondition> conditions = new TreeMap<>();
    members.forEach(node -> conditions.put(node, conditionOn(node, byNode, leader)));
    // During a move, the topology cannot say which of the old and new replicas are the members.
    long counting =
        byNode.keySet().stream()
            .filter(node -> mayBeMoving || members.contains(node))
            .filter(node -> conditionOn(node, byNode, leader).countsTowardsQuorum())
            .count();
    // A member that was declared lost no longer counts towards a majority, but is still missed.
    long voters = members.stream().filter(node -> !config.node(node).removed()).count();
    if (leader.isEmpty() || 2 * counting <= voters) {
      joinersOf(group)
          .filter(node -> reports.containsKey(node) && reports.get(node).diskHung())
          .forEach(node -> conditions.put(node, ReplicaCondition.DISK_HUNG));
      Diagnosis diagnosis = Diagnosis.ofUnavailable(conditions);
      if (!conditions.containsValue(ReplicaCondition.DOWN)
          && !reports.isEmpty()
          && reports.values().stream().allMatch(it -> it.epoch() < 0)) {
        return new Verdict(Health.UNAVAILABLE, diagnosis.withoutTopology());
      }
      if (diagnosis.needsOperator(members.size())
          && !conditions.containsValue(ReplicaCondition.DOWN)) {
        diagnosis = diagnosis.afterStarting(config.ids().stream().filter(this::isSilent).toList());
      }
      boolean allRun = !conditions.containsValue(ReplicaCondition.DOWN);
      List<Integer> joiners = allRun ? joinersOf(group).filter(this::isSilent).toList() : List.of();
      return new Verdict(Health.UNAVAILABLE, diagnosis.awaiting(joiners));
    }
    boolean whole =
        members.size() >= config.replicas()
            && conditions.values().stream().allMatch(ReplicaCondition.WELL::equals);
    return whole
        ? new Verdict(Health.HEALTHY, null)
        : new Verdict(Health.DEGRADED, Diagnosis.ofDegraded(conditions, config.replicas()));
  }

  private Stream<Integer> joinersOf(int group) {
    return atlas.joiners().stream()
        .filter(it -> it.group() == group && !it.learner())
        .map(TopologyReport.Joiner::node);
  }

  private boolean isSilent(int node) {
    return !reports.containsKey(node) && !unreached.contains(node);
  }

  private ReplicaCondition conditionOn(
      int node, Map<Integer, Replica> byNode, Optional<Replica> leader) {
    if (config.node(node).removed()) {
      return ReplicaCondition.REMOVED;
    } else if (unreached.contains(node)) {
      return ReplicaCondition.UNREACHED;
    }
    return reports.containsKey(node)
        ? ReplicaCondition.of(reports.get(node), byNode, leader)
        : ReplicaCondition.DOWN;
  }
}
