/** Samples of a node's state, and the log of what changes between them. */
package dev.piecewise.store.node.monitor;
