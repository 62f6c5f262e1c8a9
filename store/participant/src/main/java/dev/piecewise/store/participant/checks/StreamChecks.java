package dev.piecewise.store.participant.checks;

import static dev.piecewise.store.participant.checks.ParticipantPieces.PLAIN;
import static dev.piecewise.store.participant.checks.ParticipantPieces.ROOMY;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator.Habits;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardWorkItem;
import dev.piecewise.store.contracts.shard.model.StreamMonitor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An account's history, through changes of leader and splits, under clocks that jump. The shard's
 * model judges the votes and the counts, and the {@link StreamMonitor} the entries.
 */
final class StreamChecks {
  // These are in one slot of the first shard, which a split gives away. THERE is on the second.
  private static final Bytes BALANCE = Bytes.of("b");
  private static final Bytes LINES = Bytes.of("{b}lines");
  private static final Bytes THERE = Bytes.of("a");

  private static final long EARLY = 10;
  private static final long LATE = 20;

  private static final Habits PATIENT = new Habits(2, false, false, Integer.MAX_VALUE);
  private static final Habits STEADY = new Habits(3, false, true, 3);
  private static final Habits MEASURED = new Habits(2, false, true, 2);
  private static final AnyDirectory.Habits INSISTS = new AnyDirectory.Habits(2, true, false);

  private static final Bounds STORMY =
      Bounds.standard().crashes(2).damagedDisks(1).duplicates(8).mishaps(3).timers(12);

  private static final ShardWorkItem OLDEST = read(EntryId.LEAST, EntryId.GREATEST, 9, false);
  private static final ShardWorkItem NEWEST = read(EntryId.LEAST, EntryId.GREATEST, 1, true);

  /** Payments in and out share the account, while it is read from both ends, and trimmed. */
  private static final List<ShardWorkItem> PAYMENTS =
      List.of(
          across(0, line("p", 1)),
          across(1, line("q", -2)),
          OLDEST,
          across(2, List.of(new Op.IfNumber(BALANCE), entry("r"))),
          NEWEST,
          alone(line("s", 3)),
          read(new EntryId(LATE, 0), EntryId.GREATEST, 2, false),
          across(3, Stream.concat(line("t", -1).stream(), line("u", -1).stream()).toList()),
          OLDEST,
          alone(List.of(new Op.TrimEntries(LINES, new EntryId(0, 1)))),
          read(EntryId.LEAST, new EntryId(LATE, 2), 2, true),
          alone(List.of(new Op.TrimEntries(LINES, new EntryId(0, 3)))),
          across(4, line("v", -9)),
          OLDEST,
          NEWEST);

  private static final ShardWorkItem COUNT =
      new ShardWorkItem.Read(Subtransaction.of(new Op.Get(BALANCE), new Op.CountEntries(LINES)));

  /** What a MULTI asks first, while payments that commute are being decided. */
  private static final List<ShardWorkItem> COUNTS =
      List.of(
          across(0, line("p", 1)),
          across(1, line("q", 2)),
          COUNT,
          COUNT,
          across(2, line("r", 4)),
          COUNT,
          across(3, line("s", 8)),
          COUNT,
          COUNT,
          OLDEST);

  /** Each key is wanted as a stream, as a number and as a text. */
  private static final List<ShardWorkItem> TYPES =
      List.of(
          across(0, List.of(new Op.IfNumber(BALANCE), entry("p"))),
          across(1, List.of(new Op.Add(LINES, 1))),
          across(2, line("q", 1)),
          across(3, List.of(new Op.Set(BALANCE, Bytes.of("x")))),
          OLDEST,
          across(4, List.of(new Op.Erase(LINES))),
          across(5, List.of(new Op.CountEntries(LINES), new Op.Delete(BALANCE))),
          alone(line("r", 1)),
          alone(List.of(new Op.Delete(LINES), new Op.IfNumber(BALANCE), entry("s"))),
          new ShardWorkItem.Read(Subtransaction.of(new Op.Version(LINES), new Op.TypeOf(LINES))));

  private StreamChecks() {}

  static List<Check> all() {
    return List.of(
        monitored("participant.streams.shared", ShardScenario.of(PLAIN, 1, 1), PATIENT)
            .reaches("three attempts hold the stream", it -> ShardStates.mostUndecided(it) >= 3)
            .reachesMark("read entries again")
            .search(Search.deep(Bounds.standard().timers(3).mishaps(0), 400, 400)),
        monitored("participant.streams.failover", ShardScenario.of(PLAIN, 2, 1), STEADY)
            .reachesMark("recovered an undecided attempt")
            .drawingSettings()
            .search(Search.deep(STORMY, 400, 700)),
        monitored("participant.streams.counts", COUNTS, ShardScenario.of(PLAIN, 2, 1), STEADY)
            .search(Search.deep(STORMY, 400, 700)),
        monitored("participant.streams.split", splitting(), STEADY)
            .reachesMark("finished a split")
            .search(Search.deep(STORMY, 300, 900)),
        monitored("participant.streams.progress", splitting(), STEADY)
            .patience(30_000)
            .finishes("every request is answered", it -> it.only(AnyCoordinator.class).isAnswered())
            .finishes("the leaders come to rest", ShardStates::leadersAreAtRest)
            .search(Search.deep(STORMY, 60, 400)),
        refinement("streams", PAYMENTS),
        refinement("types", TYPES));
  }

  private static ShardScenario splitting() {
    return ShardScenario.of(ROOMY, 2, 1).splitting(INSISTS, 1, ShardWorkloads.CUT);
  }

  private static Check monitored(String name, ShardScenario scenario, Habits habits) {
    return monitored(name, PAYMENTS, scenario, habits);
  }

  private static Check monitored(
      String name, List<ShardWorkItem> errands, ShardScenario scenario, Habits habits) {
    return scenario
        .allReal(
            name,
            errands,
            habits,
            shards -> shards.watchedBy("streams", () -> new StreamMonitor(ShardWorkloads.OPENING)))
        .clockReadings(EARLY, LATE)
        .reachesMark("listed entries");
  }

  private static Check refinement(String name, List<ShardWorkItem> errands) {
    return ShardScenario.of(PLAIN, 2, 1)
        .refinementBesideReal("participant.refines-shard." + name, errands, MEASURED)
        .clockReadings(EARLY, LATE)
        .reachesMark("listed entries", "waited for keys")
        .search(Search.deep(STORMY, 150, 500));
  }

  private static List<Op> line(String text, long amount) {
    return List.of(new Op.Add(BALANCE, amount, 0), entry(text));
  }

  private static Op entry(String text) {
    return new Op.AddEntry(LINES, BALANCE, Bytes.of("id"), Bytes.of(text));
  }

  private static ShardWorkItem across(long age, List<Op> ops) {
    return new ShardWorkItem.Transact(
        0,
        age,
        List.of(
            new Subtransaction(Optional.empty(), ops), Subtransaction.of(new Op.Add(THERE, 1))));
  }

  private static ShardWorkItem alone(List<Op> ops) {
    return new ShardWorkItem.Transact(0, 0, List.of(new Subtransaction(Optional.empty(), ops)));
  }

  private static ShardWorkItem read(EntryId from, EntryId to, int count, boolean newestFirst) {
    return new ShardWorkItem.Read(
        Subtransaction.of(new Op.ReadEntries(LINES, EntryRange.of(from, to, count, newestFirst))));
  }
}
