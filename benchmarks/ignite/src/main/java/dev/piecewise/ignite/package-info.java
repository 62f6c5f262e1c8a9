/**
 * The ledger benchmark on Apache Ignite. A {@link dev.piecewise.ignite.Door} turns the ledger's
 * commands into Ignite's calls, so the load, its timing and the audit are those of {@code bench}.
 */
package dev.piecewise.ignite;
