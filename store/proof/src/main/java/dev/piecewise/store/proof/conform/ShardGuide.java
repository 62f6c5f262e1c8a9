package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Boundary;
import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Guide;
import dev.piecewise.checker.conform.Move;
import dev.piecewise.checker.conform.Steering;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.PartName;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.Stored;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Steers a {@link ShardModel}. The model's hidden steps are votes, hand-overs and aging, and it
 * takes each when the real shard's log first commits it, unless {@link LogAhead} says that reads
 * could see it earlier. A refusal waits until it is told.
 *
 * <p>The log says only <em>when</em>. What a vote is, the model works out from its own keys.
 */
final class ShardGuide implements Guide<ShardModel> {
  static final Boundary BOUNDARY =
      new Boundary(
          Shard.REPLICA,
          List.of(
              Shard.REPLICA, Shard.CLIENT, Fellow.SHARD, Resharding.SHARD, Resharding.DIRECTOR));

  /**
   * An abort may overtake a vote that is cast but not yet committed. Then it is delivered again.
   */
  private final Shelf<Attempt, Entry> earlyAborts;

  private final OpenQueries queries;
  private final LogAhead log = new LogAhead();

  /** From this stamp up the log has shown no thinning, so the model's leave to thin is not used. */
  private long thinnedBelow;

  ShardGuide(Shelves shelves) {
    earlyAborts = shelves.create();
    queries = new OpenQueries(shelves);
  }

  void thinned(List<Stored.Stretch> stretches) {
    stretches.forEach(it -> thinnedBelow = Math.max(thinnedBelow, it.below()));
  }

  @Override
  public void foresee(Entry entry) {
    log.foresee(entry);
  }

  @Override
  public void foreseeEnd() {
    log.foreseeEnd();
  }

  @Override
  public boolean isReadyFor(Entry entry) {
    return log.isReadyFor(entry);
  }

  @Override
  public void notice(Entry entry, Steering<ShardModel> lineage) {
    int shard = shardOf(entry.machine());
    log.follow(entry, shard).forEach(stretch -> catchUp(shard, stretch, lineage));
    if (entry.message() instanceof Shard.Decide(Attempt attempt, boolean commit) && !commit) {
      ShardModel model = lineage.model();
      if (model.preparesOf(attempt).stream().anyMatch(it -> model.voteOn(nameOf(it)).isEmpty())) {
        earlyAborts.put(attempt, entry);
      }
    }
    queries.notice(entry, lineage.model()::giveUpOn);
  }

  private void catchUp(int shard, LogAhead.Stretch stretch, Steering<ShardModel> lineage) {
    stretch.changes().forEach(change -> logged(shard, change, lineage));
    // A batch shows only its last bound, and votes in it may have been cast under an earlier one.
    for (Disk.Change change : stretch.whole()) {
      if (change instanceof Disk.Put(_, Stored.Generation(_, long expiredBelow))
          && expiredBelow > Long.MIN_VALUE) {
        expire(shard, expiredBelow - 1, lineage);
      }
    }
    for (Disk.Change change : stretch.whole()) {
      if (change instanceof Disk.Put(_, Stored.Deed deed) && !deed.gifts().isEmpty()) {
        lineage.tryTo(Move.of("hand over in split " + deed.gifts().getLast().epoch(), shard));
      }
    }
  }

  private void logged(int shard, Disk.Change change, Steering<ShardModel> lineage) {
    switch (change) {
      case Disk.Put(Bytes row, Stored.Cast(Vote vote, _)) when !(vote instanceof Vote.Refused) ->
          voted(shard, RowKeys.attemptIn(row), vote, lineage);
      case Disk.Put(Bytes row, Stored.Abridged _) ->
          voted(shard, RowKeys.attemptIn(row), Stored.Abridged.VOTE, lineage);
      case Disk.Put(_, Stored.Generation generation) -> {
        while (lineage.model().isYoungerThan(shard, generation.number())) {
          lineage.take(Move.of("age shard " + shard, shard));
        }
      }
      case Disk.Put(_, Stored.Thinned thinned) -> thinned(thinned.stretches());
      case Disk.Delete(Bytes row) when RowKeys.isId(row) ->
          forget(shard, RowKeys.keyIn(row), lineage);
      default -> {}
    }
  }

