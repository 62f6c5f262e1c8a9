/** What an operator can do to a cluster: run the launcher's verbs, and signal its processes. */
package dev.piecewise.audit.operator;
