/** The verbs that run a cluster and look into it. */
package dev.piecewise.cli.cluster;
