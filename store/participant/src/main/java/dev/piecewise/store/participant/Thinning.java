package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes votes one by one while {@link Forgetting} stalls, which it does for as long as any shard
 * is out. A vote can go once all the parts of its own attempt are known to be decided.
 *
 * <p>Each period the shard asks all the others itself. It logs a {@link Stored.Stretch} with the
 * slots that are not {@linkplain Fellow.Clear clear}, and then deletes the votes in that stretch
 * which name none of them. So a vote that is missing there is still a refusal if its attempt names
 * one of those slots, and is forgotten otherwise.
 */
final class Thinning {
  /** Beyond so many, a stretch keeps all that the last one did, until that one has grown long. */
  private static final int MANY_STRETCHES = 64;

  /** Long is this share of all that is thinned, so their number grows as a logarithm. */
  private static final int LONG_STRETCHES_IN_ALL = 4;

  private static final int PAGES_AT_ONCE = 16;

  private final Desk desk;
  private final Decisions decisions;
  private final Settings settings;

  /** See {@link Stored.Thinned}. */
  private final List<Stored.Stretch> stretches = new ArrayList<>();

  private long sweptBelow;
  private long sharedBelow;

  /** What the fellows have been asked about in this period, or 0. */
  private long askedBelow;

  /** The slots that have answered since, and those that are clear of all that is yet to thin. */
  private SlotMarks answered = new SlotMarks();

  private SlotMarks clear = new SlotMarks();

  /** Null unless the table has been asked for the votes below this stamp. */
  private Long sweepingBelow;

  Thinning(Desk desk, Decisions decisions, Settings settings) {
    this.desk = desk;
    this.decisions = decisions;
    this.settings = settings;
  }

  void recover(Stored.Thinned stored) {
    stretches.clear();
    stretches.addAll(stored.stretches());
    sweptBelow = stored.sweptBelow();
    sharedBelow = stored.sharedBelow();
  }

  /** Above every vote that it may have deleted. */
  long thinnedBelow() {
    return stretches.isEmpty() ? 0 : stretches.getLast().below();
  }

  /** Whether the vote on an attempt may be gone. With no slots, it answers for any attempt. */
  boolean mayHaveDeleted(Attempt attempt, List<Integer> slots) {
    return stretches.stream().anyMatch(stretch -> stretch.drops(attempt, slots));
  }

  /** The shard is about to be split. Both sides will hold its attempts, whatever their slots. */
  void share() {
    long below = decisions.decidedFrom(Long.MAX_VALUE);
    if (settings.upkeep().isPresent() && below > sharedBelow) {
      sharedBelow = below;
      log();
    }
  }

  /** The stamps below the question's must have been sealed. */
  void answer(Fellow.Canvass canvass) {
    long from = Math.max(sharedBelow, decisions.decidedFrom(canvass.below()));
    desk.outbox.sendOnceDurable(
        canvass.asker(), new Fellow.Clear(desk.estate.slots(), from, canvass.below()));
    desk.estate.reroute(canvass.slot(), canvass.asker());
  }

  void heard(Fellow.Clear news, long forgottenBelow) {
    if (askedBelow != 0 && news.below() == askedBelow) {
      answered.raise(news.slots(), 1);
      if (news.from() <= Math.max(forgottenBelow, thinnedBelow())) {
        clear.raise(news.slots(), 1);
      }
    }
  }

  /** Thins the stamps that were asked about a period ago. */
  void thin(long forgottenBelow, Context context) {
    long from = Math.max(forgottenBelow, thinnedBelow());
    if (askedBelow > from) {
      clear.raise(desk.estate.slots(), 1);
      extend(new Stored.Stretch(from, askedBelow, clear.below(1)));
      log();
    }
    sweep(forgottenBelow, context);
  }

