package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.PlacedTopology;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Get;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Held;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Put;
import java.util.Optional;
import java.util.TreeMap;

/** Reads the latest topology from a quorum, and copies it until a quorum has it. */
final class TopologyRead {
  private final QuorumClient witnesses;
  private final long round;
  private final TreeMap<Long, Optional<PlacedTopology>> held = new TreeMap<>();
  private Optional<PlacedTopology> latest = Optional.empty();
  private boolean isCopying;

  TopologyRead(QuorumClient witnesses, long round) {
    this.witnesses = witnesses;
    this.round = round;
  }

  Optional<PlacedTopology> latest() {
    return latest;
  }

  void send(Context context) {
    witnesses.callAll(
        isCopying ? new Put(round, latest.orElseThrow(), true) : new Get(round), context);
  }

  void onSetChanged(Context context) {
    held.clear();
    send(context);
  }

  /** Returns whether a quorum has {@link #latest}. */
  boolean hear(long witness, Held answer, Context context) {
    if (answer.round() != round) {
      return false;
    }
    if (isBehind(latest, answer.topology())) {
      latest = answer.topology();
      isCopying = false;
    }
    held.merge(witness, answer.topology(), PlacedTopology::max);
    long holders = held.values().stream().filter(it -> !isBehind(it, latest)).count();
    if (witnesses.isQuorum((int) holders)) {
      return true;
    } else if (!isCopying && witnesses.isQuorum(held.size())) {
      context.mark("topology copied to a second witness");
      isCopying = true;
      send(context);
    }
    return false;
  }

  private static boolean isBehind(Optional<PlacedTopology> one, Optional<PlacedTopology> other) {
    return other.isPresent() && (one.isEmpty() || other.get().isAfter(one.get()));
  }
}
