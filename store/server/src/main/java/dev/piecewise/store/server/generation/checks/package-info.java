/** Checks of the rules for generations. */
package dev.piecewise.store.server.generation.checks;
