/**
 * A small Redis client. It shares no code with the store, so that a mistake there cannot cancel out
 * against the same mistake here.
 */
package dev.piecewise.store.client;
