/** Pages for people: a trace, and a plan's report. Each is one file that needs no network. */
package dev.piecewise.cli.view;
