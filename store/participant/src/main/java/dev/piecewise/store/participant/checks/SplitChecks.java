package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.PLAIN;
import static dev.piecewise.store.participant.checks.ParticipantPieces.ROOMY;
import static dev.piecewise.store.participant.checks.ParticipantPieces.TIGHT;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import java.util.List;

/**
 * The first shard splits, and its child too, while transactions, reads and crashes are in flight.
 */
final class SplitChecks {
  private static final Habits ONCE = new Habits(1, false, false, Integer.MAX_VALUE);
  private static final Habits IN_TURN = new Habits(3, false, false, 1);
  private static final Habits STEADY = new Habits(4, true, false, 3);
  private static final Habits ERRATIC = new Habits(3, true, false, Integer.MAX_VALUE);
  private static final Habits THOROUGH = new Habits(2, false, true, Integer.MAX_VALUE);
  private static final Habits MEASURED = new Habits(2, false, true, 2);

  private static final Habits RESENDING = new Habits(4, false, false, Integer.MAX_VALUE);

  private static final AnyDirectory.Habits ORDERS_ONCE = new AnyDirectory.Habits(1, false, false);
  private static final AnyDirectory.Habits INSISTS = new AnyDirectory.Habits(2, true, false);
  private static final AnyDirectory.Habits WAVERS = new AnyDirectory.Habits(2, true, true);

  private static final Bounds CALM = Bounds.standard().mishaps(0).timers(0);
  private static final Bounds STORMY =
      Bounds.standard().crashes(3).damagedDisks(1).duplicates(18).mishaps(8);
  private static final Bounds BREEZY = STORMY.crashes(1).mishaps(2).timers(20);

  private static final String ACROSS = "committed across a split";

  private SplitChecks() {}

  static List<Check> all() {
    return List.of(
        straddling(),
        lastMoment("write", ShardWorkloads.CREATE_AND_READ).reachesMark("turned a request away"),
        lastMoment("survey", ShardWorkloads.SCAN_AND_COUNT),
        heldVote().onRequest(),
        crashing(),
        survivesACrash(),
        bank(),
        longLived(),
        generations(),
        expiry(),
        largeValues(),
        calledOff(),
        busy(),
        resumed(),
        history(),
        refinement("ids", ShardWorkloads.SPLIT_IDS).reachesMark("forgot votes"),
        refinement("surveys", ShardWorkloads.SPLIT_SURVEYS),
        refinement("ranges", ShardWorkloads.RANGES).reachesMark("ended a page within a range"),
        orders(),
        moves(),
        refinement("anything", ShardWorkloads.ANYTHING),
        progress());
  }

  /** Every moment at which the slots can be given up, in the life of an attempt on both sides. */
  private static Check straddling() {
    return ShardScenario.of(PLAIN, 1, 1)
        .splitting(ORDERS_ONCE, 1, ShardWorkloads.CUT)
        .withInstantFetchers()
        .allReal("participant.split.straddling", ShardWorkloads.ONE_STRADDLER, ONCE)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reachesMark(ACROSS, "turned a request away", "finished a split")
        .search(Search.exhaustive(CALM.inFlight(2).queued(3)));
  }

  /** The same for requests within the shard. */
  private static Check lastMoment(String name, List<ShardWorkItem> errands) {
    return ShardScenario.of(PLAIN, 1)
        .splitting(ORDERS_ONCE, 1, ShardWorkloads.CUT)
        .refinement("participant.split.last-" + name, errands, ONCE)
        .reachesMark("finished a split")
        .search(Search.exhaustive(CALM.inFlight(2).queued(2)));
  }

  /** Few random runs keep a read waiting for a whole split, so this one is staged, and slow. */
  private static Check heldVote() {
    Search toWaiting = Search.deep(CALM, 100_000, 60);
    Search toChild =
        Search.deep(CALM, 100_000, 120)
            .from(
                "a read waits behind two attempts", ShardStates::aReadWaitsBehindTwo, toWaiting, 8);
    return ShardScenario.of(PLAIN, 1, 1)
        .splitting(ORDERS_ONCE, 1, ShardWorkloads.CUT)
        .refinementBesideReal(
            "participant.split.held-vote", ShardWorkloads.HELD_STRADDLER, RESENDING)
        .reachesMark("finished a split")
        .search(
            Search.deep(CALM, 2_000, 80)
                .from(
                    "it still waits when the child serves",
                    view -> ShardStates.aReadWaitsBehindTwo(view) && ShardStates.serving(view) == 3,
                    toChild,
                    8));
  }

