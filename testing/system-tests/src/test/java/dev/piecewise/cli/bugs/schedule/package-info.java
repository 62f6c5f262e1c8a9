/**
 * Runs the hand-made schedules that prove the planted bugs. It is test code, so that no search can
 * learn from it. {@code bugs/README.md} describes the language.
 */
package dev.piecewise.cli.bugs.schedule;
