/** Bugs that nobody chose: PIT's mutants of the protocol classes, against the checks alone. */
package dev.piecewise.mutants;
