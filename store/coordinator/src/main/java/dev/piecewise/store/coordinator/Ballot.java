package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.ops.Failure;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The commit protocol for one attempt. The attempt is committed exactly when every part has a yes
 * vote in its shard's log, so a ballot decides nothing: it only finds out, and spreads the news.
 */
final class Ballot implements Round {
  private final Attempt attempt;
  private final Age age;
  private final Split split;
  private final boolean writes;
  private final Ref<Shard.Reply> self;

  /** For each part, null until it is heard. */
  private final List<Vote> votes;

  /** Where the votes are committed. An abort cites them too: an older disk may hold another. */
  private final List<Citation> places = new ArrayList<>();

  private boolean declined;
  private boolean withdrawn;
  private boolean announced;
  private int readBytes;
  private long resultBytes;

  /** The values read are too many to keep, so each yes has only the lengths of its results. */
  private boolean tooLarge;

  Ballot(Attempt attempt, Age age, Split split, boolean writes, Ref<Shard.Reply> self) {
    this.attempt = attempt;
    this.age = age;
    this.split = split;
    this.writes = writes;
    this.self = self;
    this.votes = new ArrayList<>(Collections.nCopies(split.parts().size(), null));
  }

  @Override
  public Attempt attempt() {
    return attempt;
  }

  @Override
  public List<Call> unanswered() {
    var calls = new ArrayList<Call>(votes.size());
    for (int part = 0; part < votes.size(); part++) {
      if (votes.get(part) == null) {
        int slot = split.slots().get(part);
        Shard.Request request =
            withdrawn
                ? new Shard.Withdraw(attempt, slot, self)
                : new Shard.Prepare(attempt, age, split.slots(), split.parts().get(part), self);
        calls.add(new Call(slot, request));
      }
    }
    return calls;
  }

  @Override
  public Optional<Shard.Reply> hear(Shard.Reply reply, Routes routes, Context context) {
    if (reply instanceof Shard.Forgotten lost && hasVoteOn(lost.slot())) {
      return Optional.empty();
    }
    if (!(reply instanceof Shard.Voted(_, int slot, Vote vote))) {
      return Optional.of(reply);
    }
    int part = split.slots().indexOf(slot);
    Require.ofSender(part >= 0, "a vote is on a part of its attempt");
    if (votes.get(part) != null) {
      return Optional.empty();
    }
    votes.set(part, !writes && vote instanceof Vote.Yes yes ? withinLimit(yes) : vote);
    declined |= vote instanceof Vote.Declined;
    resultBytes += votes.get(part).resultBytes();
    if (vote instanceof Vote.No) {
      announce(false, routes, context);
      return Optional.of(reply);
    }
    if (votes.contains(null)) {
      return Optional.empty();
    }
    announce(!declined, routes, context);
    return Optional.of(
        new Shard.Voted(attempt, slot, tooLarge ? firstFailure() : split.join(votes)));
  }

  @Override
  public void note(Citation place) {
    if (writes && votes.size() > 1 && !places.contains(place)) {
      places.add(place);
    }
  }

  private boolean hasVoteOn(int slot) {
    int part = split.slots().indexOf(slot);
    return part >= 0 && votes.get(part) != null;
  }

  /**
   * Each shard limits what its own part reads; this limits the sum, by dropping the results beyond
   * it. An attempt that writes cannot be treated so, since its yes votes commit it.
   */
  private Vote withinLimit(Vote.Yes yes) {
    if (!tooLarge) {
      readBytes += yes.results().stream().mapToInt(Ballot::lengthOf).sum();
      if (readBytes > Meaning.MAX_READ_BYTES) {
        tooLarge = true;
        votes.replaceAll(vote -> vote instanceof Vote.Yes earlier ? lengthsOf(earlier) : vote);
      }
    }
    return tooLarge ? lengthsOf(yes) : yes;
  }

  /** Lengths add up in the order of the operations, whatever the order in which the votes came. */
  private Vote firstFailure() {
    Vote joined = split.join(votes);
    if (!(joined instanceof Vote.Yes(List<Result> lengths))) {
      return joined;
    }
    int index = -1;
    for (long bytes = 0; bytes <= Meaning.MAX_READ_BYTES; ) {
      bytes += ((Result.Count) lengths.get(++index)).number();
    }
    return new Vote.Declined(index, Failure.TOO_LONG);
  }

  private static Vote lengthsOf(Vote.Yes yes) {
    return new Vote.Yes(
        yes.results().stream().<Result>map(result -> new Result.Count(lengthOf(result))).toList());
  }

  private static int lengthOf(Result result) {
    return result instanceof Result.Value(Optional<Bytes> value)
        ? value.orElse(Bytes.EMPTY).length()
        : 0;
  }

  /** Once, and without waiting: a shard that misses the decision asks the other shards. */
  private void announce(boolean commit, Routes routes, Context context) {
    announced = true;
    if (votes.size() == 1) {
      return;
    }
    var bare = new Shard.Decide(attempt, commit);
    Shard.Request decide = places.isEmpty() ? bare : new Shard.CitingDecide(bare, places);
    for (int part = 0; part < votes.size(); part++) {
      if (!(votes.get(part) instanceof Vote.No)) {
        routes.of(split.slots().get(part)).send(decide, context);
      }
    }
  }

  @Override
  public boolean mayWrite() {
    return writes && !declined;
  }

  /** Or the shards would hold its keys until they had the missing vote, which may be never. */
  @Override
  public void drop(Routes routes, Context context) {
    if (!announced && !mayWrite()) {
      announce(false, routes, context);
    }
  }

  @Override
  public long resultBytes() {
    return resultBytes;
  }

  @Override
  public void withdraw(Context context) {
    withdrawn = true;
    context.mark("withdrew an attempt");
  }
}
