/** The checks of the witnesses and of a node's identity. See docs/witnesses.md. */
package dev.piecewise.store.identity.checks;
