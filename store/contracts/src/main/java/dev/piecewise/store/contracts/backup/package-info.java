/** What a backup asks of the shards. */
package dev.piecewise.store.contracts.backup;
