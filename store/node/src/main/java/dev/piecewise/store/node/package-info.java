/**
 * One node of the store: the checked machines, wired onto the runtime and behind the front door.
 * Start with {@link dev.piecewise.store.node.StoreNode}.
 */
package dev.piecewise.store.node;
