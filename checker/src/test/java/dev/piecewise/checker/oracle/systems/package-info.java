/** Small random systems of table-driven machines, described as plain data. */
package dev.piecewise.checker.oracle.systems;
