/** The verbs that plant bugs: the catalogue in {@code bugs/}, and who finds what is in it. */
package dev.piecewise.cli.bugs;
