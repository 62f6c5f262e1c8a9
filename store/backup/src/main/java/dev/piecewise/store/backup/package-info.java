/** Takes a consistent copy of a serving cluster, and reads such copies. */
package dev.piecewise.store.backup;