  private void voted(int shard, Attempt attempt, Vote vote, Steering<ShardModel> lineage) {
    for (Shard.Prepare prepare : lineage.model().preparesOf(attempt)) {
      PartName part = nameOf(prepare);
      if (lineage.model().ownerOf(part.slot()) == shard && lineage.model().voteOn(part).isEmpty()) {
        if (!(vote instanceof Vote.Known)) {
          // An id's deletion does not show in a batch that writes the id again. A renewal that
          // is accepted needs none.
          prepare
              .part()
              .claim()
              .filter(claim -> !claim.renews() || vote instanceof Vote.Expired)
              .ifPresent(claim -> forget(shard, claim.id(), lineage));
        }
        if (vote instanceof Vote.Expired) {
          prepare
              .part()
              .claim()
              .ifPresent(it -> expire(shard, it.outcome().untilMillis(), lineage));
        }
        cast(part, lineage);
      }
    }
  }

  private static void expire(int shard, long untilMillis, Steering<ShardModel> lineage) {
    lineage
        .model()
        .deadlineCovering(shard, untilMillis)
        .ifPresent(
            it -> lineage.take(Move.of("expire deadline " + it + " on shard " + shard, shard)));
  }

  private static void forget(int shard, Bytes id, Steering<ShardModel> lineage) {
    if (lineage.model().contents().knows(id) && lineage.model().ownerOf(Slots.of(id)) == shard) {
      lineage.tryTo(Move.of("forget id " + id, id));
    }
  }

  /** If it cannot be cast, that is a violation only once the vote is told. */
  private void cast(PartName part, Steering<ShardModel> lineage) {
    if (lineage.tryTo(Move.of("vote on " + part, part.attempt()))) {
      Optional.ofNullable(earlyAborts.get(part.attempt())).ifPresent(lineage::redeliver);
    }
  }

  @Override
  public void explain(Entry sent, Steering<ShardModel> lineage) {
    Ref<?> to = sent.to();
    switch (sent.message()) {
      case Shard.Voted(Attempt read, _, Vote vote) when queries.has(read) ->
          lineage.take(
              vote == Vote.Refused.BUSY
                  ? Move.of("be too busy for " + read, read)
                  : Move.of("answer " + read, read).choosing(vote));
      case Shard.Voted(Attempt attempt, int slot, Vote vote) ->
          tell(to, new PartName(attempt, slot), vote instanceof Vote.Refused, vote, lineage);
      case Fellow.Resolved(Attempt attempt, int slot, Fellow.Stance stance) ->
          tell(to, new PartName(attempt, slot), stance == Fellow.Stance.NO, null, lineage);
      case Shard.Forgotten(Attempt attempt, int slot) -> {
        var part = new PartName(attempt, slot);
        if (!lineage.tryTo(
            Move.of("lose the results, and tell " + to + " about " + part, attempt))) {
          explainForgotten(to, part, lineage);
        }
      }
      case Fellow.Forgotten(Attempt attempt, int slot) ->
          explainForgotten(to, new PartName(attempt, slot), lineage);
      case Shard.Keys page when !queries.has(page.attempt()) ->
          queries.requireNotGivenUp(page.attempt());
      case Shard.Counted count when !queries.has(count.attempt()) ->
          queries.requireNotGivenUp(count.attempt());
      case Shard.Keys page -> explainPage(page, shardOf(sent.machine()), lineage);
      case Shard.Counted(Attempt count, var slots, long keys) ->
          lineage.take(Move.of("answer " + count + " for " + slots, count).choosing(keys));
      case Shard.LatestBirth(long millis) ->
          lineage.take(Move.of("tell " + to + " of a birth", to).choosing(millis));
      case Shard.Hint hint -> lineage.take(Move.of("mislead " + to, to).choosing(hint));
      case Fellow.Resolve resolve -> explainResolve(sent, resolve, " anyhow", lineage);
      case Fellow.Appeal appeal -> explainResolve(sent, appeal.resolve(), " on appeal", lineage);
      case Fellow.Canvass(long below, int slot, var asker) ->
          lineage.take(
              Move.of("canvass")
                  .choosing(shardOf(asker), slot, below, asker.node(), shardOf(to), to.node()));
      case Fellow.Clear(Span slots, long from, long below) ->
          lineage.take(
              Move.of("tell " + to + " that " + slots + " is clear below " + below, below)
                  .choosing(from));
      case Fellow.Seal(long below, int slot, var asker) ->
          lineage.take(
              Move.of("ask for a seal")
                  .choosing(shardOf(asker), slot, below, asker.node(), shardOf(to), to.node()));
      case Fellow.Settled advice when advice.slots().equals(Span.ALL) ->
          lineage.take(Move.of("advise " + to + " " + advice, advice.below()));
      case Fellow.Settled settled ->
          lineage.take(Move.of("tell " + to + " " + settled, settled.below()));
      case Fellow.Message news -> lineage.take(Move.of("send news to " + to, to).choosing(news));
      case Resharding.Report report -> lineage.take(report(to, report, shardOf(sent.machine())));
      default -> {}
    }
  }

