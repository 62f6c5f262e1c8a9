package dev.piecewise.store.server.node;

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
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.server.node.BootstrapRules.Accept;
import dev.piecewise.store.server.node.BootstrapRules.Contested;
import dev.piecewise.store.server.node.BootstrapRules.Decision;
import dev.piecewise.store.server.node.BootstrapRules.Refuse;
import dev.piecewise.store.server.node.BootstrapRules.Undecided;
import dev.piecewise.store.server.node.ClusterBinding.Bound;
import dev.piecewise.store.server.node.ClusterBinding.Prepared;
import dev.piecewise.store.server.node.ClusterBinding.Unbound;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessForwarding;
import dev.piecewise.store.server.witness.WitnessLocation;
import dev.piecewise.store.server.witness.WitnessTaken;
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
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles which founding a node belongs to, before any of its machines runs. It asks the other
 * nodes, applies the {@link BootstrapRules}, and records the result in the data folder.
 */
public final class ClusterBootstrap {
  private static final Logger log = LoggerFactory.getLogger(ClusterBootstrap.class);

  /** Only a founder that starts late needs this file, so it has no checksum and no copy. */
  private static final String NONCES = "founder-nonces";

  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
  private static final Duration WITNESS_TIMEOUT = Duration.ofSeconds(2);

  /** More questions at once would time out on a small machine. */
  private static final int MOST_QUESTIONS = 64;

  private final ClusterConfig config;
  private final int id;
  private final Path folder;
  private final ClusterSecret clusterSecret;
  private final LatestFounding latestFounding;
  private final Function<Address, Optional<ClusterConfig>> describedAt;
  private final FoundingMembers members;

  /** Whether this machine remembers the folder's founding. */
  private boolean isVouchedFor;

  /** Null until it is needed. There is only one, so a share that hangs takes only one thread. */
  private WitnessAccess witnessAccess;

  private Duration pause = FIRST_PAUSE;
  private Optional<Bound> unconfirmed = Optional.empty();

  /** {@code describedAt} asks the node at a client address how its cluster is now. */
  public ClusterBootstrap(
      ClusterConfig config,
      int id,
      Path folder,
      ClusterSecret clusterSecret,
      Function<Address, Optional<ClusterConfig>> describedAt) {
    this.describedAt = describedAt;
    this.members = new FoundingMembers(config, id);
    this.clusterSecret = clusterSecret;
    this.config = config;
    this.id = id;
    this.folder = folder.toAbsolutePath().normalize();
    this.latestFounding = LatestFounding.of(config, id, this.folder);
  }

