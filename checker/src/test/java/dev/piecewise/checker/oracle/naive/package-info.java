/**
 * A second, slow reading of docs/semantics.md. It runs the same machines as the checker and shares
 * no code with it: states are records in hash sets, nothing is interned or remembered, and there
 * are no reductions.
 */
package dev.piecewise.checker.oracle.naive;
