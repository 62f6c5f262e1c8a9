/** All that touches MicroRaft. It is compiled once, and loaded again with each release. */
package dev.piecewise.examples.microraft.driver;
