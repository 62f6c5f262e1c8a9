/** Placement's model and promises, and a driver that asks it for changes. */
package dev.piecewise.store.contracts.placement.model;
