package dev.piecewise.store.contracts.log.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.stream.Stream;

/** The pieces that stand in for a log, and for its clients. */
public final class LogPieces {
  private LogPieces() {}

  public static Piece model(String name, List<Integer> members) {
    return model(name, members, List.of());
  }

  /** A log that may also be asked to take in the {@code spares}. */
  public static Piece model(String name, List<Integer> members, List<Integer> spares) {
    List<Integer> nodes = Stream.concat(members.stream(), spares.stream()).toList();
    return Piece.model("log model")
        .share(() -> new LogModel(name, members, spares), addresses(Log.REPLICA, name, nodes));
  }

  public static Piece anyClient(String name, List<Integer> nodes, AnyLogClient.Demand demand) {
    return Piece.model("any log client")
        .share(() -> new AnyLogClient(name, nodes, demand), addresses(Log.CLIENT, name, nodes));
  }

  /**
   * Stands in for placement at these replicas.
   *
   * @param lists false if their client is {@link #anyClient}
   */
  public static Piece owners(List<Ref<Log.Request>> replicas, boolean lists) {
    return Piece.model("log owner")
        .bind(_ -> lists ? new SoleLogOwner.Listing() : new SoleLogOwner(), Log.OWNER)
        .start(replicas.stream().map(it -> it.as(Log.OWNER)).toArray(Ref<?>[]::new));
  }

  /** One log, real or not, watched for its promises. */
  public static Piece promising(Piece log) {
    return log.watchedBy("the log's promises", LogSafetyMonitor::new);
  }

  private static <M> List<Ref<M>> addresses(Interface<M> face, String name, List<Integer> nodes) {
    return nodes.stream().map(node -> face.at(node, name)).toList();
  }
}
