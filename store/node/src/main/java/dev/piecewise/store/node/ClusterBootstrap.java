package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.runtime.FolderOwnership;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterIdQuery;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.PeerSockets;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Survey;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.node.BootstrapRules.Accept;
import dev.piecewise.store.node.BootstrapRules.Decision;
import dev.piecewise.store.node.BootstrapRules.Refuse;
import dev.piecewise.store.node.BootstrapRules.Undecided;
import dev.piecewise.store.node.ClusterBinding.Bound;
import dev.piecewise.store.node.ClusterBinding.Prepared;
import dev.piecewise.store.node.ClusterBinding.Unbound;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles which founding a node belongs to, before any of its machines runs. Founders agree by the
 * {@link BootstrapRules}, and the first of them loads the witnesses. An empty folder takes the
 * witnesses' founding. The result is recorded in the data folder.
 */
public final class ClusterBootstrap {
  private static final Logger log = LoggerFactory.getLogger(ClusterBootstrap.class);

  /** Only a founder that starts late needs this file, so it has no checksum and no copy. */
  private static final String NONCES = "founder-nonces";

  private static final String DRAWN = "founding-drawn";

  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  private static final Duration TIME_TO_ASK_WITNESSES = Duration.ofSeconds(1);

  /** More questions at once would time out on a small machine. */
  private static final int MOST_QUESTIONS = 64;

  private final ClusterConfig config;
  private final int id;
  private final Path folder;
  private final ClusterSecret clusterSecret;

  private final long beganNanos = System.nanoTime();
  private Duration pause = FIRST_PAUSE;

  /** Null until the first founder of a large cluster needs it. */
  private FounderCensus census;

  public ClusterBootstrap(ClusterConfig config, int id, Path folder, ClusterSecret clusterSecret) {
    this.clusterSecret = clusterSecret;
    this.config = config;
    this.id = id;
    this.folder = folder.toAbsolutePath().normalize();
  }

  /**
   * The cluster's description with its founding, to which the folder is now bound.
   *
   * @param cancelled ends the wait, and then the result is empty
   * @throws StartRefused if the folder or the settings are not those of the cluster
   */
  public Optional<ClusterConfig> run(BooleanSupplier cancelled) throws InterruptedException {
    try {
      LocalizedIdentities.respell(config, id, folder);
      Optional<ClusterBinding> stored = stored();
      if (stored.isPresent() && config.founders().contains(id)) {
        JitWarmup.runIfNewAndLarge(config, folder);
      }
      if (config.founding() != null) {
        var named = new Bound(config.founding(), noncesIn(folder).lines().toList());
        if (stored.equals(Optional.of(new Unbound()))) {
          bind(stored.get(), named);
        }
        // Any other folder is claimed or refused when it is opened.
        return Optional.of(config);
      }
      if (stored.orElse(null) instanceof Bound bound) {
        ClusterConfig founded = foundedAs(bound);
        requireOwnWitnesses(bound.founding().id());
        return Optional.of(founded);
      }

      if (stored.isEmpty()) {
        StoreNode.claim(config, id, folder);
      }
      return awaitFounding(stored.orElseGet(Unbound::new), cancelled);
    } catch (IOException failure) {
      throw StoreNode.cannotUse(folder, failure);
    }
  }

  /**
   * Leaves a foreign folder unopened. If most witnesses are silent, its identity finds it later.
   */
  private void requireOwnWitnesses(String founding) throws InterruptedException {
    List<String> addresses = Witnesses.addressesOf(config);
    if (addresses.isEmpty()) {
      return;
    }
    try (var witnesses = Witnesses.client(config, id, clusterSecret)) {
      long foreign =
          witnesses.inspect(addresses, TIME_TO_ASK_WITNESSES).values().stream()
              .flatMap(
                  it -> it.reply() instanceof Inspected all ? all.table().stream() : Stream.empty())
              .filter(table -> !table.founding().id().equals(founding))
              .count();
      if (2 * foreign > addresses.size()) {
        throw new StartRefused(
            ("%s is of founding %s, but its witnesses belong to another cluster. Give this node its"
                    + " own folder or an empty one. If this folder is the right one, name its"
                    + " witnesses instead.")
                .formatted(folder, founding));
      }
    }
  }

  private Optional<ClusterBinding> stored() throws IOException {
    String keys = BulkLoader.digestIn(folder);
    return FolderOwnership.clusterOf(folder, id)
        .flatMap(identity -> ClusterBinding.parse(config, identity, noncesIn(folder)))
        .map(
            binding ->
                binding instanceof Prepared(ClusterIdentity proposal, _)
                    ? new Prepared(proposal, keys)
                    : binding);
  }

  /** One to a line. Empty if they are not known. */
  static String noncesIn(Path folder) {
    try {
      String nonces = Files.readString(folder.resolve(NONCES), ISO_8859_1);
      return nonces.lines().allMatch(nonce -> nonce.matches("[0-9a-f]{16}")) ? nonces : "";
    } catch (IOException _) {
      return "";
    }
  }

