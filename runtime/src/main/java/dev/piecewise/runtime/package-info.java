/**
 * Runs machines on real threads, sockets, disks and timers, with the meaning that {@link
 * dev.piecewise.machine.Context} gives them. Start with {@link dev.piecewise.runtime.Node}.
 */
package dev.piecewise.runtime;