  /**
   * The cluster's description with its founding, to which the folder is now bound.
   *
   * @param askPeers false if the operator's own description names the founding, which settles it
   * @param cancelled ends the wait, and then the result is empty
   * @throws StartRefused if the folder or the settings are not those of the cluster
   */
  public Optional<ClusterConfig> run(boolean askPeers, BooleanSupplier cancelled)
      throws InterruptedException {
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
        if (askPeers && !(stored.orElse(null) instanceof Bound)) {
          latestFounding.store(named.founding());
        }
        return !askPeers || awaitUncontested(named, cancelled)
            ? Optional.of(config)
            : Optional.empty();
      }
      if (stored.orElse(null) instanceof Bound bound) {
        ClusterConfig founded = foundedAs(bound);
        return awaitUncontested(bound, cancelled) ? Optional.of(founded) : Optional.empty();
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
   * If too few nodes had answered when this one started, goes on asking until enough have.
   *
   * @throws StartRefused if half of them turn out to belong to another founding
   */
  public void awaitConfirmation(BooleanSupplier cancelled) throws InterruptedException {
    while (unconfirmed.isPresent() && !cancelled.getAsBoolean()) {
      backOff();
      confirm(unconfirmed.get());
    }
  }

  private Optional<ClusterBinding> stored() throws IOException {
    String keys = BulkLoader.digestIn(folder);
    return FolderOwnership.clusterOf(folder, id)
        .flatMap(identity -> ClusterBinding.parse(config, identity, noncesIn(folder)))
        .map(
            binding ->
                binding instanceof Prepared(ClusterIdentity proposal, _, _)
                    ? new Prepared(proposal, WitnessLocation.storedIn(folder), keys)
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

  /** False if the wait was cancelled. */
  private boolean awaitUncontested(Bound own, BooleanSupplier cancelled)
      throws IOException, InterruptedException {
    isVouchedFor = latestFounding.require(own.founding(), folder);
    Optional<String> doubt = doubtOf(own);
    if (doubt.isPresent()) {
      try (var _ = respondAs(own)) {
        for (String logged = ""; doubt.isPresent(); doubt = doubtOf(own)) {
          if (!doubt.get().equals(logged)) {
            logged = doubt.get();
            log.warn("This node does not serve yet: {}.", logged);
          }
          backOff();
          if (cancelled.getAsBoolean()) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Unless the machine vouches for the founding, most of its present nodes must. */
  private Optional<String> doubtOf(Bound own) throws InterruptedException {
    if (!isVouchedFor) {
      ConfigSource source = config.founding() == null ? ConfigSource.OPERATOR : ConfigSource.JOIN;
      askWitness(own, new WitnessForwarding(NodeWiring.codec())::recordIn)
          .ifPresent(record -> members.follow(record.topology(), source));
      members.dropThoseRemovedIn(config);
    }
    return switch (confirm(own)) {
      case Contested(String reason) -> Optional.of(reason);
      case Undecided(String reason) when !isVouchedFor ->
          Optional.of(
              ("%s, which this machine does not remember. Start more than half of the nodes. Or, if"
                   + " the cluster has not been founded again since, run `echo %s > %s` and restart"
                   + " this node")
                  .formatted(reason, own.founding().id(), latestFounding.files().getFirst()));
      default -> Optional.empty();
    };
  }

  /**
   * The description that a node took when it joined is never brought up to date, so half of the
   * nodes in it may be a minority. Such a node goes by its machine and its witness.
   */
  private Decision confirm(Bound own) throws InterruptedException {
    Decision decision = poll(own);
    if (decision instanceof Accept) {
      latestFounding.store(own.founding());
    } else if (!(decision instanceof Undecided)
        && config.founding() != null
        && isVouchedFor
        && askWitness(own, it -> Optional.of(it.latestName())).isPresent()) {
      decision = new Accept(own);
    }
    unconfirmed = unlessRefused(decision) instanceof Accept ? Optional.empty() : Optional.of(own);
    return decision;
  }

  /** Empty if there is none, or it is out of reach. */
  private <T> Optional<T> askWitness(Bound bound, WitnessAccess.Operation<Optional<T>> question) {
    String location = WitnessLocation.storedIn(folder);
    if (location.equals(Witness.NONE)) {
      return Optional.empty();
    } else if (witnessAccess == null) {
      witnessAccess = new WitnessAccess(folder, bound.founding().id());
    }
    return witnessAccess
        .submit(location, question)
        .orTimeout(WITNESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty())
        .join();
  }

  private Optional<ClusterConfig> awaitFounding(ClusterBinding own, BooleanSupplier cancelled)
      throws IOException, InterruptedException {
    requireClientPort();
    try (var _ = respondAs(own)) {
      String logged = "";
      while (!cancelled.getAsBoolean()) {
        Decision decision = unlessRefused(poll(own));
        if (decision instanceof Accept accept && own instanceof Prepared founder) {
          decision = consultWitness(founder, accept);
        }
        if (decision instanceof Accept(Bound bound, _)) {
          ClusterConfig founded = foundedAs(bound);
          latestFounding.store(bound.founding());
          bind(own, bound);
          // Nodes that are silent now may belong to an earlier founding.
          unconfirmed =
              Optional.of(bound)
                  .filter(
                      _ ->
                          own instanceof Prepared
                              && 2 * config.founders().size() <= config.ids().size());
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

  /**
   * The first founder claims the witness for the id that it has drawn. Each other founder must find
   * that claim, which shows that their machines share the folder.
   */
  private Decision consultWitness(Prepared own, Accept accept) throws IOException {
    if (own.witness().equals(Witness.NONE)) {
      return accept;
    }
    var witness =
        new WitnessFolder(
            WitnessLocation.resolve(folder, own.witness()), accept.bound().founding().id());
    try {
      if (accept.isNew()) {
        witness.claimForFounding(own.proposal().id());
      }
      witness.latestName();
      return accept;
    } catch (WitnessTaken taken) {
      throw new StartRefused(
          "This node founds nothing, since %s. %s"
              .formatted(taken.getMessage(), WitnessTaken.ADVICE),
          taken);
    } catch (IOException failure) {
      return new Undecided(
          "it cannot use the witness, which every founder's machine must share: "
              + DurableFiles.explain(failure));
    }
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
              own instanceof Prepared founder ? founder.details() : ""));
    } catch (IOException failure) {
      throw StoreNode.cannotListen("peers", peer, failure);
    }
  }

  private Decision poll(ClusterBinding own) throws InterruptedException {
    var rules = new BootstrapRules(id, members.ids(), config.founders());
    Map<Integer, ClusterBinding> answers = new ConcurrentHashMap<>(Map.of(id, own));
    List<Integer> informants = rules.informants(ThreadLocalRandom.current());
    if (own instanceof Prepared && !informants.isEmpty()) {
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
    return own instanceof Unbound && decision instanceof Undecided
        ? withoutTheRemoved(answers).orElse(decision)
        : decision;
  }

  /** An empty folder knows no witness. If only one founding answers, it says who has left. */
  private Optional<Decision> withoutTheRemoved(Map<Integer, ClusterBinding> answers) {
    List<Integer> bound =
        answers.keySet().stream().filter(it -> answers.get(it) instanceof Bound).toList();
    if (bound.stream().map(it -> ((Bound) answers.get(it)).founding()).distinct().count() != 1) {
      return Optional.empty();
    }
    var present = new FoundingMembers(config, id);
    int informant = bound.get(ThreadLocalRandom.current().nextInt(bound.size()));
    describedAt.apply(config.node(informant).client()).ifPresent(present::dropThoseRemovedIn);
    return Optional.of(
        new BootstrapRules(id, present.ids(), config.founders()).decide(Map.copyOf(answers)));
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
        Address address = members.addressOf(node);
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
