/** The store's own nodes in a simulation, with clients, a workload and the store's monitors. */
package dev.piecewise.simulator.store;
