/** What a node measures and logs about itself. No machine's correctness depends on any of it. */
package dev.piecewise.store.frontend.monitor;
