/**
 * A replicated log: Raft, with a rule for disks that come back old or empty. {@link
 * dev.piecewise.store.replication.Replica} dispatches to parts that each own some state. Section
 * numbers refer to Ongaro's thesis, <i>Consensus: Bridging Theory and Practice</i>.
 */
package dev.piecewise.store.replication;
