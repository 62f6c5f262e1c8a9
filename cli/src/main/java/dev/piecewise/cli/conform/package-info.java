/** The verbs that check a recording, and measure what recording and checking cost. */
package dev.piecewise.cli.conform;
