/**
 * Replays violations, and a sample of the runs of each pass, in a second JVM before they are
 * reported. See journal/second-jvm.md.
 */
package dev.piecewise.checker.secondjvm;
