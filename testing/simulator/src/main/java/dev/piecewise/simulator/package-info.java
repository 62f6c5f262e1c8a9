/**
 * Runs machines on simulated nodes, in virtual time and on one thread. All chance comes from one
 * seed, so a run repeats exactly. It knows nothing of the store.
 */
package dev.piecewise.simulator;
