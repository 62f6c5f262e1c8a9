/** The store's model and promises, and a driver that stands for any client. */
package dev.piecewise.store.contracts.store.model;
