/** Which handlers, messages and marks of each real piece some checks have reached. */
package dev.piecewise.checker.coverage;
