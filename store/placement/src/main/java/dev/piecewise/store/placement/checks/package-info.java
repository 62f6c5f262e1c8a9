/** Placement's checks, against models of the directory's table and of the shards. */
package dev.piecewise.store.placement.checks;
