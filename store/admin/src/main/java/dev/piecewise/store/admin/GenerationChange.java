package dev.piecewise.store.admin;

import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.server.generation.Generation;
import dev.piecewise.store.server.generation.GenerationReport;
import dev.piecewise.store.server.generation.GenerationReport.WitnessPosition;
import dev.piecewise.store.server.generation.GenerationState;
import dev.piecewise.store.server.generation.NodeLease;
import dev.piecewise.store.server.node.NodeReport;
import dev.piecewise.store.server.witness.WitnessForwarding;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Begins a new generation, before a recovery gives anything up. From then on, a node that is not
 * among the survivors stops serving as soon as it reaches the witness or any of them.
 *
 * <p>A copy of a cluster's folders names the witness of its original, whose nodes would stop too.
 * So this refuses whenever the survivors may be such a copy, unless they are given another witness.
 */
final class GenerationChange {
  /** A directory that serves writes to its witness several times in this period. */
  private static final Duration WATCH = Duration.ofSeconds(4);

  /** For a reply that a node gave in its last valid moment, and for clocks that differ in rate. */
  private static final Duration SLACK = Duration.ofMillis(500);

  private final Survivors survivors;
  private final Optional<String> newWitness;
  private final Consumer<String> progress;
  private final Map<Integer, GenerationReport> reports = new TreeMap<>();

  /**
   * The first look at the witness since the survivors' directory last led. Null if there is none.
   */
  private Sighting watched;

  /** Where the witness that the survivors know has sent this recovery on to. */
  private Optional<String> successor = Optional.empty();

  private boolean begun;
  private boolean isCopy;

  private record Sighting(String witness, WitnessPosition position, long nanos) {}

