package dev.piecewise.store.admin;

import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.generation.GenerationReport;
import dev.piecewise.store.identity.generation.GenerationState;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.GenerationRaise;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.identity.quorum.Survey;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.WitnessSet;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.WitnessSetAdmin.Encoded;
import dev.piecewise.store.node.Witnesses;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Begins a new generation, before a recovery gives anything up. The witnesses then renew the lease
 * of no node that is not among the survivors.
 *
 * <p>A copy of a cluster's folders names the witnesses of its original, whose nodes would stop too.
 * So this refuses if the witnesses take the survivors for such a copy, unless they are given
 * others.
 */
final class GenerationChange {
  /** A node that has just started may have to outwait the lease of its last process. */
  private static final Duration TIME_TO_GET_A_LEASE = LeaseTimes.SILENCE.plusSeconds(8);

  private final Survivors survivors;
  private final List<Address> newWitnesses;
  private final boolean areLostOff;
  private final Consumer<String> progress;
  private final Map<Integer, GenerationReport> reports = new TreeMap<>();

  /** When every survivor was last seen with its lease. */
  private Instant leasedAt = Instant.now();

  private boolean begun;

  /** The new witnesses, once they are loaded. */
  private Optional<WitnessSet> loadedSet = Optional.empty();

  /**
   * @param newWitnesses those that the operator has named, if any
   * @param areLostOff whether no node is given up, or the operator says that those are switched off
   */
  GenerationChange(
      Survivors survivors,
      List<Address> newWitnesses,
      boolean areLostOff,
      Consumer<String> progress) {
    this.survivors = survivors;
    this.newWitnesses = newWitnesses;
    this.areLostOff = areLostOff;
    this.progress = progress;
  }

  boolean hasBegun() {
    return begun;
  }

  /** Whether the survivors are all of one generation, or all empty. */
  boolean look() {
    survivors.ids().forEach(node -> reports.put(node, ask(node, "STATE")));
    return states().noneMatch(it -> it.stores() == GenerationState.Stores.ABANDONED)
        && states().map(it -> List.of(it.current().id(), it.stores())).distinct().count() == 1;
  }

  /** The survivors' generations, as a clause. */
  String describe() {
    Map<String, List<Integer>> nodes = new TreeMap<>();
    reports.forEach(
        (node, report) ->
            nodes
                .computeIfAbsent(
                    Generation.nameOf(report.state().current().id()), _ -> new ArrayList<>())
                .add(node));
    return "the nodes by generation are " + nodes;
  }

  /** Whether the cluster has been recovered before, perhaps by a run that was interrupted. */
  boolean hasBeenRecovered() {
    return begun || states().anyMatch(it -> !it.current().equals(Generation.FIRST));
  }

  private boolean isSuperseded() {
    return states().anyMatch(GenerationState::isSuperseded);
  }

  private Stream<GenerationState> states() {
    return reports.values().stream().map(GenerationReport::state);
  }

  /**
   * Survivors can do nothing together without their leases. This begins the generation if only that
   * can bring them any, and returns what it is waiting for.
   */
  Optional<String> awaitLeases() throws InterruptedException {
    // Until the witnesses have answered a node, it cannot tell whether it is part of a copy.
    boolean haveAllAsked = firstWith(it -> it.identity() == State.WAITING).isEmpty();
    if (!begun && (!newWitnesses.isEmpty() || (isSuperseded() && haveAllAsked))) {
      begin();
      return Optional.of("the nodes' leases");
    }
    requireNoCopy();
    Optional<Integer> waiting =
        firstWith(it -> it.identity() != State.SERVING || (begun && !it.isClaimed()));
    if (waiting.isEmpty()) {
      leasedAt = Instant.now();
    } else if (!begun && Instant.now().isAfter(leasedAt.plus(TIME_TO_GET_A_LEASE))) {
      throw refusal(
          "node %d has no lease, since %s. If most witnesses are lost, name empty ones with --witness"
              .formatted(waiting.get(), reports.get(waiting.get()).problem()));
    } else if (begun && reports.get(waiting.get()).identity() == State.SERVING) {
      // It may have restarted since it was told to send its marks.
      ask(waiting.get(), "ENTER", reports.get(waiting.get()).state().current().id());
    } else if (begun && reports.get(waiting.get()).identity() == State.WAITING) {
      // After a restart, a node of a local cluster calls only the witnesses of its description.
      loadedSet.ifPresent(set -> use(waiting.get(), set));
    }
    return waiting.map(node -> "the lease of node " + node);
  }

  private Optional<Integer> firstWith(Predicate<GenerationReport> condition) {
    return reports.keySet().stream().filter(node -> condition.test(reports.get(node))).findFirst();
  }

  private boolean isCopy() {
    return firstWith(it -> it.identity() == State.DRILL).isPresent();
  }

  private void requireNoCopy() {
    if (newWitnesses.isEmpty() && isCopy()) {
      throw refusal(
          "most nodes are at new addresses, so this may be a copy of a cluster that still uses the"
              + " witnesses. Start empty witnesses for the copy, and name them with --witness");
    }
  }

