package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.NameResolver;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.runtime.net.tls.CertificateWatch;
import dev.piecewise.store.admin.http.HttpEndpoints;
import dev.piecewise.store.backup.BackupFolder;
import dev.piecewise.store.backup.BackupKeys;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterBootstrap;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import dev.piecewise.store.node.ConfigSource;
import dev.piecewise.store.node.NodeSupervisor;
import dev.piecewise.store.node.StoreNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "node",
    sortOptions = false,
    description = {
      "Runs one node in the foreground, for real machines.",
      "Every node gets the same description of the cluster, from a file or from flags, and the same"
          + " secret. To make a new cluster, first run this once with --found and --witnesses for"
          + " each node, and then start them all. A node that starts on an empty folder never"
          + " founds anything: it waits to copy its shards from the others.",
      "A new node enters a running cluster with --join, and is started the same way ever after."
    })
public final class NodeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--id",
      paramLabel = "K",
      description =
          "This node's place in the list, from 0. Default: that of the one node with an address of"
              + " this machine. With --join, it is given one.")
  private Integer givenId;

  @Option(names = "--data", paramLabel = "D", required = true, description = "Its data folder.")
  private Path data;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "Its failure domain, such as a rack. Default: its \"zone\" in the description. A founding"
              + " goes by the description alone, and replicas are then moved to suit this.")
  private String zone;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description =
          "Serves /metrics, /health, /ready and a status page there. Default: this node's \"http\""
              + " in the description, or else nowhere.")
  private String http;

  @Option(names = "--found", description = "Prepares an empty folder for a new cluster, and exits.")
  private boolean found;

  @Option(
      names = "--restore",
      paramLabel = "FOLDER",
      description =
          "With --found: the backup that the new cluster begins with, the same for all founders.")
  private Path restore;

  /**
   * With this a node cannot outlive the process that started it. It is off since a service's input
   * is often closed from the start. Turn it on for the nodes of a test or a benchmark. There is no
   * gain to measure, and no journal entry covers it.
   */
  @Option(names = "--until-end-of-input", description = "Stops when standard input is closed.")
  private boolean untilEndOfInput;

  @ArgGroup(multiplicity = "1")
  private Description description;

  @Mixin private SecretOption secretOption;
  @Mixin private ListenOptions listening;
  @Mixin private WitnessesOption witnesses;
  @Mixin private TuningOptions tuning;
  @Mixin private LoadOptions load;

  private static final class Description {
    @Option(names = "--config", paramLabel = "FILE", description = "The cluster, as JSON.")
    Path file;

    @ArgGroup(exclusive = false)
    Flags flags;

    @ArgGroup(exclusive = false)
    Joining joining;
  }

  private static final class Flags {
    @Option(names = "--cluster", paramLabel = "NAME", required = true, description = "Its name.")
    String name;

    @Option(names = "--shards", paramLabel = "N", required = true, description = "Its shards.")
    int shards;

    @Option(
        names = "--hosts",
        paramLabel = "FILE",
        description =
            "Its nodes in order, on a line each: HOST[:PORT] [ZONE] [no-shards]. Clients use PORT,"
                + " by default 7400, and peers 500 more.")
    Path hosts;

    @Option(
        names = "--member",
        paramLabel = "CLIENT,PEER[,ZONE]",
        description =
            "A node's two addresses, each HOST:PORT, and its zone. Once for each node, in order.")
    List<String> members = new ArrayList<>();

    /**
     * Off by default: see {@code coordinatorOnly} in {@code ClusterConfig.Member}. No journal entry
     * covers it.
     */
    @Option(
        names = "--coordinator",
        paramLabel = "CLIENT,PEER",
        description = "The same for a node that holds no shards. Their ids follow the members'.")
    List<String> coordinators = new ArrayList<>();

    ClusterConfig config() {
      if ((hosts == null) == members.isEmpty()) {
        throw new Exit(Exit.BAD_INPUT, "give either --hosts or --member.");
      }
      var nodes = new ArrayList<Member>(hosts == null ? List.of() : HostList.read(hosts));
      members.forEach(addresses -> nodes.add(member(addresses, false)));
      coordinators.forEach(addresses -> nodes.add(member(addresses, true)));
      return new ClusterConfig(name, shards, nodes, null);
    }
  }

  static Member member(String addresses, boolean coordinatorOnly) {
    String[] parts = addresses.split(",", -1);
    if (parts.length != 2 && parts.length != 3) {
      throw new IllegalArgumentException("'" + addresses + "' is not CLIENT,PEER");
    }
    return new Member(Address.parse(parts[0]), Address.parse(parts[1]), coordinatorOnly)
        .inZone(parts.length == 3 ? parts[2] : null);
  }

  @Override
  public Integer call() throws Exception {
    NameResolver.shortenJvmCache();
    Joining joining = description.joining;
    if (joining != null && (givenId != null || found)) {
      throw new Exit(Exit.BAD_INPUT, "give --id, or else --join without --id and --found.");
    }
    ClusterSecret clusterSecret = secretOption.secretToServe();
    Provisioning.awaitVolume(data, Path.of("/"));
    ClusterConfig given =
        joining == null
            ? Exit.onBadInput(this::described)
            : joining.enter(data, tuning, clusterSecret, listening);
    Optional<BackupFolder> backup = Optional.ofNullable(restore).map(this::openBackup);
    if (given.tuning().retentionSeconds() == null) {
      backup.ifPresent(it -> tuning.defaultRetentionTo(it.manifest().retentionSeconds()));
    }
    ClusterConfig config = Exit.onBadInput(() -> tuned(given));
    int id =
        joining == null
            ? Objects.requireNonNullElseGet(givenId, () -> HostList.idOfThisMachine(config))
            : joining
                .idIn(config)
                .orElseThrow(() -> new Exit(Exit.BAD_INPUT, data + " is another node's folder."));
    Member self =
        Exit.onBadInput(() -> zone == null ? config.node(id) : config.node(id).inZone(zone));
    Address httpAddress = http == null ? self.http() : Exit.onBadInput(() -> Address.parse(http));
    var out = spec.commandLine().getOut();
    if (!found && load.source().isPresent()) {
      throw new Exit(Exit.BAD_INPUT, "keys are loaded only with --found.");
    }
    if (found && config.founding() != null) {
      throw new Exit(
          Exit.BAD_INPUT,
          "this file describes a cluster that has been founded: to found another, remove the field"
              + " \"founding\".");
    }
    if (found
        && !self.joined()
        && config.nodes().stream().anyMatch(it -> it.joined() || it.removed())) {
      throw new Exit(
          Exit.BAD_INPUT,
          "some described nodes have joined or been removed, so this cluster has been founded. A"
              + " node that has lost its disk starts on an empty folder, without --found. To found"
              + " or restore another cluster, delete the removed entries and each \"joined\".");
    }
    if (found) {
      if (backup.isPresent()) {
        listening.requireLoginsOf(backup.get().manifest(), config.connectivity(), self);
      }
      witnesses.requireForFounding(config);
      try (BulkLoader bulkLoader =
          keysFor(config, backup).map(keys -> pack(config, id, keys)).orElse(null)) {
        StoreNode.found(config, id, data, Optional.ofNullable(bulkLoader));
      }
      out.printf("Founded node %d of %s in %s.%n", id, config.name(), data);
      return Exit.HELD;
    }
    if (self.removed()) {
      // Success, so that a service manager which restarts failures leaves the node stopped.
      out.printf("Node %d has been removed from the cluster, and does not start.%n", id);
      return Exit.HELD;
    }
    // Start-up is recovery, so there is nothing to do at the end: any signal may bring it.
    var ended = new FutureTask<>(() -> System.in.transferTo(OutputStream.nullOutputStream()));
    if (untilEndOfInput) {
      Thread.ofPlatform().daemon().name("input").start(ended);
    }
    var current = new AtomicReference<StoreNode>();
    if (httpAddress != null) {
      Provisioning.awaitOwnName(httpAddress);
      HttpEndpoints.serve(httpAddress, config, current::get);
    }
    if (!Provisioning.awaitRoom(data, ended::isDone)) {
      return Exit.HELD;
    }
    ClusterConfig approved =
        config.withConnectivity(listening.approve(config.connectivity(), self));
    approved.connectivity().nodeTls().ifPresent(CertificateWatch::start);
    Optional<ClusterConfig> founded =
        new ClusterBootstrap(approved, id, data, clusterSecret).run(ended::isDone);
    if (founded.isEmpty()) {
      return Exit.HELD;
    }
    ConfigSource configSource = joining == null ? ConfigSource.OPERATOR : ConfigSource.JOIN;
    ClusterConfig running = founded.get().withHttp(id, httpAddress).withZone(id, self.zone());
    NodeSupervisor.keep(
        data,
        onFailure -> {
          StoreNode node =
              StoreNode.start(running, configSource, id, data, clusterSecret, onFailure);
          node.logEvents();
          current.set(node);
          return node;
        });
    LoggerFactory.getLogger(NodeCommand.class)
        .info(
            "{} runs on Java {}, with {}.",
            CommandLines.VERSION,
            Runtime.version(),
            Transport.describe());
    TerminationSignal.exitAfter(() -> current.get().stopGracefully());
    out.printf("Node %d serves clients on %s and peers on %s.%n", id, self.client(), self.peer());
    ended.get();
    return Exit.HELD;
  }

  private BackupFolder openBackup(Path folder) {
    if (!found || load.source().isPresent()) {
      throw new Exit(Exit.BAD_INPUT, "--restore goes with --found, and without --load.");
    }
    try {
      return BackupFolder.open(folder);
    } catch (IOException failure) {
      throw BackupOption.refusal(failure);
    }
  }

  private Optional<KeySource> keysFor(ClusterConfig config, Optional<BackupFolder> backup) {
    if (backup.isPresent()) {
      return backup.map(BackupKeys::new);
    }
    Optional<KeySource> keys = load.source();
    String name = keys.map(it -> BulkLoader.nameFor(config.name(), it)).orElse(config.name());
    if (!name.equals(config.name())) {
      throw new Exit(
          Exit.BAD_INPUT,
          "to be founded with these keys, the cluster must be named " + name + " on every node.");
    }
    return keys;
  }

  private BulkLoader pack(ClusterConfig config, int id, KeySource keys) {
    StoreNode.requireEmpty(data);
    try {
      // Once it holds the sorted keys, it is no longer empty, and would keep its permissions.
      Folders.occupy(data);
    } catch (IOException failure) {
      throw BulkLoader.refusal(failure);
    }
    return BulkLoader.pack(config, List.of(id), keys, data.resolve(BulkLoader.SCRATCH));
  }

  private ClusterConfig described() {
    return description.file == null
        ? description.flags.config()
        : Folders.readConfig(description.file);
  }

  private ClusterConfig tuned(ClusterConfig given) {
    return witnesses
        .applyTo(given)
        .withTuning(tuning.applyTo(given.tuning()))
        .withConnectivity(listening.applyTo(given.connectivity()));
  }
}
