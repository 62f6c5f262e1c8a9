/** The participant's checks, against models of its table, its peer shards and any coordinator. */
package dev.piecewise.store.participant.checks;