  private static Check crashing() {
    return ShardScenario.of(PLAIN, 1)
        .splitting(new AnyDirectory.Habits(2, false, false), 1, ShardWorkloads.CUT)
        .withInstantFetchers()
        .refinement("participant.split.crashing", List.of(), ONCE)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reachesMark("recovered a bequest", "dropped an earlier copy", "finished a split")
        .search(Search.exhaustive(CALM.crashes(1).timers(1).duplicates(1).inFlight(2).queued(3)));
  }

  private static Check survivesACrash() {
    return ShardScenario.of(PLAIN, 1)
        .splitting(new AnyDirectory.Habits(1, true, false), 1, ShardWorkloads.CUT)
        .allReal("participant.split.survives-a-crash", List.of(), ONCE)
        .finishes("the split is done", view -> view.only(AnyDirectory.class).splitsDone() == 1)
        .reachesMark("recovered a bequest", "dropped an earlier copy")
        .patience(10_000)
        .search(Search.deep(STORMY, 1_000, 120));
  }

  private static Check bank() {
    return ShardScenario.of(TIGHT, 2, 2, 1)
        .splitting(INSISTS, 2, ShardWorkloads.CUT, ShardWorkloads.SECOND_CUT)
        .moving()
        .allReal("participant.split.bank", ShardWorkloads.SPLIT_BANK, ERRATIC)
        .invariant("nobody is overdrawn", ShardStates::noneOverdrawn)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reaches("two splits", SplitChecks::splitTwice)
        .reaches("three crashes", view -> view.crashes() == 3)
        .reachesMark(ACROSS, "recovered a bequest", "forgot votes", "moved")
        .search(Search.deep(STORMY, 400, 1_500));
  }

