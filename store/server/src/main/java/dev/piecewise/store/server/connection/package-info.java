/**
 * One client's connection, as a checked machine: the order of its commands, MULTI, WATCH and
 * retries. Its messages are in {@link dev.piecewise.store.server.connection.SocketProtocol}, and
 * what it promises is {@link dev.piecewise.store.server.connection.model.ConnectionModel}.
 */
package dev.piecewise.store.server.connection;
