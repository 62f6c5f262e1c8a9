package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Fellow.Stance;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One shard and all that are split off from it, as coordinators, fellow shards and placement may
 * rely on them. It knows nothing of locks or escrow: a vote may be cast whenever it commutes with
 * all the undecided ones, and refused at any time. A read goes before the votes that are untold.
 *
 * <p>The whole {@link Lineage} shares one set of keys, ids and votes, so a split cannot lose or
 * double any of them. It only changes who has to be asked.
 *
 * <p>Every replica serves, and crashes change nothing. A request that a real shard drops, because
 * it reached a follower or a leader that died, looks from outside like one that the network lost.
 */
public final class ShardModel implements SharedModel<Object> {
  /**
   * How far time may go.
   *
   * @param lastGeneration 0 if time stands still, so that no id is ever forgotten
   * @param thins whether an outage may last so long that votes are deleted one by one
   */
  public record Aging(int generationsKept, int lastGeneration, boolean thins) {
    public static final Aging NONE = new Aging(0, 0);

    public Aging(int generationsKept, int lastGeneration) {
      this(generationsKept, lastGeneration, false);
    }
  }

  private final Lineage lineage;
  private final int lastGeneration;
  private final boolean thins;

  /** By attempt, and then by slot. */
  private final Shelf<Attempt, SortedMap<Integer, Ballot>> ballots;

  /** The votes that wait for a decision. */
  private final SortedMap<PartName, Held> held = new TreeMap<>();

  private final KeyIndex<PartName, Held> heldByKey = new KeyIndex<>();

  /** Those that reads have to reckon with. An attempt cannot commit while its vote is untold. */
  private final KeyIndex<PartName, Held> toldByKey = new KeyIndex<>();

  private final Queries queries = new Queries();
  private final Watermarks watermarks = new Watermarks();
  private final Clearances clearances = new Clearances();
  private final Hints hints = new Hints();
  private final Contents contents;
  private final List<Past> pasts = new ArrayList<>();

  /** A shard of the founding map, which starts with those of the {@code cells} that are its own. */
  public ShardModel(ShardMap map, int shard, Map<Bytes, Cell> cells, Aging aging) {
    this(map, shard, aging, Shelves.IN_MEMORY);
    new TreeMap<>(cells)
        .forEach(
            (key, cell) -> {
              if (lineage.slots.contains(Slots.of(key))) {
                contents.put(key, cell);
              }
            });
  }

  /** An empty shard. No input or step walks over what it keeps on the shelves. */
  public ShardModel(ShardMap map, int shard, Aging aging, Shelves shelves) {
    lineage = new Lineage(map, shard, Judge.first(aging.generationsKept()));
    lastGeneration = aging.lastGeneration();
    thins = aging.thins();
    ballots = shelves.create();
    contents = new Contents(shelves);
  }

  /** Has one of the lineage's shards go on from where it was. Only before any input. */
  public void resume(Past past) {
    pasts.add(past);
    lineage.resume(past);
    watermarks.resume(past);
    past.cleared().forEach(clearances::heard);
    for (Past.Undecided undecided : past.undecided()) {
      Part part = undecided.prepare().part();
      Ballot ballot = ballot(new PartName(undecided.prepare().attempt(), part.slot()));
      ballot.prepare = undecided.prepare();
      watermarks.saw(ballot.attempt);
      hold(
          ballot.name(),
          new Held(part, undecided.voter(), ballot.vote, ballot.vote instanceof Vote.Yes));
    }
  }

  public int ownerOf(int slot) {
    return lineage.ownerOf(slot).shard;
  }

  /** Every span that a shard has owned, the present one last. */
  public List<Span> spansOf(int shard) {
    return lineage.owner(shard).map(member -> List.copyOf(member.spans)).orElse(List.of());
  }

  public boolean isYoungerThan(int shard, long generation) {
    return lineage.owner(shard).filter(it -> it.judge.generation() < generation).isPresent();
  }

