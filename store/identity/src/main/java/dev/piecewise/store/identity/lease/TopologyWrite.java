package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.identity.quorum.PlacedTopology;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Held;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Put;
import java.util.TreeSet;

/** Puts the directory's topology on a quorum, unless a witness has one that it cannot replace. */
final class TopologyWrite {
  private final QuorumClient witnesses;
  private final long round;
  private final Identity.Put request;
  private final PlacedTopology placed;
  private final TreeSet<Long> holders = new TreeSet<>();

  TopologyWrite(QuorumClient witnesses, long round, Identity.Put request, long generation) {
    this.witnesses = witnesses;
    this.round = round;
    this.request = request;
    placed = new PlacedTopology(generation, request.record());
  }

  Identity.Put request() {
    return request;
  }

  void send(Context context) {
    witnesses.callAll(new Put(round, placed, false), context);
  }

  /** Returns whether the writer has had its answer. */
  boolean hear(long witness, Held answer, Context context) {
    PlacedTopology held =
        answer.topology().filter(it -> it.generation() == placed.generation()).orElse(null);
    if (answer.round() != round || held == null) {
      return false;
    } else if (held.equals(placed)) {
      holders.add(witness);
    } else if (held.record().position() >= request.record().position()) {
      context.send(request.writer(), new Identity.Superseded(request.record(), held.record()));
      return true;
    }
    if (!witnesses.isQuorum(holders.size())) {
      return false;
    }
    context.send(request.writer(), new Identity.Written(request.record()));
    return true;
  }
}
