/** A trace run again with everything noted, as plain records that a page can draw. */
package dev.piecewise.checker.visualize;
