/**
 * The operations that transactions are made of. Each touches one key, so a transaction splits
 * cleanly among shards. {@link dev.piecewise.store.contracts.ops.OpEvaluator} is their one
 * definition, shared by the models and the real code.
 */
package dev.piecewise.store.contracts.ops;
