/** Checks of the rules for generations. */
package dev.piecewise.store.identity.generation.checks;
