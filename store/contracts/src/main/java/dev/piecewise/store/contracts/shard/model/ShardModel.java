package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One shard, as coordinators and fellow shards may rely on it. It knows nothing of locks or escrow:
 * a vote may be cast whenever it commutes with all the undecided ones, and refused at any time.
 *
 * <p>Every replica serves, and crashes change nothing. A request that a real shard drops, because
 * it reached a follower or a leader that died, looks from outside like one that the network lost.
 */
public final class ShardModel implements SharedModel<Object> {
  /**
   * How far time may go.
   *
   * @param lastGeneration 0 if time stands still, so that no id is ever forgotten
   */
  public record Aging(int generationsKept, int lastGeneration) {
    public static final Aging NONE = new Aging(0, 0);
  }

  private final ShardMap map;
  private final ShardMap.Owner owner;
  private final int lastGeneration;
  private final Shelf<Attempt, Ballot> ballots;

  /** The votes that wait for a decision. */
  private final SortedMap<Attempt, Held> held = new TreeMap<>();

  private final Queries queries = new Queries();
  private final Watermarks watermarks;
  private final Hints hints;
  private final Contents contents;
  private Judge judge;

  /** A shard that starts with those of the {@code cells} that are its own. */
  public ShardModel(ShardMap map, int shard, Map<Bytes, Cell> cells, Aging aging) {
    this(map, shard, aging, Shelves.IN_MEMORY);
    new TreeMap<>(cells)
        .forEach(
            (key, cell) -> {
              if (owns(Slots.of(key))) {
                contents.put(key, cell);
              }
            });
  }

  /** An empty shard. No input or step walks over what it keeps on the shelves. */
  public ShardModel(ShardMap map, int shard, Aging aging, Shelves shelves) {
    this.map = map;
    owner = map.rangesOf(shard).getFirst().owner();
    lastGeneration = aging.lastGeneration();
    watermarks = new Watermarks(map, shard);
    hints = new Hints(owner, map.epoch());
    ballots = shelves.create();
    contents = new Contents(shelves);
    judge = Judge.first(aging.generationsKept());
  }

  public int shard() {
    return owner.shard();
  }

  public Contents contents() {
    return contents;
  }

  /** The attempts whose votes are cast, and have to stay true. */
  public List<Attempt> undecided() {
    return List.copyOf(held.keySet());
  }

  public Optional<Vote> voteOn(Attempt attempt) {
    return Optional.ofNullable(ballots.get(attempt)).map(ballot -> ballot.vote);
  }

