package dev.piecewise.store.server.node;

import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.server.generation.GenerationAdmin;
import dev.piecewise.store.server.generation.NodeLease;
import java.util.Optional;

/**
 * Lets a node ask for another witness only while it holds its lease. A new witness knows of no
 * recovery, so it would give their leases back to nodes that one has given up.
 */
final class WitnessChangeGuard {
  private static final ChangeReport REFUSAL =
      ChangeReport.failure(
          ChangeReport.State.UNAVAILABLE,
          "some nodes have no lease, so recover may have given them up. If it has not been run on"
              + " the nodes that are silent, run resume first");

  private final GenerationAdmin generations;

  /** The last request that found no lease, or null. */
  private Wait wait;

  private record Wait(long request, long sinceNanos) {}

  WitnessChangeGuard(GenerationAdmin generations) {
    this.generations = generations;
  }

  /**
   * A node that has just started or woken may be about to get a lease, so it refuses only later.
   */
  synchronized Optional<ChangeReport> objectionTo(long request, TopologyChange change) {
    if (!(change instanceof TopologyChange.SetWitness(String location, _))
        || location.equals(generations.poller().location())
        || generations.generation().mayAnswerUnder(generations.lease())) {
      return Optional.empty();
    }
    if (wait == null || wait.request() != request) {
      wait = new Wait(request, System.nanoTime());
    }
    boolean hasWaited = System.nanoTime() - wait.sinceNanos() > NodeLease.VALIDITY.toNanos();
    return Optional.of(hasWaited ? REFUSAL : ChangeReport.PENDING);
  }
}
