package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.Witness;

/**
 * What {@code recover} needs to know of one node in order to begin a generation.
 *
 * @param witness where the node's topology has the witness, or empty for none
 * @param moved whether that topology has the node at another address
 */
public record GenerationReport(GenerationState state, String witness, boolean moved) {
  /**
   * The latest file of a witness.
   *
   * @param generation -1 if the folder has no file of this cluster
   * @param successor the witness that the cluster has gone on to, or {@link Witness#NONE}
   */
  public record WitnessPosition(long generation, long index, String successor) {
    public static final WitnessPosition UNCLAIMED = new WitnessPosition(-1, 0, Witness.NONE);
  }
}
