/** The participant's checks, against models of its table, its fellow shards and any coordinator. */
package dev.piecewise.store.participant.checks;
