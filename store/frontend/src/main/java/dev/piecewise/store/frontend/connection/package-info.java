/**
 * One client's connection, as a checked machine: the order of its commands, MULTI, WATCH and
 * retries. Its messages are in {@link dev.piecewise.store.frontend.connection.SocketProtocol}, and
 * what it promises is {@link dev.piecewise.store.frontend.connection.model.ConnectionModel}.
 */
package dev.piecewise.store.frontend.connection;
