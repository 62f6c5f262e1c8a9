package dev.piecewise.store.contracts.log;

/**
 * An entry at which a log went on from disks alone: its leader was elected without a majority of
 * replicas that had kept running, or an operator forced it. Those disks may have been old copies,
 * so another history may go on from the same entries. The two then differ in their origins.
 *
 * @param position how many commands came before it
 * @param incarnation that of the replica which wrote it, and so a random name
 * @param clockMillis by that replica's wall clock
 * @param forced whether an operator has given up every other history
 */
public record RecoveryPoint(
    long index, long position, int node, long incarnation, long clockMillis, boolean forced) {}