  /** If a deadline is open, the earliest that the shard was asked to expire and that covers it. */
  public Optional<Long> deadlineCovering(int shard, long untilMillis) {
    return lineage
        .owner(shard)
        .filter(member -> !member.judge.hasExpired(untilMillis))
        .flatMap(member -> openDeadlines(member, untilMillis).stream().findFirst());
  }

  public int shard() {
    return lineage.founder();
  }

  public Contents contents() {
    return contents;
  }

  /** The attempts whose votes are cast, and have to stay true. */
  public List<Attempt> undecided() {
    return held.keySet().stream().map(PartName::attempt).toList();
  }

  public Optional<Vote> voteOn(PartName part) {
    return Optional.ofNullable(ballotsOn(part.attempt()).get(part.slot())).map(it -> it.vote);
  }

  /** What has been asked of the lineage in one attempt. */
  public List<Shard.Prepare> preparesOf(Attempt attempt) {
    return ballotsOn(attempt).values().stream()
        .map(it -> it.prepare)
        .filter(it -> it != null)
        .toList();
  }

  /** Drops a read, scan or count, which it then cannot answer. That only makes it stricter. */
  public void giveUpOn(Attempt query) {
    queries.forget(query);
  }

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void receive(Object message, Context context) {
    Member member = lineage.at(context.self());
    switch (message) {
      case Shard.Request request -> take(request, member, context.self().node());
      case Fellow.Message fromFellow -> take(fromFellow, member);
      case Resharding.Order order -> lineage.take(order, member);
      default -> Require.ofSender(false, "a shard is sent only its own messages");
    }
  }

  private void take(Shard.Request request, Member member, int node) {
    switch (request) {
      case Shard.Prepare prepare -> {
        Require.ofSender(prepare.slots().contains(prepare.part().slot()), "all parts are named");
        hints.saw(prepare);
        Ballot ballot = ask(member, prepare.attempt(), prepare.part().slot(), prepare.client());
        if (serves(member, prepare.part().slots(), prepare.client())) {
          Require.ofSender(ballot.agreesWith(prepare), "an attempt asks one thing of a shard");
          Require.ofSender(
              ballotsOn(prepare.attempt()).keySet().stream().filter(member::owns).count() == 1,
              "an attempt has one part on a shard");
          ballot.prepare = prepare;
        }
      }
      case Shard.Dated dated -> {
        hints.tellGenerations();
        take(dated.prepare(), member, node);
      }
      case Shard.Withdraw(Attempt attempt, int slot, Ref<Shard.Reply> client) ->
          ask(member, attempt, slot, client).challenged |= member.owns(slot);
      case Shard.Decide(Attempt attempt, boolean commit) ->
          undecided(attempt).forEach(ballot -> decide(ballot, commit));
      case Shard.Read read -> {
        queries.add(read, serves(member, read.part().slots(), read.client()));
        queries.lookFor(read.attempt(), this::certainVote);
      }
      case Shard.Expire expire -> {
        member.deadlines.add(expire.untilMillis());
        take(expire.lookup(), member, node);
      }
      case Shard.Scan scan ->
          survey(member, scan.attempt(), scan, Cursors.slotOf(scan.cursor()), scan.client());
      case Shard.Count count ->
          survey(member, count.attempt(), count, count.slot(), count.client());
      case Shard.CitingDecide _ -> throw new UnexpectedInput("the model gives no place to cite");
      case Shard.Probe(var client) -> hints.owe(client, new Shard.Leader(member.shard, node, node));
    }
  }

