/**
 * A second, slow reading of docs/semantics.md. It runs the same machines as the checker and shares
 * no code with it: states are records in hash sets, handlers run every time, and there are no
 * reductions.
 */
package dev.piecewise.checker.oracle.naive;
