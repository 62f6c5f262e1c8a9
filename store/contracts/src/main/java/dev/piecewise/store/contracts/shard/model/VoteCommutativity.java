package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Whether some votes stay true, and leave the same contents, whichever of them commit and in
 * whatever order. This is all that locks and escrow are for.
 *
 * <p>An operation sees only its own key, so the question is asked one key at a time.
 */
record VoteCommutativity(ShardContents contents, Bytes key, List<HeldVote> votes) {
  /**
   * Whether a vote may join some that commute with each other. All are true of the contents.
   *
   * @param naming gives at least those of them that name a key or an id
   */
  static boolean mayJoin(
      HeldVote newcomer,
      Function<Bytes, Collection<HeldVote>> naming,
      ShardContents shardContents) {
    for (HeldVote other :
        newcomer.part().claim().map(it -> naming.apply(it.id())).orElse(List.of())) {
      if ((other.writes() || newcomer.writes()) && other.claimsSameIdAs(newcomer.part())) {
        return false;
      }
    }
    for (Op op : newcomer.part().ops()) {
      var votes = new ArrayList<HeldVote>(List.of(newcomer));
      for (HeldVote other : naming.apply(op.key())) {
        if (other.touches(op.key())) {
          votes.add(other);
        }
      }
      if (votes.size() > 1 && !new VoteCommutativity(shardContents, op.key(), votes).holds()) {
        return false;
      }
    }
    return true;
  }

  private boolean holds() {
    List<HeldVote> writers = votes.stream().filter(it -> it.mayWrite(key)).toList();
    if (writers.isEmpty()) {
      return true;
    }
    long generation = writers.getFirst().judge().generation();
    boolean inOneGeneration =
        writers.stream().allMatch(it -> it.judge().generation() == generation);
    if (inOneGeneration && allAre(op -> op instanceof Op.Add || op instanceof Op.IfNumber)) {
      return holdsAtTheExtremes(writers);
    }
    // Each only raises the count, and is true of every stream.
    if (inOneGeneration && allAre(Op.AddEntry.class::isInstance)) {
      return true;
    }
    // One writer alone nearly always settles it, so the subsets of many are hardly ever tried.
    List<Integer> places = placesOfWriters();
    return places.stream().allMatch(it -> holdsForEverySubsetOf(List.of(it)))
        && holdsForEverySubsetOf(places);
  }

  /** A vote is known by its place, since those of two attempts may be equal. */
  private List<Integer> placesOfWriters() {
    return IntStream.range(0, votes.size())
        .filter(at -> votes.get(at).mayWrite(key))
        .boxed()
        .toList();
  }

  private boolean holdsForEverySubsetOf(List<Integer> writers) {
    // Bit k of an index says that writer k has committed.
    var after = new ArrayList<VersionedValue>(List.of(contents.cell(key)));
    for (int done = 1; done >> writers.size() == 0; done++) {
      VersionedValue versionedValue = null;
      for (int last = 0; last < writers.size(); last++) {
        if ((done >> last & 1) == 1) {
          VersionedValue reached =
              committing(votes.get(writers.get(last)), after.get(done ^ (1 << last)));
          if (versionedValue != null && !versionedValue.equals(reached)) {
            return false;
          }
          versionedValue = reached;
        }
      }
      after.add(versionedValue);
      for (int at = 0; at < votes.size(); at++) {
        HeldVote vote = votes.get(at);
        int place = writers.indexOf(at);
        if ((place < 0 || (done >> place & 1) == 0) && !staysTrue(vote, versionedValue)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Adds give the same sum in any order, and a vote on adds is true of an unbroken range of
   * numbers. So it is enough to try the lowest and the highest that the others can leave.
   */
  private boolean holdsAtTheExtremes(List<HeldVote> writers) {
    VersionedValue now = contents.cell(key);
    OptionalLong number = OpEvaluator.number(now);
    long lowest = number.orElseThrow();
    long highest = lowest;
    try {
      for (HeldVote writer : writers) {
        lowest = Math.addExact(lowest, Math.min(0, deltaOf(writer)));
        highest = Math.addExact(highest, Math.max(0, deltaOf(writer)));
      }
    } catch (ArithmeticException _) {
      return holdsForEverySubsetOf(placesOfWriters());
    }
    for (HeldVote vote : votes) {
      long own = vote.writes() ? deltaOf(vote) : 0;
      if (!staysTrue(vote, now.holding(Decimal.format(lowest - Math.min(0, own))))
          || !staysTrue(vote, now.holding(Decimal.format(highest - Math.max(0, own))))) {
        return false;
      }
    }
    return true;
  }

  private boolean staysTrue(HeldVote vote, VersionedValue versionedValue) {
    return vote.judge()
        .vote(
            vote.part(),
            it -> it.equals(key) ? versionedValue : contents.cell(it),
            contents::outcome)
        .equals(vote.vote());
  }

  private VersionedValue committing(HeldVote writer, VersionedValue versionedValue) {
    Subtransaction subtransaction = writer.part();
    return writer
        .judge()
        .writes(subtransaction, it -> it.equals(key) ? versionedValue : contents.cell(it))
        .getOrDefault(key, versionedValue);
  }

  /** Of the votes' operations on the key. */
  private boolean allAre(Predicate<Op> kind) {
    return votes.stream()
        .flatMap(vote -> vote.part().ops().stream())
        .allMatch(op -> kind.test(op) || !op.key().equals(key));
  }

  private long deltaOf(HeldVote writer) {
    long sum = 0;
    for (Op op : writer.part().ops()) {
      if (op instanceof Op.Add add && add.key().equals(key)) {
        sum = Math.addExact(sum, add.delta());
      }
    }
    return sum;
  }
}
