/**
 * A node's side of the witnesses: its epoch, the verdict on its disk, and its lease. See
 * docs/witnesses.md.
 */
package dev.piecewise.store.identity.lease;
