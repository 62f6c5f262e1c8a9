/**
 * The remote links between nodes, and the suspicion that comes from watching them. Start with
 * {@link dev.piecewise.runtime.net.Network}.
 */
package dev.piecewise.runtime.net;
