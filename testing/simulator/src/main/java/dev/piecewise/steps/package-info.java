/** Measures what a commit costs inside the production machines, on one thread in virtual time. */
package dev.piecewise.steps;
