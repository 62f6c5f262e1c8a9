/** The verbs that put the ledger workload on a cluster. */
package dev.piecewise.cli.bench;
