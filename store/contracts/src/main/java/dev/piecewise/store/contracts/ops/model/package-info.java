/** What the drivers of checks share about operations. */
package dev.piecewise.store.contracts.ops.model;