  /**
   * Asks all the other shards about the stamps that are sealed here. One that was silent last time
   * may be behind a cut link.
   */
  void canvass(long below, Context context) {
    boolean askedBefore = askedBelow != 0;
    SlotMarks answeredBefore = answered;
    stopAsking();
    if (below <= thinnedBelow()) {
      return;
    }
    askedBelow = below;
    for (ShardMap.Range range : desk.estate.map().ranges()) {
      for (Span slots : range.slots().without(desk.estate.slots())) {
        ShardMap.Owner fellow = range.owner();
        var canvass = new Fellow.Canvass(below, slots.last(), context.self(Fellow.SHARD));
        for (int node : fellow.nodes()) {
          desk.outbox.sendOnceDurable(Fellow.at(node, fellow.shard()), canvass);
        }
        if (askedBefore && answeredBefore.leastIn(slots) == 0) {
          Relay.ask(desk, fellow, it -> new Fellow.Canvass(below, slots.last(), it), context);
        }
      }
    }
  }

  /** Forgetting has gone on, and leaves nothing to tell apart below this stamp. */
  void forgot(long below) {
    stopAsking();
    boolean changed = stretches.removeIf(stretch -> stretch.below() <= below);
    if (sharedBelow != 0 && sharedBelow <= below) {
      sharedBelow = 0;
      changed = true;
    }
    if (changed) {
      log();
    }
  }

  /** Goes on with the sweep, unless it is under way or has come to the end. */
  void sweep(long forgottenBelow, Context context) {
    long from = Math.max(forgottenBelow, sweptBelow);
    if (sweepingBelow == null && from < thinnedBelow()) {
      sweepingBelow = thinnedBelow();
      askForPage(RowKeys.votesFrom(from), context);
    }
  }

  /** Ends with an empty page, since a short one may have been cut off by its weight. */
  void scanned(List<Disk.Row> page, long forgottenBelow, Context context) {
    for (Disk.Row row : page) {
      Attempt attempt = RowKeys.attemptIn(row.key());
      if (isNeedless(attempt, row.value()) && !decisions.undecided().contains(attempt)) {
        context.mark("thinned a vote");
        desk.outbox.delete(row.key());
      }
    }
    sweptBelow = page.isEmpty() ? sweepingBelow : RowKeys.attemptIn(page.getLast().key()).stamp();
    log();
    if (page.isEmpty()) {
      sweepingBelow = null;
      sweep(forgottenBelow, context);
    } else {
      askForPage(RowKeys.after(page.getLast().key()), context);
    }
  }

  /** A vote without slots is needed by no other shard, or is a no, for which the seal stands. */
  private boolean isNeedless(Attempt attempt, Object vote) {
    return switch (vote) {
      case Stored.Cast(_, var slots) -> mayHaveDeleted(attempt, slots);
      case Stored.Abridged(var slots) -> mayHaveDeleted(attempt, slots);
      default -> false;
    };
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void askForPage(Bytes from, Context context) {
    Settings.Limits limits = settings.limits();
    desk.outbox.sendOnceDurable(
        context.self(Table.REPLICA),
        new Table.Scan(
            desk.reign,
            Question.VOTES.id(),
            from,
            RowKeys.votesFrom(sweepingBelow),
            PAGES_AT_ONCE * limits.pageRows(),
            PAGES_AT_ONCE * limits.batchBytes()));
  }

  private void extend(Stored.Stretch next) {
    if (stretches.size() >= MANY_STRETCHES && !isLong(stretches.getLast())) {
      next = next.alsoKeeping(stretches.getLast().kept());
    }
    if (!stretches.isEmpty() && stretches.getLast().kept().equals(next.kept())) {
      next = new Stored.Stretch(stretches.removeLast().from(), next.below(), next.kept());
    }
    stretches.add(next);
  }

  /** The first stretch may reach back to stamp 0, and is not counted. */
  private boolean isLong(Stored.Stretch stretch) {
    long all = thinnedBelow() - stretches.getFirst().below();
    return stretch.below() - stretch.from() >= all / LONG_STRETCHES_IN_ALL;
  }

  private void stopAsking() {
    askedBelow = 0;
    answered = new SlotMarks();
    clear = new SlotMarks();
  }

  private void log() {
    if (stretches.isEmpty() && sharedBelow == 0) {
      desk.outbox.delete(RowKeys.THINNED);
    } else {
      desk.outbox.put(RowKeys.THINNED, new Stored.Thinned(stretches, sweptBelow, sharedBelow));
    }
  }
}
