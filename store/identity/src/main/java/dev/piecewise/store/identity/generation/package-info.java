/**
 * Keeps the history that a recovery has chosen apart from those that it has given up, and a copy of
 * a cluster apart from its original. See docs/old-disks.md.
 */
package dev.piecewise.store.identity.generation;
