/** Merges the shards' change logs into one serial order of whole transactions. */
package dev.piecewise.store.backup.feed;
