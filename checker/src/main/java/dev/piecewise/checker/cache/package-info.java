/** Remembers passed checks, by a hash of all that they depend on. See docs/checker.md. */
package dev.piecewise.checker.cache;