  private static Check longLived() {
    return ShardScenario.of(ROOMY, 2, 1)
        .agingUpTo(Integer.MAX_VALUE)
        .splitting(INSISTS, 1, ShardWorkloads.SECOND_CUT)
        .allReal("participant.split.long-lived", ShardWorkloads.LONG_LIVED, ERRATIC)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS - 1, ShardWorkloads.DEADLINE_MILLIS + 1)
        .reachesMark("finished a split", "forgot an id", "forgot a deleted key")
        .drawingSettings()
        .search(Search.deep(STORMY, 500, 800));
  }

  /** A deadline that has expired stays so in the child, which takes the id's slot. */
  private static Check expiry() {
    return ShardScenario.of(PLAIN, 2, 1)
        .splitting(ORDERS_ONCE, 1, ShardWorkloads.SECOND_CUT)
        .refinementBesideReal(
            "participant.split.expiry", ShardWorkloads.EXPIRING_WHILE_HELD, ERRATIC)
        .clockReadings(ShardWorkloads.DEADLINE_MILLIS + 1)
        .reachesMark("finished a split", "expired a deadline")
        .search(Search.deep(CALM.timers(2).mishaps(1), 300, 200));
  }

  /** A version shows its generation, which has to go with the slots. */
  private static Check generations() {
    int timers = 2;
    return ShardScenario.of(PLAIN, 1)
        .agingUpTo(timers)
        .splitting(ORDERS_ONCE, 1, ShardWorkloads.CUT)
        .refinement("participant.split.generations", ShardWorkloads.VERSIONS, IN_TURN)
        .reachesMark("finished a split")
        .search(Search.deep(CALM.timers(timers), 200, 200));
  }

  /**
   * A split takes a hundred steps, so a short workload is over before the slots change hands. This
   * one goes on throughout, a few requests at a time, and few timers get to refuse them.
   */
  private static Check busy() {
    return ShardScenario.of(ROOMY, 2, 1, 1)
        .splitting(INSISTS, 1, ShardWorkloads.CUT, ShardWorkloads.SECOND_CUT)
        .allReal(
            "participant.split.busy", ShardWorkloads.repeated(ShardWorkloads.SPLIT_BANK), STEADY)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reaches("two splits", SplitChecks::splitTwice)
        .reachesMark(ACROSS, "was asked across a split")
        .search(Search.deep(BREEZY, 300, 800));
  }

  /** Leaders fail so often that a third one goes on with a copy, while rows keep changing. */
  private static Check resumed() {
    Bounds bounds = STORMY.crashes(6).mishaps(12);
    Search toMark = Search.deep(bounds, 100_000, 600);
    return ShardScenario.of(ROOMY, 2, 1)
        .splitting(INSISTS, 1, ShardWorkloads.CUT)
        .collectingEarly()
        .allReal(
            "participant.split.resumed", ShardWorkloads.repeated(ShardWorkloads.SPLIT_BANK), STEADY)
        .invariant("money is conserved", ShardStates::moneyIsConserved)
        .reachesMark("kept an earlier copy", "finished a split")
        .drawingSettings()
        .search(
            Search.deep(bounds, 200, 600)
                .from("a row changes behind a bookmark", ShardStates::aRowIsMarked, toMark, 4));
  }

  /** Whichever side goes back later, the other can name the ids that have written on both. */
  private static Check history() {
    ShardScenario scenario =
        ShardScenario.of(ROOMY, 2, 1).splitting(INSISTS, 1, ShardWorkloads.CUT);
    return scenario
        .allReal("participant.split.history", ShardWorkloads.STRADDLING_IDS, ERRATIC)
        .invariant(
            "each side knows the ids that wrote there",
            new OwnershipStates(scenario.map())::everySideKnowsEachId)
        .reachesMark(ACROSS, "finished a split")
        .search(Search.deep(BREEZY, 400, 300));
  }

  private static Check refinement(String name, List<ShardWorkItem> errands) {
    return ShardScenario.of(ROOMY, 2, 1)
        .splitting(INSISTS, 1, ShardWorkloads.CUT, ShardWorkloads.SECOND_CUT)
        .refinementBesideReal("participant.split." + name, errands, MEASURED)
        .reaches("two splits", SplitChecks::splitTwice)
        .search(Search.deep(BREEZY, 100, 500));
  }

  private static Check orders() {
    return ShardScenario.of(PLAIN, 2)
        .splitting(WAVERS, 1, ShardWorkloads.CUT)
        .refinement("participant.split.orders", List.of(), ONCE)
        .reachesMark("called a split off", "finished a split")
        .search(Search.deep(STORMY, 200, 200));
  }

  /** Placement relies on what the model says of moves, also between splits that may be off. */
  private static Check moves() {
    return ShardScenario.of(PLAIN, 2)
        .splitting(WAVERS, 2, ShardWorkloads.SECOND_CUT, ShardWorkloads.CUT)
        .moving()
        .refinement("participant.split.moves", ShardWorkloads.WRITE_AND_READ, THOROUGH)
        .reachesMark("called a split off", "finished a split", "moved")
        .search(Search.deep(STORMY, 60, 400));
  }

  private static Check largeValues() {
    return ShardScenario.of(TIGHT, 2, 1)
        .splitting(INSISTS, 1, ShardWorkloads.CUT)
        .allReal("participant.split.large-values", ShardWorkloads.LARGE_VALUES, THOROUGH)
        .invariant("bodies match outlines", ShardStates::bodiesMatchOutlines)
        .reachesMark("finished a split", "fetched a large value")
        .drawingSettings()
        .search(Search.deep(STORMY, 300, 800));
  }

  private static Check calledOff() {
    return ShardScenario.of(PLAIN, 2)
        .splitting(WAVERS, 2, ShardWorkloads.SECOND_CUT, ShardWorkloads.CUT)
        .moving()
        .allReal("participant.split.called-off", ShardWorkloads.WRITE_AND_READ, THOROUGH)
        .reachesMark("called a split off", "finished a split", "moved")
        .drawingSettings()
        .search(Search.deep(STORMY, 1_000, 400));
  }

  private static Check progress() {
    return ShardScenario.of(TIGHT, 2, 1)
        .splitting(INSISTS, 2, ShardWorkloads.CUT, ShardWorkloads.SECOND_CUT)
        .allReal("participant.split.progress", ShardWorkloads.SPLIT_IDS, THOROUGH)
        .patience(30_000)
        .finishes("every order is answered", view -> view.only(AnyDirectory.class).isAnswered())
        .finishes("no key stays locked", ShardStates::noKeyIsLocked)
        .finishes("every vote is forgotten", ShardStates::everyVoteIsForgotten)
        .finishes("the leaders come to rest", ShardStates::leadersAreAtRest)
        .reaches("two splits", SplitChecks::splitTwice)
        .search(Search.deep(STORMY, 200, 400));
  }

  private static boolean splitTwice(View view) {
    return view.only(AnyDirectory.class).splitsDone() == 2;
  }
}
