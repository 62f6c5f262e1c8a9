/**
 * What a coordinator, or a peer shard, may ask of a shard. Start with {@link
 * dev.piecewise.store.contracts.shard.Shard}.
 */
package dev.piecewise.store.contracts.shard;