  private Optional<ClusterConfig> awaitFounding(ClusterBinding own, BooleanSupplier cancelled)
      throws IOException, InterruptedException {
    requireClientPort();
    try (var _ = respondAs(own);
        var witnesses = Witnesses.client(config, id, clusterSecret)) {
      if (config.witnesses().isEmpty()) {
        throw new StartRefused(
            folder
                + " belongs to no cluster yet, so name the witnesses: in the description, or with"
                + " --witnesses.");
      }
      String logged = "";
      while (!cancelled.getAsBoolean()) {
        Decision decision =
            unlessRefused(
                own instanceof Prepared founder ? found(founder, witnesses) : adopt(witnesses));
        if (decision instanceof Accept(Bound bound, _)) {
          ClusterConfig founded = foundedAs(bound);
          bind(own, bound);
          log.info("This node now belongs to {}.", founded.identity());
          return Optional.of(founded);
        }
        // Nodes that are started together need a moment to find each other.
        if (decision instanceof Undecided(String reason)
            && pause.equals(LONGEST_PAUSE)
            && !reason.equals(logged)) {
          log.warn("This node does not serve yet: {}.", reason);
          logged = reason;
        }
        backOff();
      }
      return Optional.empty();
    }
  }

  private Decision adopt(WitnessClient witnesses) throws InterruptedException {
    return switch (witnesses.run(new Survey(Witnesses.addressesOf(config)))) {
      case Procedure.Failed(String reason) ->
          new Undecided(
              "its folder has no cluster's data, and it cannot tell which cluster to copy, since "
                  + reason);
      case Procedure.Done(Table table) when table.founding().details().isEmpty() ->
          learnFromAPeer(table.founding().id());
      case Procedure.Done(Table table) ->
          ClusterBinding.parse(config, table.founding().details(), "").orElse(null)
                  instanceof Bound bound
              ? new Accept(bound)
              : new Refuse(
                  "is for %s, but its witnesses belong to another cluster, %s. Check the node's description"
                      .formatted(config.layout(), table.founding().details()));
    };
  }

  /** Witnesses that were filled from the folder of release 0.2.0 know only the founding's id. */
  private Decision learnFromAPeer(String founding) {
    PeerSockets home = config.connectivity().peerSocketsOf(config.node(id));
    var peers = new ArrayList<>(config.ids());
    peers.remove(Integer.valueOf(id));
    Collections.shuffle(peers);
    for (int node : peers) {
      Optional<ClusterBinding> theirs =
          ClusterIdQuery.ask(clusterSecret, home, node, config.node(node).peer().resolve())
              .flatMap(answer -> ClusterBinding.parse(config, answer.cluster(), ""));
      if (theirs.orElse(null) instanceof Bound bound && bound.founding().id().equals(founding)) {
        return new Accept(bound);
      }
    }
    return new Undecided("its folder has no cluster's data, and no node of its cluster answers");
  }

  /** The first founder loads the witnesses before it shows the id that it has drawn. */
  private Decision found(Prepared own, WitnessClient witnesses)
      throws IOException, InterruptedException {
    Decision decision = poll(own);
    // Peers that took their founding from the witnesses know no nonces, and so refuse nobody.
    if (decision instanceof Undecided
        && pause.equals(LONGEST_PAUSE)
        && witnesses.run(new Survey(Witnesses.addressesOf(config)))
            instanceof Procedure.Done(Table table)
        && table.row(id).hasRun()) {
      return refusalBy(table);
    }
    if (!(decision instanceof Accept accept && accept.isNew())) {
      return decision;
    }
    var bound = new Bound(firstDrawOr(accept.bound().founding()), accept.bound().nonces());
    var founding = Witnesses.foundingOf(foundedAs(bound));
    return switch (witnesses.run(Establishment.found(Witnesses.addressesOf(config), founding))) {
      case Procedure.Failed(String reason) ->
          new Undecided("it cannot load the witnesses, since " + reason);
      case Procedure.Done(Table table)
          when table.founding().equals(founding) && !table.row(id).hasRun() ->
          new Accept(bound);
      case Procedure.Done(Table table) -> refusalBy(table);
    };
  }

  private static Refuse refusalBy(Table table) {
    return new Refuse(
        ("was prepared by --found, but its witnesses belong to a cluster that was founded without"
             + " it (%s). To make this node a member of that cluster, start it on an empty folder."
             + " To found another, start witnesses on empty folders")
            .formatted(table.founding().id()));
  }

  /** The witnesses may have taken an id from an earlier try, whose answer was lost. */
  private ClusterIdentity firstDrawOr(ClusterIdentity drawn) throws IOException {
    Path file = folder.resolve(DRAWN);
    if (Files.notExists(file)) {
      DurableFiles.replace(file, drawn.id().getBytes(ISO_8859_1));
    }
    String first = Files.readString(file, ISO_8859_1);
    return first.matches("[0-9a-f]{16}") ? drawn.withId(first) : drawn;
  }

  /** A mistake in the client address should not come to light only after a long wait. */
  private void requireClientPort() {
    Connectivity.requireFree("clients", config.connectivity().clientListenerOf(config.node(id)));
  }

