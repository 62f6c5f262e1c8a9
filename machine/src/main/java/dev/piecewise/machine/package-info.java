/**
 * The API that protocols are written against. Start with {@link dev.piecewise.machine.Machine} and
 * {@link dev.piecewise.machine.Context}. The same classes run under the checker and in a cluster.
 */
package dev.piecewise.machine;
