package dev.piecewise.store.admin;

import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster on this machine, with a process for each node and each witness. */
public record LocalCluster(ClusterFolder folder, ClusterConfig config, Tenure tenure) {
  /** How long the nodes that are started through this object run. */
  enum Tenure {
    UNTIL_STOPPED,
    WHILE_THIS_PROCESS_LIVES
  }

  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(20);
  private static final Duration WARMING_LIMIT = Duration.ofMinutes(1);
  private static final Duration ELECTION_LIMIT = Duration.ofSeconds(10);
  private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(100);

  /** The cluster that {@code up} made in a folder. */
  public static LocalCluster in(ClusterFolder folder) {
    return new LocalCluster(
        folder,
        folder
            .config()
            .orElseThrow(
                () ->
                    new Exit(
                        Exit.BAD_INPUT,
                        "there is no cluster in " + folder.path() + ": start one with up.")),
        Tenure.UNTIL_STOPPED);
  }

  /**
   * Founds a cluster or resumes the one that is there, and returns once every shard serves, and any
   * keys that it has loaded are in the caches.
   */
  static LocalCluster up(
      ClusterFolder folder, ShapeOptions shape, Optional<KeySource> keys, Tenure tenure)
      throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      Optional<ClusterConfig> before = folder.config();
      ClusterConfig shaped = shape.applyTo(before);
      String name = keys.map(it -> BulkLoader.nameFor(shaped.name(), it)).orElse(shaped.name());
      var cluster = new LocalCluster(folder, shaped.named(name), tenure);
      cluster.provideSecret();
      if (before.isEmpty()) {
        Ports.requireFree(cluster.config.nodes());
        Ports.requireFreeAt(cluster.config.witnesses());
        cluster.heapFor(cluster.ids().size(), 0);
        folder.found(cluster.config, keys);
      } else if (!name.equals(shaped.name())) {
        throw new Exit(
            Exit.BAD_INPUT, "only a new cluster is loaded, and this one was not founded so.");
      } else if (!before.get().equals(cluster.config)) {
        if (NodeProcess.allOf(folder, cluster.ids()).isEmpty()) {
          cluster.witnesses().killAll();
          Ports.requireFree(cluster.config.nodes());
          cluster.describeAfter(before.get());
        } else if (before.get().withoutHttp().equals(cluster.config.withoutHttp())) {
          // An earlier release's folder gains its HTTP addresses once all of it has stopped.
          cluster = new LocalCluster(folder, before.get(), tenure);
        } else {
          throw new Exit(
              Exit.BAD_INPUT, "the cluster is running with other settings: stop it with down.");
        }
      }
      cluster.launch(cluster.config.ids());
      cluster.awaitServing();
      if (keys.isPresent()) {
        cluster.await(
            WARMING_LIMIT, status -> status.nodes().stream().noneMatch(Status.Node::cold));
      }
      return cluster;
    }
  }

  /** Stores this description in place of another, while nothing runs. */
  private void describeAfter(ClusterConfig before) throws IOException {
    if (before.witnesses().isEmpty()) {
      new FirstWitnesses(folder).expect();
    }
    Folders.writeConfig(folder.configFile(), config);
  }

  public LocalWitnesses witnesses() {
    return new LocalWitnesses(folder, config, tenure);
  }

  /** Founds a cluster from a backup, and leaves it stopped. */
  static LocalCluster restore(ClusterFolder folder, ShapeOptions shape, KeySource backup)
      throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      if (folder.config().isPresent()) {
        throw new Exit(
            Exit.BAD_INPUT, folder.path() + " holds a cluster already: restore to a new folder.");
      }
      ClusterConfig drawn = shape.applyTo(Optional.empty());
      ClusterConfig fresh =
          drawn.foundedAs(
              drawn.founding().forgettingBelow(backup.expiredBelowMillis(SlotRange.ALL)));
      var cluster =
          new LocalCluster(
              folder, fresh.named(ClusterFolder.RESTORED + fresh.name()), Tenure.UNTIL_STOPPED);
      cluster.provideSecret();
      folder.found(cluster.config, Optional.of(backup));
      return cluster;
    }
  }

  private boolean isStopped() {
    return ids().stream().noneMatch(id -> process(id).isPresent());
  }

  /** No data depends on the secret, but nodes that are running do. */
  private void provideSecret() throws IOException, InterruptedException {
    if (isStopped()) {
      settleSecret();
    }
    requireSecretOfRunningNodes();
  }

  /** Witnesses that have outlived the nodes may have another secret. */
  private void settleSecret() throws IOException, InterruptedException {
    folder.settleSecret();
    witnesses().killStrangers();
  }

  void requireSecretOfRunningNodes() {
    if (isStopped()) {
      return;
    } else if (folder.givenSecret().isEmpty() && Files.notExists(folder.secretFile().path())) {
      throw new Exit(
          Exit.BAD_INPUT, "the cluster runs with a secret from elsewhere: give --secret-file.");
    }
    List<Integer> running =
        ids().stream()
            .filter(id -> process(id).filter(it -> !NodeProcess.isPaused(it)).isPresent())
            .toList();
    Operators.requireSecret(config, running, folder.secretFile().read());
  }

  /**
   * Has the directory admit more nodes, and starts them. A node is admitted by its address, so this
   * can be repeated if it is cut short.
   */
  static LocalCluster add(ClusterFolder folder, int count, boolean coordinatorOnly)
      throws IOException, InterruptedException {
    in(folder);
    try (var _ = folder.lock()) {
      LocalCluster cluster = in(folder).requireOwnNodes();
      cluster.heapFor(count, count);
      int first = cluster.config.nodes().size();
      for (int id = first; id < first + count; id++) {
        cluster = cluster.admit(id, coordinatorOnly);
      }
      cluster.launch(cluster.ids().subList(first, first + count));
      cluster.await(CATCH_UP_LIMIT, status -> status.nodes().getLast().state() == Status.Life.UP);
      return cluster;
    }
  }

  private LocalCluster admit(int id, boolean coordinatorOnly)
      throws IOException, InterruptedException {
    var member = Ports.member(id, config.node(0).client().port(), coordinatorOnly).asJoined();
    Ports.requireFree(List.of(member));
    ClusterSnapshot clusterSnapshot = survey();
    boolean taken =
        id < clusterSnapshot.config().nodes().size()
            && !clusterSnapshot
                .config()
                .node(id)
                .inZone(null)
                .withHttp(member.http())
                .equals(member);
    ChangeSubmission join = ChangeSubmission.toJoin(member, folder.secretFile().read());
    if (taken
        || ChangeSubmission.requireDone(join.put(clusterSnapshot, Joining.LIMIT)).node() != id) {
      throw new Exit(Exit.BAD_INPUT, "node " + id + " has joined from elsewhere: use node --join.");
    }
    var grown =
        config.withNodes(
            Stream.concat(config.nodes().stream(), Stream.of(member.inZone(smallestZone())))
                .toList());
    Folders.writeConfig(folder.configFile(), grown);
    return new LocalCluster(folder, grown, tenure);
  }

  /** Null if the cluster has no zones. */
  private String smallestZone() {
    List<String> zones =
        config.holders().stream()
            .map(config::node)
            .filter(it -> !it.removed())
            .map(ClusterConfig.Member::zone)
            .filter(Objects::nonNull)
            .toList();
    return zones.stream()
        .distinct()
        .min(Comparator.comparing(it -> Collections.frequency(zones, it)))
        .orElse(null);
  }

  /** Starts one node on whatever its folder holds, and returns once it answers. */
  public void start(int id) throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      if (folder.givenSecret().isPresent() && isStopped()) {
        settleSecret();
      }
      LocalCluster cluster = withWitnesses();
      if (config.node(id).removed() && !survey().config().node(id).removed()) {
        cluster = new LocalCluster(folder, in(folder).config.withMembers(List.of(id)), tenure);
        Folders.writeConfig(folder.configFile(), cluster.config);
      }
      if (cluster.config.node(id).removed() || !cluster.launch(List.of(id))) {
        throw new Exit(Exit.BAD_INPUT, "node " + id + " has been removed from the cluster.");
      }
    }
  }

  /** Starts one witness on whatever its folder holds, and returns once it listens. */
  public void startWitness(int id) throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      if (folder.givenSecret().isPresent() && isStopped()) {
        settleSecret();
      }
      LocalWitnesses witnesses = withWitnesses().witnesses();
      witnesses.start(List.of(witnesses.address(id)));
    }
  }

  /** The folder of an earlier release gets its first witness once all of it has stopped. */
  private LocalCluster withWitnesses() throws IOException {
    if (!config.witnesses().isEmpty()) {
      return this;
    } else if (isInUse()) {
      throw new Exit(Exit.BAD_INPUT, "an earlier release runs in this folder: stop it with down.");
    }
    var named =
        new LocalCluster(folder, config.withWitnesses(List.of(witnesses().address(0))), tenure);
    named.describeAfter(config);
    return named;
  }

  /** Notes that the directory has removed a node, so that it is not started again. */
  public void recordRemoval(int id) throws IOException {
    try (var _ = folder.awaitLock()) {
      markRemoved(id);
    }
  }

  private void markRemoved(int id) throws IOException {
    ClusterConfig stored = in(folder).config;
    if (id < stored.nodes().size()) {
      var nodes = new ArrayList<>(stored.nodes());
      nodes.set(id, stored.node(id).asRemoved());
      Folders.writeConfig(folder.configFile(), stored.withNodes(nodes));
    }
  }

  /**
   * Stops every node, by force if need be, and then the witnesses. That loses nothing: start-up is
   * always recovery.
   */
  public void down() throws IOException, InterruptedException {
    try (var _ = folder.lock()) {
      NodeProcess.allOf(folder, ids()).forEach(ProcessHandle::destroy);
      if (!awaitGone(this::isInUse)) {
        NodeProcess.allOf(folder, ids()).forEach(ProcessHandle::destroyForcibly);
        if (!awaitGone(this::isInUse)) {
          throw new Exit(
              Exit.FAILED,
              "a node in " + folder.path() + " still runs: stop it where it was started.");
        }
      }
      witnesses().killAll();
    }
  }

  /** The locks also show a node that is not recognised, or runs in another container. */
  private boolean isInUse() {
    return ids().stream().anyMatch(id -> new NodeProcess(folder, id).isFolderInUse())
        || !NodeProcess.allOf(folder, ids()).isEmpty();
  }

  /** As {@code kill -9} does, to all the given nodes at once. */
  public void kill(List<Integer> ids) throws InterruptedException {
    ids.stream()
        .flatMap(id -> process(id).stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    requireGone(ids);
  }

  /** Removed nodes too, since their processes may not know it yet. */
  public List<Integer> ids() {
    return IntStream.range(0, config.nodes().size()).boxed().toList();
  }

  public Optional<ProcessHandle> process(int id) {
    return new NodeProcess(folder, id).find();
  }

  public ClusterSnapshot survey() {
    return ClusterSnapshot.of(config);
  }

  /** Unlike the nodes themselves, this knows the folder and process of one that does not answer. */
  public Status status() {
    return statusBy(survey());
  }

  Status statusBy(ClusterSnapshot clusterSnapshot) {
    Status status = clusterSnapshot.status(id -> process(id).map(ProcessHandle::pid), folder::data);
    return status.withWitnesses(status.witnesses().stream().map(this::withProcess).toList());
  }

  private WitnessStatus withProcess(WitnessStatus seen) {
    return witnesses().idsAt(List.of(Address.parse(seen.address()))).stream()
        .map(id -> seen.runBy(witnesses().process(id)))
        .findFirst()
        .orElse(seen);
  }

  /** Ends the verb if no wait can help, since most of the witnesses have lost their folders. */
  private void requireFilledWitnesses() {
    Status status = WitnessProcedures.askedDirectly(status(), config, folder.secretFile().read());
    if (WitnessStatus.needReset(status.witnesses())) {
      throw new Exit(
          Exit.FAILED,
          "the nodes run, but %s Put the witnesses' folders back, or if no node's disk has gone back, run `witness reset %s --old-are-off`."
              .formatted(
                  status.witnessProblem().reason(),
                  String.join(",", Witnesses.addressesOf(config))));
    }
  }

  /** The first status that satisfies a condition, if one does within a time. */
  public Optional<Status> await(Duration limit, Predicate<Status> condition)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    while (true) {
      Optional<Status> status = Optional.of(status()).filter(condition);
      if (status.isPresent() || Instant.now().isAfter(deadline)) {
        return status;
      }
      Thread.sleep(paced(POLL));
    }
  }

  private void awaitServing() throws InterruptedException {
    Instant deadline = Instant.now().plus(paced(START_LIMIT));
    while (await(ELECTION_LIMIT, status -> status.count(Health.UNAVAILABLE) == 0).isEmpty()) {
      requireFilledWitnesses();
      Status status = status();
      for (Status.Shard shard : status.shards()) {
        if (shard.state() == Health.UNAVAILABLE
            && shard.diagnosis().needsOperator(shard.replicas().size())) {
          throw new Exit(
              Exit.FAILED,
              "the nodes run, but shard %d does not serve. %s %s"
                  .formatted(shard.id(), shard.diagnosis().reason(), shard.diagnosis().cure()));
        }
      }
      if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.FAILED,
            "%d shards still do not serve after %d s: see the logs in %s."
                .formatted(
                    status.count(Health.UNAVAILABLE),
                    paced(START_LIMIT).toSeconds(),
                    folder.path()));
      }
    }
    // A shard survives a fault only once its third replica has caught up, which is usually at once.
    await(CATCH_UP_LIMIT, Status::allHealthy);
  }

  /** Sees to it that these nodes answer. Returns false if one stopped since it has been removed. */
  private boolean launch(List<Integer> ids) throws IOException, InterruptedException {
    List<Integer> stopped = startAndAwait(ids);
    for (int id : stopped) {
      // A node exits with 0 on SIGTERM too, so only the topology can tell.
      if (await(ELECTION_LIMIT, status -> status.nodes().stream().noneMatch(it -> it.id() == id))
          .isEmpty()) {
        throw new Exit(
            Exit.FAILED,
            "%s stopped during the start: see %s, and run up again."
                .formatted(Diagnosis.name(stopped), folder.log(id)));
      }
      markRemoved(id);
    }
    return stopped.isEmpty();
  }

  /**
   * Waits until each of these nodes answers or has exited with 0, and returns the latter. It first
   * revives any dead witness. If a node cannot start, it stops those that it started.
   */
  private List<Integer> startAndAwait(List<Integer> ids) throws IOException, InterruptedException {
    Map<Integer, Process> spawned = new HashMap<>();
    Map<Integer, Process> revived = new HashMap<>();
    Instant deadline = Instant.now().plus(paced(START_LIMIT));
    boolean launched = false;
    try {
      var wanted = new ArrayList<>(ids);
      List<Integer> silent = silentAmong(wanted);
      List<Integer> absent = silent.stream().filter(id -> process(id).isEmpty()).toList();
      Heap heap = silent.isEmpty() ? null : heapFor(absent.size(), 0);
      revived.putAll(witnesses().spawn(config.witnesses()));
      witnesses().awaitListening(revived);
      new FirstWitnesses(folder).fillIfDue(witnesses());
      while (!silent.isEmpty()) {
        for (int id : silent) {
          if (!keepStarting(id, heap, spawned)) {
            wanted.remove(Integer.valueOf(id));
          }
        }
        if (Instant.now().isAfter(deadline)) {
          throw new Exit(
              Exit.FAILED, "node " + silent.getFirst() + " runs but does not answer its clients.");
        }
        Thread.sleep(paced(POLL));
        silent = silentAmong(wanted);
      }
      pinFounders(spawned);
      launched = true;
      return ids.stream().filter(id -> !wanted.contains(id)).toList();
    } finally {
      if (!launched) {
        spawned.values().forEach(Process::destroyForcibly);
        for (Process process : spawned.values()) {
          process.waitFor();
        }
        if (isStopped()) {
          witnesses().kill(List.copyOf(revived.keySet()));
        }
      }
    }
  }

  /** A node starts on all cores. One that joined later stays so, since the others have theirs. */
  private void pinFounders(Map<Integer, Process> spawned) throws IOException, InterruptedException {
    int founders = (int) config.nodes().stream().takeWhile(member -> !member.joined()).count();
    for (Map.Entry<Integer, Process> node : spawned.entrySet()) {
      if (node.getKey() < founders && node.getValue().isAlive()) {
        new NodeProcess(folder, node.getKey()).pin(node.getValue().toHandle(), founders);
      }
    }
  }

  private List<Integer> silentAmong(List<Integer> ids) {
    Map<Integer, NodeReport> reports = ClusterSnapshot.reportsOf(config, ids);
    reports.values().forEach(this::requireOwn);
    return ids.stream().filter(id -> !reports.containsKey(id)).toList();
  }

  /** Ends the verb if it would reach the original of a copied folder. */
  LocalCluster requireOwnNodes() {
    silentAmong(
        config.ids().stream().filter(id -> !new NodeProcess(folder, id).isFolderInUse()).toList());
    return this;
  }

  /** The original of a copied folder has its name and its ports, and answers in its place. */
  private void requireOwn(NodeReport report) {
    if (!report.data().equals(folder.data(report.id()).toString())
        && !new NodeProcess(folder, report.id()).isFolderInUse()) {
      throw new Exit(
          Exit.BAD_INPUT,
          "the port of node %d is in use by the node that runs on %s: stop that first."
              .formatted(report.id(), report.data()));
    }
  }

  /**
   * A process that is not ours may be starting, paused or dying, so it is left to show which.
   * Returns false if ours has exited with 0.
   */
  private boolean keepStarting(int id, Heap heap, Map<Integer, Process> spawned)
      throws IOException {
    var node = new NodeProcess(folder, id);
    Process ours = spawned.get(id);
    if (ours == null && node.find().isEmpty()) {
      Ports.requireFree(List.of(config.node(id)));
      spawned.put(id, node.spawn(config.nodes().size(), heap, tenure));
    } else if (ours != null && !ours.isAlive()) {
      if (ours.exitValue() == Exit.HELD) {
        return false;
      }
      throw ours.exitValue() == Exit.BAD_INPUT
          ? new Exit(Exit.BAD_INPUT, "node " + id + " cannot start: " + node.lastWords())
          : new Exit(
              Exit.FAILED, "node " + id + " died as it started: see " + folder.log(id) + ".");
    }
    return true;
  }

  /** A crowd starts more slowly, and would be slowed further by many surveys. */
  private Duration paced(Duration usual) {
    return usual.multipliedBy(NodeProcess.areCrowded(config.nodes().size()) ? 5 : 1);
  }

  /** Ends the verb if so many more processes do not fit, once so many more nodes have joined. */
  private Heap heapFor(int starting, int joining) throws IOException {
    return NodeProcess.heapFor(folder, config.ids().size() + joining, config.shards(), starting);
  }

  private void requireGone(List<Integer> ids) throws InterruptedException {
    if (!awaitGone(() -> ids.stream().anyMatch(id -> process(id).isPresent()))) {
      throw new Exit(Exit.FAILED, "a node in " + folder.path() + " survives being killed.");
    }
  }

  static boolean awaitGone(BooleanSupplier remains) throws InterruptedException {
    Instant deadline = Instant.now().plus(STOP_LIMIT);
    while (remains.getAsBoolean()) {
      if (Instant.now().isAfter(deadline)) {
        return false;
      }
      Thread.sleep(POLL.dividedBy(10));
    }
    return true;
  }
}