  private void take(Fellow.Message message, Member member) {
    switch (message) {
      case Fellow.Resolve(var attempt, int slot, boolean insists, var asker) ->
          ask(member, attempt, slot, asker).challenged |= insists && member.owns(slot);
      case Fellow.Resolved(Attempt attempt, int slot, Stance stance) -> {
        for (Ballot ballot : undecided(attempt)) {
          if (ballot.hear(slot, stance)) {
            decide(ballot, ballot.fellows.values().stream().allMatch(Stance.YES::equals));
          }
        }
      }
      case Fellow.Appeal(var resolve, var slots) -> {
        take(resolve, member);
        ballot(new PartName(resolve.attempt(), resolve.slot())).appealed = slots;
      }
      case Fellow.CitableStance _ -> throw new UnexpectedInput("the model gives no place to cite");
      case Fellow.Canvass canvass -> {
        serves(member, IntStream.of(canvass.slot()), canvass.asker());
        watermarks.saw(canvass.below());
        clearances.asked(canvass);
      }
      case Fellow.Clear clear -> clearances.heard(clear);
      case Fellow.Forgotten _ -> {}
      case Fellow.Seal seal -> {
        serves(member, IntStream.of(seal.slot()), seal.asker());
        watermarks.asked(member, seal);
      }
      case Fellow.Settled settled -> watermarks.heard(settled);
      case Fellow.Rerouted(ShardMap.Range route) -> lineage.atlas.learn(route);
      case Fellow.Relocated(ShardMap.Owner owner) -> lineage.atlas.learn(owner);
    }
  }

  @Override
  public void offer(Actions actions) {
    for (Attempt attempt : actions.among(Attempt.class, ballots.keys())) {
      for (Ballot ballot : ballots.get(attempt).values()) {
        boolean castable = isCastable(ballot);
        if (castable) {
          actions.will("vote on " + ballot.name(), _ -> cast(ballot));
        }
        ballot.offerResolution(actions, held.containsKey(ballot.name()), thins, lineage);
        ballot.askers.keySet().forEach(asker -> offerAnswers(actions, ballot, castable, asker));
      }
    }
    queries.offer(actions, lineage, contents);
    watermarks.offer(actions, lineage, this::oldestUndecidedStamp);
    if (thins) {
      watermarks.offerToCanvass(actions, lineage);
      clearances.offer(actions, lineage, watermarks, held.keySet());
    }
    hints.offer(actions, lineage, watermarks.marks());
    lineage.offer(actions);
    offerAging(actions);
  }

  private void offerAnswers(Actions actions, Ballot ballot, boolean castable, Ref<?> asker) {
    boolean owed = ballot.askers.get(asker);
    String about = asker + " about " + ballot.name();
    if (ballot.vote != null) {
      Steps.willIf(owed, actions, "tell " + about, context -> tell(ballot, asker, context));
    } else {
      boolean due = owed && (ballot.challenged || !castable);
      Steps.willIf(due, actions, "refuse " + about, context -> tell(ballot, asker, context));
    }
    if (asker.face().equals(Shard.CLIENT) && ballot.mayBeAbridged()) {
      actions.mishap(
          "lose the results, and tell " + about, it -> ballot.tellForgotten(asker, lineage, it));
    }
    if ((held.isEmpty() || ballot.attempt.stamp() < held.firstKey().attempt().stamp())
        && watermarks.othersAreSettledPast(ballot.attempt, lineage)) {
      actions.mishap(
          "forget, and tell " + about, context -> forget(ballot, lineage.slots, asker, context));
    }
    if (thins && mayThin(ballot, asker)) {
      var own = new Span(ballot.slot, ballot.slot);
      actions.mishap("thin, and tell " + about, context -> forget(ballot, own, asker, context));
    }
  }

  /**
   * Only a fellow can be left in doubt for good, and only while its own part is undecided. A
   * coordinator names no slots, so it may be told that a vote which was never kept is forgotten.
   */
  private boolean mayThin(Ballot ballot, Ref<?> asker) {
    if (held.containsKey(ballot.name())) {
      return false;
    }
    if (asker.face().equals(Fellow.SHARD)) {
      return ballot.appealed != null && othersAreClear(ballot, ballot.appealed);
    }
    return !isKeptForFellows(ballot) || othersAreClear(ballot, ballot.prepare.slots());
  }

