/**
 * The port that clients connect to: sockets, sessions, back-pressure and the memory that clients
 * may hold. Start with {@link dev.piecewise.store.frontend.RespServer}.
 */
package dev.piecewise.store.frontend;
