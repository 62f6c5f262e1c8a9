/**
 * The plan that ties the components' checks into the service's promises, and the controls that run
 * the real components together.
 */
package dev.piecewise.store.proof;