  private boolean forks() {
    return survivors.cluster().isCopy();
  }

  /** Blocks until the lease of every node that has been given up has run out. */
  void begin() throws InterruptedException {
    requireNoCopy();
    if (!newWitnesses.isEmpty() && !areLostOff && !isCopy()) {
      throw refusal(
          "new witnesses cannot stop the lost nodes, which could go on serving under the former"
              + " ones. Make sure that those nodes are switched off, and add --lost-are-off");
    }
    // Each node stores the users. If one cannot read the witnesses, the others need not try.
    var _ =
        survivors.ids().stream()
            .allMatch(node -> survivors.call(node, List.of("GENERATION", "USERS"), Boolean.class));
    List<String> witnesses = reports.get(survivors.ids().getFirst()).witnesses();
    long id;
    try (var client =
        Witnesses.client(survivors.cluster().config().connectivity(), survivors.secret())) {
      if (!newWitnesses.isEmpty()) {
        witnesses = newWitnesses.stream().map(Address::toString).toList();
        moveTo(witnesses, client);
      }
      id = prepareAfter(run(new Survey(witnesses), client));
      run(new GenerationRaise(witnesses, id), client);
    }
    for (int node : survivors.ids()) {
      require(ask(node, "ENTER", id).state().current().id() == id, node);
    }
    begun = true;
    progress.accept(
        "Generation %s begins, on nodes %s.%s"
            .formatted(
                Generation.nameOf(id),
                survivors.ids(),
                isSuperseded()
                    ? " Their folders are from before the last recovery, so all that has been"
                        + " written since then is LOST."
                    : ""));
    if (forks()) {
      progress.accept(
          "Most nodes are at new addresses, so this is now a cluster of its own. It takes no Java"
              + " client and no feed cursor of the cluster that its folders are from.");
    }
  }

  /** An interrupted run may have loaded them, and told some of the survivors. */
  private void moveTo(List<String> witnesses, WitnessClient client) throws InterruptedException {
    if (!isCopy()
        && firstWith(it -> witnesses.containsAll(it.witnesses())).isPresent()
        && client.run(new Survey(witnesses)) instanceof Procedure.Done(Table loaded)) {
      requireOwn(loaded);
      loadedSet = Optional.of(loaded.set());
      survivors.ids().forEach(node -> use(node, loaded.set()));
    } else {
      try {
        Table loaded =
            WitnessReset.forRecovery(survivors.cluster(), survivors.secret(), newWitnesses);
        loadedSet = Optional.of(loaded.set());
      } catch (Exit failure) {
        throw refusalFor(failure);
      }
    }
  }

  private void use(int node, WitnessSet set) {
    List<String> order = List.of("WITNESS", "USE", Encoded.of(set).base64());
    survivors.callThroughRestart(node, order, Encoded.class);
  }

  private void requireOwn(Table witnessed) {
    if (!witnessed.founding().id().equals(survivors.cluster().config().founding().id())) {
      throw refusal(
          "the witnesses belong to another cluster, of founding " + witnessed.founding().id());
    }
  }

  /** Has every survivor store a new generation as pending, and returns it. */
  private long prepareAfter(Table witnessed) {
    requireOwn(witnessed);
    long parent = reports.get(survivors.ids().getFirst()).state().current().id();
    long highest =
        states().mapToLong(GenerationState::highestKnown).reduce(witnessed.generation(), Math::max);
    long random = new SecureRandom().nextLong();
    long id = forks() ? Generation.forkAfter(highest, random) : Generation.idAfter(highest, random);
    for (int node : survivors.ids()) {
      require(
          ask(node, "PREPARE", parent, witnessed.generation(), id).state().pending().contains(id),
          node);
    }
    return id;
  }

  private static Table run(Procedure procedure, WitnessClient client) throws InterruptedException {
    try {
      return WitnessProcedures.run(client, procedure);
    } catch (Exit failure) {
      throw refusalFor(failure);
    }
  }

  private static Exit refusalFor(Exit failure) {
    return refusal(failure.getMessage().replaceFirst("\\.$", ""));
  }

  private static Exit refusal(String reason) {
    return new Exit(Exit.BAD_INPUT, reason + ". Nothing has been given up.");
  }

  private static void require(boolean obeyed, int node) {
    if (!obeyed) {
      throw new Exit(
          Exit.FAILED,
          "another recovery has changed the generation of node " + node + ". Run recover again.");
    }
  }

  /** Under new witnesses a running node starts again, to have its disk judged. */
  private GenerationReport ask(int node, Object... step) {
    List<?> words = Stream.concat(Stream.of("GENERATION"), Stream.of(step)).toList();
    return newWitnesses.isEmpty()
        ? survivors.call(node, words, GenerationReport.class)
        : survivors.callThroughRestart(node, words, GenerationReport.class);
  }
}
