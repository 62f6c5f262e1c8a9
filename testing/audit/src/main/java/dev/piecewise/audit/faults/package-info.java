/**
 * Hurts a cluster from outside: by signals, a packet filter, edits to its files, and a library that
 * stands between a node and its disk. The nodes have no switch for any of it.
 */
package dev.piecewise.audit.faults;