  private void tell(
      Ref<?> asker, PartName part, boolean refused, Vote vote, Steering<ShardModel> lineage) {
    if (lineage.model().voteOn(part).isEmpty()) {
      queries.requireNotGivenUp(part.attempt());
      if (!refused) {
        cast(part, lineage);
      }
    }
    String verb = refused && lineage.model().voteOn(part).isEmpty() ? "refuse " : "tell ";
    lineage.take(
        Move.of(verb + asker + " about " + part, part.attempt())
            .choosing(vote == Vote.Refused.BUSY));
  }

  private void explainForgotten(Ref<?> asker, PartName part, Steering<ShardModel> lineage) {
    String tell = ", and tell " + asker + " about " + part;
    if (part.attempt().stamp() >= thinnedBelow
        || !lineage.tryTo(Move.of("thin" + tell, part.attempt()))) {
      lineage.take(Move.of("forget" + tell, part.attempt()));
    }
  }

  private static void explainResolve(
      Entry sent, Fellow.Resolve resolve, String manner, Steering<ShardModel> lineage) {
    Ref<?> asker = resolve.asker();
    Object[] choices = {
      shardOf(asker), asker.node(), resolve.insists(), shardOf(sent.to()), sent.to().node()
    };
    for (Shard.Prepare own : lineage.model().preparesOf(resolve.attempt())) {
      String name = "resolve " + nameOf(own) + " by slot " + resolve.slot() + manner;
      if (lineage.tryTo(Move.of(name, resolve.attempt(), resolve.slot()).choosing(choices))) {
        return;
      }
    }
  }

  /** The page names no span, and a deposed leader may go by an old one. */
  private static void explainPage(Shard.Keys page, int shard, Steering<ShardModel> lineage) {
    Set<Object> wanted = new HashSet<>(Set.of(page.next()));
    page.keys().forEach(key -> wanted.add(Optional.of(key)));
    int reached = Cursors.slotOf(page.next() - 1);
    lineage.model().spansOf(shard).reversed().stream()
        .filter(span -> span.contains(reached))
        .findFirst()
        .map(span -> Move.of("answer " + page.attempt() + " for " + span, page.attempt()))
        .ifPresent(move -> lineage.take(move.preferring(wanted)));
  }

  private static Move report(Ref<?> director, Resharding.Report report, int shard) {
    String tell = "tell " + director + " ";
    return switch (report) {
      case Resharding.Moved moved -> Move.of(tell + "of move " + moved.epoch(), shard);
      case Resharding.SplitDone done -> Move.of(tell + "of split " + done.epoch(), shard);
      case Resharding.SplitOff off ->
          Move.of(tell + "that split " + off.epoch() + " is off", shard);
      case Resharding.Weight it ->
          Move.of(tell + "the weight of shard " + shard, shard)
              .choosing(it.leader(), it.slots(), it.keys(), it.keysCopied());
    };
  }

  private static PartName nameOf(Shard.Prepare prepare) {
    return new PartName(prepare.attempt(), prepare.part().slot());
  }

  private static int shardOf(Ref<?> replica) {
    return Integer.parseInt(replica.name());
  }
}
