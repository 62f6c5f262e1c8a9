/**
 * Runs all the suites on a class path: the full run, and the gate for an edit. It knows nothing of
 * the store, so that any project can use it.
 */
package dev.piecewise.gate;
