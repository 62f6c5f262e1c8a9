package dev.piecewise.store.proof.load;

import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.frontend.connection.SocketProtocol;

/**
 * Microseconds of processor time for each kind of input. They are estimates. A transfer comes to
 * about 370, near what was measured with full batches.
 */
final class Costs {
  static final double END_OF_A_LINK = 2;
  static final double REMINDER = 2;

  private Costs() {}

  static double micros(Object message) {
    return switch (message) {
      case SocketProtocol.Calls calls -> 4.0 * calls.calls().size();
      case Shard.Prepare prepare -> 12 + 4.0 * prepare.part().ops().size();
      case Shard.Read _, Shard.Decide _ -> 8;
      case PeerShard.Message _ -> 4;
      case Table.Read read -> 2 + 6.0 * read.keys().size();
      case Table.Write write -> 12 + 2.5 * write.changes().size();
      case Table.ConfirmLeadership _ -> 4;
      default -> 1;
    };
  }
}
