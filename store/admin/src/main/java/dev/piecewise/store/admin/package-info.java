/** The verbs that run a cluster and look into it. */
package dev.piecewise.store.admin;
