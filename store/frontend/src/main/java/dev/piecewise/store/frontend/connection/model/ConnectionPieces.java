package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.rules.Draw;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import java.util.List;
import java.util.Map;

/**
 * Connections, their model and their clients, as pieces for checks. Each takes a list of
 * coordinators, on different nodes, and puts one machine beside each.
 */
public final class ConnectionPieces {
  private ConnectionPieces() {}

  public static Piece real(List<Ref<Store.Request>> coordinators, ConnectionSettings settings) {
    return Piece.real("connection")
        .<Object>bind(
            self ->
                new Connection(
                    self.as(SocketProtocol.SOCKET), self.as(Store.COORDINATOR), settings),
            SocketProtocol.CONNECTION,
            Store.CLIENT)
        .drawnAs(draw -> drawn(draw, settings))
        .start(beside(coordinators, SocketProtocol.CONNECTION).toArray(Ref<?>[]::new));
  }

  private static Blueprint drawn(Draw draw, ConnectionSettings declared) {
    ConnectionSettings mixed = draw.mixOf(List.of(declared, ConnectionSettings.STANDARD));
    return new Blueprint(
        List.of(SocketProtocol.CONNECTION, Store.CLIENT),
        self -> new Connection(self.as(SocketProtocol.SOCKET), self.as(Store.COORDINATOR), mixed));
  }

  public static Piece model(
      List<Ref<Store.Request>> coordinators, Map<Bytes, VersionedValue> opening) {
    return Piece.model("connection model")
        .share(() -> new ConnectionModel(opening), beside(coordinators, SocketProtocol.CONNECTION));
  }

  /** Each client has the habits at its coordinator's index. */
  public static Piece anyClients(
      List<Ref<Store.Request>> coordinators, List<AnySocket.Habits> habits) {
    List<Ref<?>> sockets = beside(coordinators, SocketProtocol.SOCKET);
    return Piece.model("any Redis client")
        .bind(self -> new AnySocket(habits.get(sockets.indexOf(self))), SocketProtocol.SOCKET)
        .start(sockets.toArray(Ref<?>[]::new));
  }

  private static List<Ref<?>> beside(List<Ref<Store.Request>> coordinators, Interface<?> face) {
    return coordinators.stream().<Ref<?>>map(coordinator -> coordinator.as(face)).toList();
  }
}
