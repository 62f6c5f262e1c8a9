package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.FRUGAL;
import static dev.piecewise.store.participant.checks.ParticipantPieces.PLAIN;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.participant.Participant;
import java.util.List;

/**
 * What a shard could neglect without one wrong answer: to give back its memory and its rows, to end
 * every order, and to let adds share a key.
 */
final class HousekeepingChecks {
  private static final Habits THOROUGH = new Habits(2, true, true, Integer.MAX_VALUE);
  private static final Habits ERRATIC = new Habits(3, true, false, Integer.MAX_VALUE);
  private static final Bounds STORMY =
      Bounds.standard().crashes(2).damagedDisks(1).duplicates(6).mishaps(6);

  private HousekeepingChecks() {}

  static List<Check> all() {
    return List.of(
        frugal(),
        orders(),
        forgetful(),
        oneFastClock(),
        escrow(),
        collected(),
        collectedWhileSplitting(),
        partialGcRefines(),
        steps());
  }

  private static Check frugal() {
    return ShardScenario.of(FRUGAL, 2, 1)
        .allReal("participant.progress.frugal", ShardWorkloads.ANYTHING_LARGE, THOROUGH)
        .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
        .patience(30_000)
        .finishes(
            "every request is answered, and the leaders come to rest", HousekeepingChecks::isDone)
        .reachesMark("overloaded")
        .search(Search.deep(STORMY, 100, 400));
  }

  /** No read here has keys on both sides of a cut: only a real coordinator would cut it anew. */
  private static Check orders() {
    return ShardScenario.of(FRUGAL, 2)
        .splitting(
            new AnyDirectory.Habits(2, true, true),
            1,
            ShardWorkloads.SECOND_CUT,
            ShardWorkloads.CUT)
        .moving()
        .allReal("participant.progress.orders", ShardWorkloads.CREATE_AND_READ, THOROUGH)
        .patience(30_000)
        .finishes(
            "every order is answered, and the leaders come to rest",
            view -> view.only(AnyDirectory.class).isAnswered() && isDone(view))
        .reachesMark("called a split off", "finished a split", "moved")
        .search(Search.deep(STORMY, 60, 600));
  }

  private static Check forgetful() {
    return ShardScenario.of(ParticipantPieces.TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.progress.long-lived", ShardWorkloads.LONG_LIVED, THOROUGH)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1)
        .invariant("an id is kept for its time", ShardStates::idsAreKeptLongEnough)
        .patience(10_000)
        .finishes(
            "ids and deleted keys are forgotten, and the leaders come to rest",
            view -> isDone(view) && ShardStates.everyIdAndDeletionIsForgotten(view))
        .reachesMark("forgot an id", "forgot a deleted key")
        .search(Search.deep(STORMY, 100, 400));
  }

  /** The clock of the first replica, which may lead, is past the deadline. No other is. */
  private static Check oneFastClock() {
    return ShardScenario.of(PLAIN, 3)
        .agingUpTo(Integer.MAX_VALUE)
        .allReal("participant.safety.one-fast-clock", ShardWorkloads.EXPIRING, THOROUGH)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1)
        .clockReadingsOn(0, ShardWorkloads.DEADLINE_MILLIS + 1)
        .invariant("one clock cannot make a deadline expire", ShardStates::deadlineIsOpen)
        .reachesMark("kept a deadline open", "kept an id until its deadline")
        .search(Search.deep(STORMY, 300, 200));
  }

  /** A vote that went too soon would leave an attempt in doubt for good. */
  private static Check collected() {
    return recoversFromPartialGc(
        ShardScenario.of(ParticipantPieces.TIGHT, 2, 1, 2)
            .collectingEarly()
            .allReal("participant.progress.partial-gc", ShardWorkloads.BANK, ERRATIC));
  }

  private static Check collectedWhileSplitting() {
    return recoversFromPartialGc(
            ShardScenario.of(ParticipantPieces.ROOMY, 2, 1)
                .splitting(new AnyDirectory.Habits(2, false, true), 1, ShardWorkloads.CUT)
                .collectingEarly()
                .allReal(
                    "participant.progress.partial-gc-split", ShardWorkloads.SPLIT_BANK, ERRATIC))
        .reachesMark("finished a split");
  }

  private static Check recoversFromPartialGc(Check check) {
    return check
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .patience(30_000)
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .finishes("every vote is forgotten", ShardStates::everyVoteIsForgotten)
        .reachesMark("thinned a vote")
        .search(Search.deep(STORMY, 150, 800));
  }

  private static Check partialGcRefines() {
    return ShardScenario.of(ParticipantPieces.TIGHT, 2, 1, 2)
        .collectingEarly()
        .refinementBesideReal(
            "participant.refines-shard.partial-gc",
            ShardWorkloads.BANK,
            new Habits(2, false, true, 2))
        .reachesMark("thinned a vote")
        .search(Search.deep(STORMY, 40, 800));
  }

  private static Check steps() {
    return ShardScenario.of(ParticipantPieces.TIGHT, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .collectingEarly()
        .allReal("participant.progress.stepped", ShardWorkloads.LONG_LIVED, THOROUGH)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1)
        .invariant("an id is kept for its time", ShardStates::idsAreKeptLongEnough)
        .patience(10_000)
        .finishes("ids and deleted keys are forgotten", ShardStates::everyIdAndDeletionIsForgotten)
        .reachesMark("forgot an id")
        .search(Search.deep(STORMY, 50, 400));
  }

  private static Check escrow() {
    return ShardScenario.of(PLAIN, 1, 1)
        .allReal("participant.safety.escrow", ShardWorkloads.AFFORDABLE, THOROUGH)
        .invariant(
            "adds that can all be paid never wait",
            view -> view.all(Participant.class).stream().allMatch(it -> it.status().waiting() == 0))
        .reaches("three attempts hold keys", view -> ShardStates.mostUndecided(view) >= 3)
        .search(Search.deep(STORMY, 100, 200));
  }

  private static boolean isDone(View view) {
    return view.only(AnyCoordinator.class).isAnswered() && ShardStates.leadersAreAtRest(view);
  }
}
