package dev.piecewise.store.identity.lease;

import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Moment;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renewed;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** What the witnesses have granted to one process, and the lease that follows. */
final class Grants {
  /** A witness that has renewed nothing for so long is shown as silent. */
  private static final long LATELY_MILLIS = 3 * LeaseTimes.TICK.toMillis();

  private record Grant(Moment sent, Mark mark) {}

  private final QuorumClient witnesses;

  /** Each member's last, for the present epoch and under the present set. */
  private final TreeMap<Long, Grant> grants = new TreeMap<>();

  private Lease lease = Lease.NONE;

  Grants(QuorumClient witnesses) {
    this.witnesses = witnesses;
  }

  Lease lease() {
    return lease;
  }

  /** For a new epoch or set. The lease stays. */
  void countAnew() {
    grants.clear();
  }

  void giveUp() {
    grants.clear();
    lease = Lease.NONE;
  }

  void add(long witness, Renewed renewed) {
    Grant before = grants.get(witness);
    if (before == null || before.sent().elapsedMillis() <= renewed.sent().elapsedMillis()) {
      grants.put(witness, new Grant(renewed.sent(), renewed.row().mark()));
    }
    grants.values().stream()
        .map(grant -> Lease.from(grant.sent()))
        .sorted(Comparator.comparingLong(Lease::untilElapsedMillis).reversed())
        .skip(witnesses.set().majority() - 1)
        .findFirst()
        .filter(granted -> granted.untilElapsedMillis() >= lease.untilElapsedMillis())
        .ifPresent(granted -> lease = granted);
  }

  boolean hasQuorumFor(Mark mark) {
    long holders = grants.values().stream().filter(grant -> grant.mark().equals(mark)).count();
    return witnesses.isQuorum((int) holders);
  }

  List<String> answering(long elapsedMillis) {
    return grants.keySet().stream()
        .filter(name -> elapsedMillis - grants.get(name).sent().elapsedMillis() < LATELY_MILLIS)
        .map(witnesses::addressOf)
        .toList();
  }
}
