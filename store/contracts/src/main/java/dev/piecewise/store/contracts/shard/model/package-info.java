/** The shard's model and promises, and a driver that stands for any coordinator. */
package dev.piecewise.store.contracts.shard.model;
