package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.Participants.FRUGAL;
import static dev.piecewise.store.participant.checks.Participants.PLAIN;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.AnyDirector;
import dev.piecewise.store.participant.Participant;
import java.util.List;

/**
 * What a shard could neglect without one wrong answer: to give back its memory and its rows, to end
 * every order, and to let adds share a key.
 */
final class UpkeepChecks {
  private static final Habits THOROUGH = new Habits(2, true, true, Integer.MAX_VALUE);
  private static final Habits ERRATIC = new Habits(3, true, false, Integer.MAX_VALUE);
  private static final Bounds STORMY =
      Bounds.standard().crashes(2).damagedDisks(1).duplicates(6).mishaps(6);

  private UpkeepChecks() {}

  static List<Check> all() {
    return List.of(
        frugal(),
        orders(),
        forgetful(),
        oneFastClock(),
        escrow(),
        thinned(),
        thinnedWhileSplitting(),
        thinningRefines(),
        steps());
  }

  private static Check frugal() {
    return Cluster.of(FRUGAL, 2, 1)
        .allReal("participant.progress.frugal", Workloads.ANYTHING_LARGE, THOROUGH)
        .invariant("bodies match outlines", Books::bodiesMatchOutlines)
        .patience(30_000)
        .finishes("every request is answered, and the leaders come to rest", UpkeepChecks::isDone)
        .reachesMark("overloaded")
        .search(Search.deep(STORMY, 100, 400));
  }

  /** No read here has keys on both sides of a cut: only a real coordinator would cut it anew. */
  private static Check orders() {
    return Cluster.of(FRUGAL, 2)
        .splitting(new AnyDirector.Habits(2, true, true), 1, Workloads.SECOND_CUT, Workloads.CUT)
        .moving()
        .allReal("participant.progress.orders", Workloads.CREATE_AND_READ, THOROUGH)
        .patience(30_000)
        .finishes(
            "every order is answered, and the leaders come to rest",
            view -> view.only(AnyDirector.class).isAnswered() && isDone(view))
        .reachesMark("called a split off", "finished a split", "moved")
        .search(Search.deep(STORMY, 60, 600));
  }

  private static Check forgetful() {
    return Cluster.of(Participants.TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.progress.long-lived", Workloads.LONG_LIVED, THOROUGH)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1, Workloads.DEADLINE_MILLIS + 1)
        .invariant("an id is kept for its time", Books::idsAreKeptLongEnough)
        .patience(10_000)
        .finishes(
            "ids and deleted keys are forgotten, and the leaders come to rest",
            view -> isDone(view) && Books.everyIdAndDeletionIsForgotten(view))
        .reachesMark("forgot an id", "forgot a deleted key")
        .search(Search.deep(STORMY, 100, 400));
  }

  /** The clock of the first replica, which may lead, is past the deadline. No other is. */
  private static Check oneFastClock() {
    return Cluster.of(PLAIN, 3)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.safety.one-fast-clock", Workloads.EXPIRING, THOROUGH)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1)
        .clockReadingsOn(0, Workloads.DEADLINE_MILLIS + 1)
        .invariant("one clock cannot make a deadline expire", Books::deadlineIsOpen)
        .reachesMark("kept a deadline open", "kept an id until its deadline")
        .search(Search.deep(STORMY, 300, 200));
  }

  /** A vote that went too soon would leave an attempt in doubt for good. */
  private static Check thinned() {
    return recoversFromThinning(
        Cluster.of(Participants.TIGHT, 2, 1, 2)
            .withUpkeep()
            .allReal("participant.progress.thinned", Workloads.BANK, ERRATIC));
  }

  private static Check thinnedWhileSplitting() {
    return recoversFromThinning(
            Cluster.of(Participants.ROOMY, 2, 1)
                .splitting(new AnyDirector.Habits(2, false, true), 1, Workloads.CUT)
                .withUpkeep()
                .allReal("participant.progress.thinned-split", Workloads.SPLIT_BANK, ERRATIC))
        .reachesMark("finished a split");
  }

  private static Check recoversFromThinning(Check check) {
    return check
        .invariant("money is conserved", Books::moneyIsConserved)
        .patience(30_000)
        .finishes("no key stays locked", Books::noKeyIsLocked)
        .finishes("every vote is forgotten", Books::everyVoteIsForgotten)
        .reachesMark("thinned a vote")
        .search(Search.deep(STORMY, 150, 800));
  }

  private static Check thinningRefines() {
    return Cluster.of(Participants.TIGHT, 2, 1, 2)
        .withUpkeep()
        .refinementBesideReal(
            "participant.refines-shard.thinned", Workloads.BANK, new Habits(2, false, true, 2))
        .reachesMark("thinned a vote", "asked in a leader's place")
        .search(Search.deep(STORMY, 40, 800));
  }

  private static Check steps() {
    return Cluster.of(Participants.TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .withUpkeep()
        .allReal("participant.progress.stepped", Workloads.LONG_LIVED, THOROUGH)
        .clockReadings(Workloads.DEADLINE_MILLIS - 1, Workloads.DEADLINE_MILLIS + 1)
        .invariant("an id is kept for its time", Books::idsAreKeptLongEnough)
        .patience(10_000)
        .finishes("ids and deleted keys are forgotten", Books::everyIdAndDeletionIsForgotten)
        .reachesMark("forgot an id")
        .search(Search.deep(STORMY, 50, 400));
  }

  private static Check escrow() {
    return Cluster.of(PLAIN, 1, 1)
        .allReal("participant.safety.escrow", Workloads.AFFORDABLE, THOROUGH)
        .invariant(
            "adds that can all be paid never wait",
            view -> view.all(Participant.class).stream().allMatch(it -> it.status().waiting() == 0))
        .reaches("three attempts hold keys", view -> Books.mostUndecided(view) >= 3)
        .search(Search.deep(STORMY, 100, 200));
  }

  private static boolean isDone(View view) {
    return view.only(AnyCoordinator.class).isAnswered() && Books.leadersAreAtRest(view);
  }
}