  private static boolean isKeptForFellows(Ballot ballot) {
    return ballot.vote != null && !(ballot.vote instanceof Vote.No) && ballot.prepare != null;
  }

  private boolean othersAreClear(Ballot ballot, List<Integer> slots) {
    return slots.stream()
        .allMatch(it -> it == ballot.slot || clearances.isClear(ballot.attempt, it));
  }

  private void offerAging(Actions actions) {
    for (Member member : lineage.among(actions)) {
      if (member.judge != null && member.judge.generation() < lastGeneration) {
        actions.mishap("age shard " + member.shard, _ -> age(member));
      }
      for (long until : openDeadlines(member, Long.MIN_VALUE)) {
        actions.may(
            "expire deadline " + until + " on shard " + member.shard, _ -> expire(member, until));
      }
    }
    for (Bytes id : actions.among(Bytes.class, contents.ids.keys())) {
      Contents.Dated dated = contents.ids.get(id);
      Member owner = lineage.ownerOf(Slots.of(id));
      if (owner.judge.mayForget(dated.generation())) {
        actions.may(
            "forget id " + id,
            _ -> {
              contents.ids.remove(id);
              expire(owner, dated.outcome().untilMillis());
            });
      }
    }
  }

  /** The vote on a part, unless it depends on how the undecided attempts end, or upsets them. */
  private Optional<Vote> commutingVote(Part part, boolean writes) {
    KeyIndex<PartName, Held> others = writes || part.claim().isPresent() ? heldByKey : toldByKey;
    return Optional.of(judged(part, writes))
        .filter(newcomer -> Commuting.mayJoin(newcomer, others::at, contents))
        .map(Held::vote);
  }

  private Held judged(Part part, boolean writes) {
    Judge judge = lineage.ownerOf(part.slot()).judge;
    Vote vote = contents.vote(part, judge);
    return new Held(part, judge, vote, writes && vote instanceof Vote.Yes);
  }

  /** Whether a vote that is no refusal could be cast now. */
  private boolean isCastable(Ballot ballot) {
    return ballot.vote == null
        && ballot.prepare != null
        && ballot.prepare.part().slots().noneMatch(slot -> isSealed(ballot.attempt, slot))
        && commutingVote(ballot.prepare.part(), true).isPresent();
  }

  /** What a read would be told now, if that is certain. */
  private Optional<Vote> certainVote(Part part) {
    return commutingVote(part, false);
  }

  private void hold(PartName name, Held vote) {
    held.put(name, vote);
    heldByKey.add(vote.part(), name, vote);
  }

  private void cast(Ballot ballot) {
    Held vote = judged(ballot.prepare.part(), true);
    ballot.vote = vote.vote();
    if (!(ballot.vote instanceof Vote.No)) {
      hold(ballot.name(), vote);
      if (ballot.prepare.slots().size() == 1) {
        decide(ballot, true);
      }
    }
  }

  private void decide(Ballot ballot, boolean commit) {
    PartName name = ballot.name();
    Held vote = held.remove(name);
    heldByKey.remove(vote.part(), name);
    toldByKey.remove(vote.part(), name);
    ballot.fellows.clear();
    Collection<Survey> surveys = queries.surveys();
    if (commit) {
      contents.commit(vote, (key, flips) -> surveys.forEach(it -> it.wrote(name, key, flips)));
    }
    surveys.forEach(survey -> survey.decided(name));
    queries.lookAfter(vote.part(), this::certainVote);
  }

  /** A read may not go before a vote of an earlier generation: its version would hide the write. */
  private void age(Member member) {
    held.forEach(
        (name, vote) -> {
          if (vote.part().slots().anyMatch(member::owns)) {
            disclose(name);
          }
        });
    change(member, member.judge.older(), _ -> true);
  }

