package dev.piecewise.store.admin;

import static java.util.Objects.requireNonNullElse;

import dev.piecewise.store.backup.BackupManifest;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterIdentity;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that describe a local cluster. When it resumes, those not given stay as they were. */
public final class ShapeOptions {
  private static final int MOST_NODES = 1_000;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes that hold shards.")
  private Integer nodes;

  @Option(names = "--shards", paramLabel = "N", description = "Shards, of --replicas copies each.")
  private Integer shards;

  /**
   * Off by default: see {@code coordinatorOnly} in {@code ClusterConfig.Member}. No journal entry
   * covers it.
   */
  @Option(names = "--coordinators", paramLabel = "N", description = "More nodes, with no shards.")
  private Integer coordinators;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Failure domains. Node K is in zone-(K mod N).")
  private Integer zones;

  @Option(names = "--port", paramLabel = "P", description = "Node K serves on 127.0.0.1:(P + K).")
  private Integer port;

  @Option(
      names = "--witnesses",
      paramLabel = "N",
      description = "1, or 3 as on real machines. The nodes serve while most of them run.")
  private Integer witnesses;

  @Mixin private final TuningOptions tuning = new TuningOptions();

  private UnaryOperator<Connectivity> connectivity = UnaryOperator.identity();

  void connectBy(UnaryOperator<Connectivity> change) {
    connectivity = change;
  }

  /** Fills in this size and some free ports, except where flags were given. */
  public ShapeOptions orElse(int defaultNodes, int defaultShards) {
    nodes = requireNonNullElse(nodes, defaultNodes);
    shards = requireNonNullElse(shards, defaultShards);
    if (port == null) {
      port = Ports.freeFor(Math.clamp(nodes + requireNonNullElse(coordinators, 0), 0, MOST_NODES));
    }
    return this;
  }

  /** Fills in the shards and the retention time of a backup, except where flags were given. */
  void defaultTo(BackupManifest backup) {
    shards = requireNonNullElse(shards, backup.shards());
    tuning.defaultRetentionTo(backup.retentionSeconds());
  }

  /** Gives it a node without shards, unless a flag says otherwise. */
  public void wantCoordinator() {
    coordinators = requireNonNullElse(coordinators, 1);
  }

  /** Whether no flag changes anything. */
  public boolean isBlank() {
    return nodes == null
        && shards == null
        && coordinators == null
        && zones == null
        && witnesses == null
        && port == null
        && tuning.applyTo(Tuning.DEFAULT).equals(Tuning.DEFAULT);
  }

  ClusterConfig applyTo(Optional<ClusterConfig> before) {
    ClusterConfig config = Exit.onBadInput(() -> before.map(this::resumed).orElseGet(this::fresh));
    return config
        .withWitnesses(Exit.onBadInput(() -> witnessesOf(config, before)))
        .withConnectivity(connectivity.apply(config.connectivity()));
  }

  private List<Address> witnessesOf(ClusterConfig config, Optional<ClusterConfig> before) {
    int firstPort = config.node(0).client().port();
    List<Address> former = before.map(ClusterConfig::witnesses).orElse(List.of());
    if (witnesses != null && witnesses != 1 && witnesses != 3) {
      throw new IllegalArgumentException("a local cluster has --witnesses 1 or 3");
    } else if (former.isEmpty()) {
      return IntStream.range(0, requireNonNullElse(witnesses, 1))
          .mapToObj(id -> Ports.witness(id, firstPort))
          .toList();
    } else if (witnesses != null && witnesses != former.size()) {
      throw new IllegalArgumentException(
          "the cluster in this folder has --witnesses %d: change that with witness reset"
              .formatted(former.size()));
    }
    int formerPort = before.orElseThrow().node(0).client().port();
    return former.stream().map(it -> Ports.moved(it, formerPort, firstPort)).toList();
  }

  private ClusterConfig fresh() {
    ClusterConfig config =
        config(
            UUID.randomUUID().toString(),
            requireNonNullElse(nodes, 3),
            requireNonNullElse(shards, 16),
            requireNonNullElse(coordinators, 0),
            requireNonNullElse(port, 7400),
            Tuning.DEFAULT);
    // One command prepares every folder, so the nodes need not agree on an id among themselves.
    return config.foundedAs(ClusterIdentity.draw(config));
  }

  /** A script that repeats the founding flags still works once nodes have been added. */
  private ClusterConfig resumed(ClusterConfig before) {
    int holders = before.holders().size();
    int founders = before.founders().size();
    if (nodes != null && nodes != holders) {
      requireUnchanged("--nodes", nodes, founders);
    }
    requireUnchanged("--shards", shards, before.shards());
    if (coordinators != null && coordinators != before.nodes().size() - holders) {
      requireUnchanged(
          "--coordinators", coordinators, before.foundingTopology().members().size() - founders);
    }
    int firstPort = requireNonNullElse(port, before.node(0).client().port());
    var members = new ArrayList<ClusterConfig.Member>();
    for (ClusterConfig.Member was : before.nodes()) {
      var member =
          Ports.member(members.size(), firstPort, was.coordinatorOnly())
              .inZone(zoneOf(members.size(), was.zone()));
      member = was.joined() ? member.asJoined() : member;
      members.add(was.removed() ? member.asRemoved() : member);
    }
    return before.withNodes(members).withTuning(tuning.applyTo(before.tuning()));
  }

  private String zoneOf(int id, String before) {
    if (zones != null && zones < 1) {
      throw new IllegalArgumentException("a local cluster has --zones from 1");
    }
    return zones == null ? before : "zone-" + id % zones;
  }

  private static void requireUnchanged(String flag, Integer given, int founded) {
    if (given != null && given != founded) {
      throw new IllegalArgumentException(
          "the cluster in this folder was founded with " + flag + " " + founded + ", not " + given);
    }
  }

  private ClusterConfig config(
      String name, int holders, int shardCount, int others, int firstPort, Tuning before) {
    if (holders < 1 || others < 0 || (long) holders + others > MOST_NODES) {
      throw new IllegalArgumentException(
          "a local cluster has --nodes from 1, --coordinators from 0, and %d in all at most"
              .formatted(MOST_NODES));
    }
    return new ClusterConfig(
        name,
        shardCount,
        IntStream.range(0, holders + others)
            .mapToObj(id -> Ports.member(id, firstPort, id >= holders).inZone(zoneOf(id, null)))
            .toList(),
        tuning.applyTo(before));
  }
}
