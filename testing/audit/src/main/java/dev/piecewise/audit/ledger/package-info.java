/**
 * The ledger workload: transfers between accounts on different shards, offered open-loop and then
 * audited. Start with {@link dev.piecewise.audit.ledger.Ledger}.
 */
package dev.piecewise.audit.ledger;