  /** The model reads no clock, so it may agree with any coordinator that a deadline has passed. */
  private static SortedSet<Long> openDeadlines(Member member, long fromMillis) {
    return member.judge == null
        ? Collections.emptySortedSet()
        : member.deadlines.tailSet(Math.max(fromMillis, member.judge.expiredBelowMillis()));
  }

  private void expire(Member member, long untilMillis) {
    change(member, member.judge.expiring(untilMillis), it -> it.claim().isPresent());
    member.deadlines.headSet(member.judge.expiredBelowMillis()).clear();
  }

  private void disclose(PartName name) {
    Held vote = held.get(name);
    if (vote != null) {
      toldByKey.add(vote.part(), name, vote);
    }
  }

  private void change(Member member, Judge next, Predicate<Part> affected) {
    member.judge = next;
    queries.look(affected, this::certainVote);
  }

  private void tell(Ballot ballot, Ref<?> asker, ModelContext context) {
    ballot.tell(asker, lineage, context);
    disclose(ballot.name());
    if (asker.face().equals(Shard.CLIENT) && isSealed(ballot.attempt, ballot.slot)) {
      hints.owe(asker.as(Shard.CLIENT), new Shard.Sealed(watermarks.sealedBelow(ballot.slot)));
    }
  }

  private void forget(Ballot ballot, Span sealed, Ref<?> asker, ModelContext context) {
    watermarks.seal(sealed, ballot.attempt.stamp() + 1);
    ballot.tellForgotten(asker, lineage, context);
    if (asker.face().equals(Shard.CLIENT)) {
      hints.owe(asker.as(Shard.CLIENT), new Shard.Sealed(watermarks.sealedBelow(ballot.slot)));
    }
  }

  /** Only the owner has to answer, but a former owner's deposed leader may repeat a vote. */
  private Ballot ask(Member member, Attempt attempt, int slot, Ref<?> asker) {
    Require.ofSender(lineage.slots.contains(slot), "requests follow a map that was once true");
    Ballot ballot = ballot(new PartName(attempt, slot));
    ballot.askers.merge(asker, serves(member, IntStream.of(slot), asker), Boolean::logicalOr);
    watermarks.saw(attempt);
    return ballot;
  }

  private Ballot ballot(PartName name) {
    if (ballots.get(name.attempt()) == null) {
      ballots.put(name.attempt(), new TreeMap<>());
    }
    return ballots.get(name.attempt()).computeIfAbsent(name.slot(), _ -> new Ballot(name, pasts));
  }

  private SortedMap<Integer, Ballot> ballotsOn(Attempt attempt) {
    return Objects.requireNonNullElse(ballots.get(attempt), Collections.emptySortedMap());
  }

  private void survey(
      Member member, Attempt name, Shard.Request request, int slot, Ref<Shard.Reply> client) {
    if (serves(member, IntStream.of(slot), client)) {
      queries.add(name, request, client, new Survey(held, lineage.bygoneSpans()));
    }
  }

  /** Whether a member owns all these slots. If not, it owes the asker a route. */
  private boolean serves(Member member, IntStream slots, Ref<?> asker) {
    hints.meet(asker);
    OptionalInt gone = slots.filter(slot -> !member.owns(slot)).findFirst();
    gone.ifPresent(
        slot -> lineage.routeFrom(member, slot).ifPresent(route -> hints.reroute(asker, route)));
    return gone.isEmpty();
  }

  private boolean isSealed(Attempt attempt, int slot) {
    return attempt.stamp() < watermarks.sealedBelow(slot);
  }

  private long oldestUndecidedStamp(Span span) {
    return held.entrySet().stream()
        .filter(entry -> entry.getValue().touches(span))
        .mapToLong(entry -> entry.getKey().attempt().stamp())
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private List<Ballot> undecided(Attempt attempt) {
    return ballotsOn(attempt).values().stream().filter(it -> held.containsKey(it.name())).toList();
  }
}
