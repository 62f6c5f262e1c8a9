/**
 * Checks code that was not written as machines, and whose state cannot be copied. Every schedule is
 * executed from the beginning on fresh objects, so the code need only be deterministic and take its
 * network, threads and clock from outside. A user implements {@link
 * dev.piecewise.checker.drive.Driver}, and passes it to {@link dev.piecewise.checker.Check#drives}.
 */
package dev.piecewise.checker.drive;
