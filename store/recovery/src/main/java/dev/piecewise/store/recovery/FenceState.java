package dev.piecewise.store.recovery;

import dev.piecewise.store.contracts.shard.IdFence;
import java.util.List;

/**
 * The fence in a replica's table.
 *
 * @param raised the names of the orders that it has taken in
 * @param serving whether the replica leads and owns slots, so that no split replaces its fence
 * @param ordersStored whether every order that the replica was sent would outlive a crash
 */
public record FenceState(IdFence fence, List<Long> raised, boolean serving, boolean ordersStored) {}