  private ClusterIdQuery.Responder respondAs(ClusterBinding own) {
    Address peer = config.connectivity().peerListenerOf(config.node(id));
    try {
      return new ClusterIdQuery.Responder(
          clusterSecret,
          config.connectivity().peerSocketsOf(config.node(id)),
          new ClusterIdQuery.Answer(
              id,
              config.layout() + own.suffix(),
              own instanceof Prepared founder ? founder.keys() : ""));
    } catch (IOException failure) {
      throw StoreNode.cannotListen("peers", peer, failure);
    }
  }

  private Decision poll(Prepared own) throws InterruptedException {
    var rules = new BootstrapRules(id, config.ids(), config.founders());
    Map<Integer, ClusterBinding> answers = new ConcurrentHashMap<>(Map.of(id, own));
    List<Integer> informants = rules.informants(ThreadLocalRandom.current());
    if (!informants.isEmpty()) {
      Decision decision = ask(informants, rules, answers);
      if (decision instanceof Accept) {
        return decision;
      } else if (answers.values().stream().noneMatch(Bound.class::isInstance)) {
        return new Undecided(
            "node %d has yet to draw the cluster's id. If it runs, its log says what it waits for"
                .formatted(rules.founders().getFirst()));
      }
    }
    var others = new ArrayList<>(rules.nodes());
    others.removeAll(answers.keySet());
    Collections.shuffle(others);
    Decision decision = ask(others, rules, answers);
    boolean takesCensus = rules.founders().size() > BootstrapRules.FAN_OUT && informants.isEmpty();
    return takesCensus && decision instanceof Undecided ? decideByCensus(answers) : decision;
  }

  private Decision decideByCensus(Map<Integer, ClusterBinding> answers) {
    if (census == null) {
      census =
          new FounderCensus(
              config.founders(),
              config.foundingTopology().groups().stream().map(ReplicaGroup::members).toList());
    }
    Duration now = Duration.ofNanos(System.nanoTime() - beganNanos);
    Map<Integer, ClusterBinding> known = census.record(Map.copyOf(answers), now);
    List<Integer> excused = census.excused(now);
    Decision decision =
        new BootstrapRules(id, config.ids(), config.founders(), excused).decide(known);
    if (decision instanceof Accept && !excused.isEmpty()) {
      log.warn(
          "Founding the cluster without nodes {}, which have not answered. Their shards serve once"
              + " those start on empty folders, without --found.",
          excused);
    }
    return decision;
  }

  /** Asks these nodes side by side, and returns as soon as the answers settle the matter. */
  private Decision ask(
      List<Integer> nodes, BootstrapRules rules, Map<Integer, ClusterBinding> answers)
      throws InterruptedException {
    PeerSockets home = config.connectivity().peerSocketsOf(config.node(id));
    var finished = new Semaphore(0);
    Decision decision = rules.decide(Map.copyOf(answers));
    for (int asked = 0, done = 0; done < nodes.size() && !isFinal(decision); ) {
      while (asked < Math.min(nodes.size(), done + MOST_QUESTIONS)) {
        int node = nodes.get(asked++);
        Address address = config.node(node).peer();
        Thread.startVirtualThread(
            () -> {
              try {
                ClusterIdQuery.ask(clusterSecret, home, node, address.resolve())
                    .filter(answer -> answer.node() == node)
                    .flatMap(
                        answer -> ClusterBinding.parse(config, answer.cluster(), answer.details()))
                    .ifPresent(clusterBinding -> answers.put(node, clusterBinding));
              } finally {
                finished.release();
              }
            });
      }
      finished.acquire();
      done += 1 + finished.drainPermits();
      decision = rules.decide(Map.copyOf(answers));
    }
    return decision;
  }

  /** Any node may yet speak against a new founding. */
  private static boolean isFinal(Decision decision) {
    return decision instanceof Accept accept && !accept.isNew();
  }

  private Decision unlessRefused(Decision decision) {
    if (decision instanceof Refuse(String reason)) {
      throw new StartRefused(folder + " " + reason + ".");
    }
    return decision;
  }

  private ClusterConfig foundedAs(Bound bound) {
    try {
      return config.foundedAs(bound.founding());
    } catch (IllegalArgumentException conflict) {
      throw new StartRefused("This node cannot start: " + conflict.getMessage() + ".", conflict);
    }
  }

  /** The folder's owner changes last and in one step, so a crash leaves it bound or as it was. */
  private void bind(ClusterBinding before, Bound after) throws IOException {
    Files.writeString(
        folder.resolve(NONCES),
        String.join("\n", after.nonces()),
        CREATE,
        TRUNCATE_EXISTING,
        WRITE,
        SYNC);
    FolderOwnership.transfer(
        folder, id, config.layout() + before.suffix(), config.layout() + after.suffix());
  }

  private void backOff() throws InterruptedException {
    Thread.sleep(pause);
    Duration doubled = pause.multipliedBy(2);
    pause = doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE;
  }
}