  /** Drops a read, scan or count, which it then cannot answer. That only makes it stricter. */
  public void giveUpOn(Attempt query) {
    queries.forget(query);
  }

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Shard.Request request -> take(request, context.self().node());
      case Fellow.Message fromFellow -> take(fromFellow);
      default -> Require.ofSender(false, "a shard is sent only its own messages");
    }
  }

  private void take(Shard.Request request, int node) {
    switch (request) {
      case Shard.Prepare prepare -> {
        Require.ofSender(prepare.slots().contains(prepare.part().slot()), "all parts are named");
        if (serves(prepare.client(), owns(prepare.part()))) {
          Ballot ballot = ballot(prepare.attempt(), prepare.part().slot(), prepare.client());
          boolean same = ballot.prepare == null || ballot.prepare.equals(prepare);
          Require.ofSender(same, "an attempt asks one thing of a shard");
          ballot.prepare = prepare;
        }
      }
      case Shard.Withdraw(Attempt attempt, int slot, Ref<Shard.Reply> client) -> {
        if (serves(client, owns(slot))) {
          ballot(attempt, slot, client).challenged = true;
        }
      }
      case Shard.Decide(Attempt attempt, boolean commit) -> {
        if (held.containsKey(attempt)) {
          decide(attempt, commit);
        }
      }
      case Shard.Read read -> {
        if (serves(read.client(), owns(read.part()))) {
          queries.add(read);
          look(read.part()::equals);
        }
      }
      case Shard.Scan scan -> {
        if (serves(scan.client(), owns(Cursors.slotOf(scan.cursor())))) {
          queries.add(scan.attempt(), scan, scan.client(), new Survey(undecided()));
        }
      }
      case Shard.Count count -> {
        hints.meet(count.client());
        queries.add(count.attempt(), count, count.client(), new Survey(undecided()));
      }
      case Shard.Probe probe -> hints.owe(probe.client(), new Shard.Leader(shard(), node, node));
    }
  }

  private void take(Fellow.Message message) {
    switch (message) {
      case Fellow.Resolve(
              Attempt attempt,
              int slot,
              boolean insists,
              Ref<Fellow.Message> asker) -> {
        if (owns(slot)) {
          ballot(attempt, slot, asker).challenged |= insists;
        }
      }
      case Fellow.Resolved(Attempt attempt, int slot, Stance stance) -> {
        if (held.containsKey(attempt)) {
          Ballot ballot = ballots.get(attempt);
          ballot.fellows.put(slot, stance);
          if (stance == Stance.NO || ballot.fellows.size() == ballot.prepare.slots().size() - 1) {
            decide(attempt, ballot.fellows.values().stream().allMatch(Stance.YES::equals));
          }
        }
      }
      case Fellow.Seal seal -> watermarks.asked(seal);
      case Fellow.Settled settled -> watermarks.heard(settled);
    }
  }

  @Override
  public void offer(Actions actions) {
    for (Attempt attempt : actions.among(Attempt.class, ballots.keys())) {
      Ballot ballot = ballots.get(attempt);
      boolean castable = isCastable(ballot);
      if (castable) {
        actions.will("vote on " + attempt, _ -> cast(attempt, ballot));
      }
      ballot.offerResolution(actions, held.containsKey(attempt), map, owner);
      ballot.askers.keySet().forEach(asker -> offerAnswers(actions, ballot, castable, asker));
    }
    queries.offer(actions, map, contents);
    watermarks.offer(actions, owner.nodes(), oldestUndecidedStamp());
    hints.offer(actions, watermarks.marks());
    offerAging(actions);
  }

  private void offerAnswers(Actions actions, Ballot ballot, boolean castable, Ref<?> asker) {
    Attempt attempt = ballot.attempt;
    boolean owed = ballot.askers.get(asker);
    String about = asker + " about " + attempt;
    if (ballot.vote != null) {
      Steps.willIf(owed, actions, "tell " + about, context -> tell(attempt, asker, context));
    } else {
      boolean due = ballot.challenged || !castable;
      Steps.willIf(due, actions, "refuse " + about, context -> tell(attempt, asker, context));
    }
    if (asker.face().equals(Shard.CLIENT)
        && attempt.stamp() < oldestUndecidedStamp()
        && watermarks.fellowsAreSettledPast(attempt)) {
      actions.mishap("forget, and tell " + about, context -> forget(attempt, asker, context));
    }
  }

  private void offerAging(Actions actions) {
    if (judge.generation() < lastGeneration) {
      actions.mishap("grow older", _ -> change(judge.older(), _ -> true));
    }
    for (Bytes id : actions.among(Bytes.class, contents.ids.keys())) {
      Contents.Dated dated = contents.ids.get(id);
      if (judge.mayForget(dated.generation())) {
        actions.may(
            "forget id " + id,
            _ -> {
              contents.ids.remove(id);
              change(judge.forgetting(dated.outcome()), part -> part.claim().isPresent());
            });
      }
    }
  }

  /** The vote on a part, unless it depends on how the undecided attempts end, or upsets them. */
  private Optional<Vote> commutingVote(Part part, boolean writes) {
    Vote vote = contents.vote(part, judge);
    var newcomer = new Held(part, judge, vote, writes && vote instanceof Vote.Yes);
    return Optional.of(vote).filter(_ -> Commuting.mayJoin(newcomer, held.values(), contents));
  }

  /** Whether a vote that is no refusal could be cast now. */
  private boolean isCastable(Ballot ballot) {
    return ballot.vote == null
        && ballot.prepare != null
        && ballot.attempt.stamp() >= watermarks.sealedBelow()
        && commutingVote(ballot.prepare.part(), true).isPresent();
  }

  /** Follows every change that bears on what may be read. */
  private void look(Predicate<Part> affected) {
    queries.look(affected, part -> commutingVote(part, false));
  }

  private void cast(Attempt attempt, Ballot ballot) {
    Vote vote = contents.vote(ballot.prepare.part(), judge);
    ballot.vote = vote;
    if (!(vote instanceof Vote.No)) {
      held.put(attempt, new Held(ballot.prepare.part(), judge, vote, vote instanceof Vote.Yes));
      if (ballot.prepare.slots().size() == 1) {
        decide(attempt, true);
      }
    }
  }

  private void decide(Attempt attempt, boolean commit) {
    Held vote = held.remove(attempt);
    ballots.get(attempt).fellows.clear();
    Collection<Survey> surveys = queries.surveys();
    if (commit) {
      contents.commit(vote, (key, flips) -> surveys.forEach(it -> it.wrote(attempt, key, flips)));
    }
    surveys.forEach(survey -> survey.decided(attempt));
    look(vote::overlaps);
  }

  private void change(Judge next, Predicate<Part> affected) {
    judge = next;
    look(affected);
  }

  private void tell(Attempt attempt, Ref<?> asker, Context context) {
    ballots.get(attempt).tell(asker, context);
    if (asker.face().equals(Shard.CLIENT) && attempt.stamp() < watermarks.sealedBelow()) {
      hints.owe(asker.as(Shard.CLIENT), new Shard.Sealed(watermarks.sealedBelow()));
    }
  }

  private void forget(Attempt attempt, Ref<?> asker, Context context) {
    Ballot ballot = ballots.get(attempt);
    watermarks.seal(attempt.stamp() + 1);
    ballot.askers.put(asker, false);
    context.send(asker.as(Shard.CLIENT), new Shard.Forgotten(attempt, ballot.slot));
    hints.owe(asker.as(Shard.CLIENT), new Shard.Sealed(watermarks.sealedBelow()));
  }

  private Ballot ballot(Attempt attempt, int slot, Ref<?> asker) {
    Ballot ballot = ballots.get(attempt);
    if (ballot == null) {
      ballot = new Ballot(attempt, slot);
      ballots.put(attempt, ballot);
    }
    Require.ofSender(ballot.slot == slot, "an attempt has one part on a shard");
    ballot.askers.put(asker, true);
    watermarks.saw(attempt);
    return ballot;
  }

  private boolean serves(Ref<Shard.Reply> client, boolean owned) {
    hints.meet(client);
    if (!owned) {
      hints.owe(client, new Shard.NotOwner(shard(), map.epoch()));
    }
    return owned;
  }

  private long oldestUndecidedStamp() {
    return held.isEmpty() ? Long.MAX_VALUE : held.firstKey().stamp();
  }

  private boolean owns(Part part) {
    return owns(part.slot()) && part.ops().stream().allMatch(op -> owns(Slots.of(op.key())));
  }

  private boolean owns(int slot) {
    return map.ownerOf(slot).shard() == owner.shard();
  }
}
