package dev.piecewise.store.recovery;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.participant.Reconciler;
import dev.piecewise.store.recovery.ReconciliationReport.Transaction;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers {@code PIECEWISE RECONCILE id}. Each id gets a {@link Reconciler} on this node, and each
 * command polls it once. Only the admin thread may use this.
 */
public final class Reconciliations {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciliations.class);

  /** A run that is dropped for a newer one begins again at its next poll. */
  private static final int MOST_RUNS = 4;

  private record Run(Ref<Reconciliation.Input> reconciler, Set<Transaction> logged) {}

  private final Node node;
  private final SequencedMap<String, Run> runs = new LinkedHashMap<>();

  public Reconciliations(Node node) {
    this.node = node;
  }

  public ReconciliationReport poll(String id, Topology topology) {
    if (topology.equals(Topology.NONE)) {
      return new ReconciliationReport(false, List.of(), List.of(), List.of(), List.of());
    }
    Run run = runs.computeIfAbsent(id, _ -> begin());
    if (runs.size() > MOST_RUNS) {
      node.stop(runs.pollFirstEntry().getValue().reconciler());
    }
    node.send(run.reconciler(), new Reconciliation.Poll(topology.map()));
    Reconciler.Progress progress =
        node.inspect(run.reconciler(), Reconciler.class, Reconciler::progress).join();
    List<Transaction> decided = progress.decisions().stream().map(Transaction::of).toList();
    for (Transaction transaction : decided) {
      // The operator's terminal may be lost, and a later run no longer finds what this one decided.
      if (transaction.guessed() && run.logged().add(transaction)) {
        LOG.warn("recover aborts a transaction that may have committed: {}", transaction);
      }
    }
    // A split whose parent or child has gone back goes on only while the shards are inspected.
    var waitingFor = new TreeSet<>(progress.waitingFor());
    for (ReplicaGroup replicaGroup : topology.groups()) {
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Receiving split) {
        waitingFor.add(split.parent());
      }
    }
    return new ReconciliationReport(
        progress.done() && waitingFor.isEmpty(),
        List.copyOf(waitingFor),
        progress.unrecordedSplits(),
        progress.repairs().stream().map(ReconciliationReport.Slots::of).toList(),
        decided);
  }

  private Run begin() {
    var beside = Placement.DESK.at(node.id());
    return new Run(
        node.attach(beside, _ -> new Reconciler(), Reconciliation.RECONCILER), new HashSet<>());
  }
}
