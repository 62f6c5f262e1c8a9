package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Context;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raise;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renew;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares the witnesses' generation with the node's. A later one is put on a quorum first. */
final class GenerationWatch {
  private final QuorumClient witnesses;
  private final TreeMap<Long, Long> shown = new TreeMap<>();
  private IdentityControl.InGeneration own;

  /** The latest that any member has shown. */
  private long latest;

  /** The latest that a quorum has. */
  private long effective;

  GenerationWatch(QuorumClient witnesses, IdentityControl.InGeneration own) {
    this.witnesses = witnesses;
    this.own = own;
  }

  long current() {
    return own.current();
  }

  /** As {@link Renew} takes them. */
  List<Long> all() {
    return Stream.concat(Stream.of(own.current()), own.pending().stream()).toList();
  }

  boolean isOwn(long generation) {
    return all().contains(generation);
  }

  /** Otherwise the node has no business with these witnesses' epochs. */
  boolean agrees() {
    return isOwn(latest);
  }

  boolean isSuperseded() {
    return effective > own.current() && !isOwn(effective);
  }

  void enter(IdentityControl.InGeneration stored) {
    own = stored;
  }

  void onSetChanged() {
    shown.clear();
    latest = 0;
  }

  void hear(long witness, long generation, Context context) {
    shown.merge(witness, generation, Math::max);
    if (generation > latest) {
      latest = generation;
      if (latest > own.current()) {
        witnesses.callAll(new Raise(latest), context);
      }
    }
    if (latest > effective && witnesses.isQuorum(Collections.frequency(shown.values(), latest))) {
      effective = latest;
      if (effective > own.current()) {
        context.send(
            IdentityControl.HOST.at(context.self().node()),
            new IdentityControl.GenerationFound(effective));
      }
    }
  }

  void tick(Context context) {
    if (shown.values().stream().anyMatch(generation -> generation < latest)) {
      witnesses.callAll(new Raise(latest), context);
    }
  }
}
