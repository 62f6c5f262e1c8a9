/** Finds the lines that were edited, sees which checks reach them, and gives those the time. */
package dev.piecewise.checker.aim;
