/** The witness's files, and the adapter through which a node's machines read and write them. */
package dev.piecewise.store.server.witness;
