/**
 * The disks behind {@link dev.piecewise.machine.Disk}: a {@link
 * dev.piecewise.runtime.disk.SharedLog} for frequent syncs of short-lived rows, and a {@link
 * dev.piecewise.runtime.disk.RocksStore} for data larger than memory.
 */
package dev.piecewise.runtime.disk;
