/**
 * Records what clients send and get back, and checks that record against the store's promises.
 *
 * <p>A {@link dev.piecewise.audit.history.Workload} fills a history with raw exchanges, and judges
 * nothing. {@link dev.piecewise.audit.history.HistoryChecker} sees only those exchanges. Most
 * values are lists that only grow, by elements that are never used twice, so that each read shows
 * which writes came before it and in what order (Kingsbury and Alvaro, "Elle", VLDB 2020).
 */
package dev.piecewise.audit.history;