  /** Takes the location that the operator has named, if any. */
  GenerationChange(Survivors survivors, Optional<String> newWitness, Consumer<String> progress) {
    this.survivors = survivors;
    this.newWitness = newWitness;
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

  /** The witness of the new generation, until the survivors' topology has it. */
  Optional<String> witnessToName() {
    return newWitness
        .or(() -> successor.filter(_ -> begun))
        .filter(named -> reports.values().stream().anyMatch(it -> !it.witness().equals(named)));
  }

  /** Whether the witness that the survivors know is their original's, and must be left alone. */
  boolean isCopy() {
    return isCopy;
  }

  private Stream<GenerationState> states() {
    return reports.values().stream().map(GenerationReport::state);
  }

  /**
   * Lets the time in which the witness has to stand still pass beside the recovery's other waits.
   */
  void watchWitness() {
    if (!begun && (watched == null || !watched.witness().equals(witness()))) {
      watched = sight();
    }
  }

  /**
   * Blocks until the lease of every node that has been given up has run out.
   *
   * @param directoryLeads whether a survivor leads the directory, and so writes to the witness
   */
  void begin(boolean directoryLeads) throws InterruptedException {
    int first = survivors.ids().getFirst();
    long parent = reports.get(first).state().current().id();
    Sighting seen = sight();
    requireNoCopy();
    if (!directoryLeads) {
      requireNoStoppedOriginal(reports.get(first).witness());
    }
    // A directory writes only to a witness of its own generation.
    if (!seen.position().equals(WitnessPosition.UNCLAIMED)
        && !(directoryLeads && seen.position().generation() == parent)) {
      seen = awaitStillness();
    }
    long highest =
        states()
            .mapToLong(GenerationState::highestKnown)
            .reduce(seen.position().generation(), Math::max);
    long id = Generation.idAfter(highest, new SecureRandom().nextLong());
    for (int node : survivors.ids()) {
      require(
          ask(node, "PREPARE", parent, seen.position().generation(), id)
              .state()
              .pending()
              .contains(id),
          node);
    }
    boolean witnessed = !seen.witness().equals(Witness.NONE);
    if (witnessed && (newWitness.isPresent() || successor.isPresent())) {
      // A survivor that refuses, as one of release 0.1.0 does, counts as old if it now restarts.
      List<?> step =
          List.of("GENERATION", "REDIRECT", seen.witness(), seen.position().generation(), id);
      survivors.ids().forEach(node -> survivors.send(node, step));
    }
    if (witnessed) {
      GenerationReport recorded =
          ask(first, "RECORD", seen.witness(), seen.position().generation(), id);
      require(recorded.state().current().id() == id, first);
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
    // The survivors can no longer write to the witness of their former generation.
    String known = reports.get(first).witness();
    Optional<WitnessPosition> left =
        witnessToName().flatMap(_ -> newWitness).flatMap(_ -> positionOf(known));
    Thread.sleep(NodeLease.VALIDITY.plus(SLACK));
    isCopy =
        haveMostMovedFrom(known)
            || (left.isPresent() && !positionOf(known).orElse(left.get()).equals(left.get()));
  }

  /** Empty if it is out of reach. */
  private Optional<WitnessPosition> positionOf(String witness) {
    if (witness.equals(Witness.NONE)) {
      return Optional.empty();
    }
    int first = survivors.ids().getFirst();
    return Optional.of(survivors.send(first, List.of("GENERATION", "WITNESS", witness)))
        .filter(reply -> !(reply instanceof Reply.Failure))
        .map(reply -> Survivors.read(first, reply, WitnessPosition.class))
        .filter(position -> !position.equals(WitnessPosition.UNCLAIMED));
  }

  private String witness() {
    return newWitness
        .or(() -> successor)
        .orElseGet(() -> reports.get(survivors.ids().getFirst()).witness());
  }

  /** A relative location is in the folder of a local cluster, and was copied with it. */
  private boolean haveMostMovedFrom(String witness) {
    return Path.of(witness).isAbsolute()
        && 2 * reports.values().stream().filter(GenerationReport::moved).count() > reports.size();
  }

  private void requireNoCopy() {
    if (newWitness.isEmpty() && haveMostMovedFrom(witness())) {
      throw refusal(
          ("most nodes are at new addresses, so this may be a copy of a cluster that still uses the"
                  + " witness %s. Give the copy a witness of its own with --witness FOLDER. If the"
                  + " original is gone for good, that may be the same folder")
              .formatted(witness()));
    }
  }

  /**
   * A restore must leave word in its former witness, for the nodes that it gives up. A trial must
   * not. At the same addresses, and while nobody writes there, nothing tells the two apart.
   */
  private void requireNoStoppedOriginal(String known) throws InterruptedException {
    if (newWitness.orElse(known).equals(known)
        || !Path.of(known).isAbsolute()
        || haveMostMovedFrom(known)
        || !areMostFoldersCopies()) {
      return;
    }
    Optional<WitnessPosition> before = positionOf(known);
    if (before.isEmpty()) {
      return;
    }
    Thread.sleep(WATCH);
    if (positionOf(known).equals(before)) {
      throw refusal(
          ("these folders are copies that reach their original's witness %s, so a recovery would"
                  + " stop the original for good. To replace it, leave --witness out, and name"
                  + " another witness afterwards. For a trial, give the copy new addresses")
              .formatted(known));
    }
  }

  private boolean areMostFoldersCopies() {
    List<NodeReport> nodes =
        ClusterSnapshot.of(survivors.cluster().config()).reports().values().stream()
            .filter(node -> node.directory() != null)
            .toList();
    long copies =
        nodes.stream()
            .filter(
                node ->
                    node.disk().verdict() == DiskVerdict.OLD
                        || node.directory().state() == NodeReport.Replica.State.COPIED_LOG)
            .count();
    return 2 * copies > nodes.size();
  }

  private Sighting awaitStillness() throws InterruptedException {
    watchWitness();
    TimeUnit.NANOSECONDS.sleep(watched.nanos() + WATCH.toNanos() - System.nanoTime());
    Sighting now = sight();
    if (!now.position().equals(watched.position())) {
      throw refusal(
          ("a directory that is not on these nodes writes to the witness %s, so their cluster is"
                  + " running elsewhere. If they are a copy, give it a witness of its own with"
                  + " --witness FOLDER. Otherwise stop the other nodes first")
              .formatted(now.witness()));
    }
    return now;
  }

  /** The survivors' own directory has led, so the writes that were seen may be its own. */
  void forgetWatch() {
    watched = null;
  }

  /** Folders from before the cluster changed its witness name one that no other node reads. */
  private Sighting sight() {
    Sighting sighting = sight(witness());
    for (int hop = 0;
        newWitness.isEmpty() && !sighting.position().successor().equals(Witness.NONE);
        hop++) {
      if (hop == WitnessForwarding.MOST_HOPS) {
        throw unusable(witness(), "its successors lead to no present witness");
      }
      successor = Optional.of(sighting.position().successor());
      sighting = sight(witness());
    }
    return sighting;
  }

  private Sighting sight(String witness) {
    if (witness.equals(Witness.NONE)) {
      return new Sighting(witness, WitnessPosition.UNCLAIMED, System.nanoTime());
    }
    int first = survivors.ids().getFirst();
    Reply reply = survivors.send(first, List.of("GENERATION", "WITNESS", witness));
    if (reply instanceof Reply.Failure(String problem)) {
      throw unusable(witness, problem.replaceFirst("^ERR ", ""));
    }
    WitnessPosition position = Survivors.read(first, reply, WitnessPosition.class);
    if (newWitness.isEmpty() && position.equals(WitnessPosition.UNCLAIMED)) {
      throw unusable(witness, "it holds no record of this cluster");
    }
    return new Sighting(witness, position, System.nanoTime());
  }

  private Exit unusable(String witness, String problem) {
    return refusal(
        "node %d cannot use the witness %s: %s. Bring it back, or name another with --witness FOLDER"
            .formatted(survivors.ids().getFirst(), witness, problem));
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

  private GenerationReport ask(int node, Object... step) {
    return survivors.call(
        node,
        Stream.concat(Stream.of("GENERATION"), Stream.of(step)).toList(),
        GenerationReport.class);
  }
}
