/**
 * The witnesses: what each stores and answers, how a client counts their answers, and the
 * operator's procedures on them. See docs/witnesses.md.
 */
package dev.piecewise.store.identity.quorum;
