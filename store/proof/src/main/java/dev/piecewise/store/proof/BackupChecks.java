package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Backups of real participants and tables, held to the {@link BackupModel}. They run on the log's
 * model, since a backup rests on log positions, which the table's model leaves out.
 */
public final class BackupChecks implements Suite {
  /** It has the coordinator, the client, the directory and the backup, and never crashes. */
  private static final int FRONT = 99;

  // B and F are on the first shard, and a split parts them. A is on the second.
  private static final Bytes A = DigitWorkload.A;
  private static final Bytes B = DigitWorkload.B;
  private static final Bytes F = DigitWorkload.F;
  private static final int CUT = Math.max(Slots.of(B), Slots.of(F));

  static final Bounds CALM = Bounds.standard().mishaps(0).timers(8);
  static final Bounds STORM = Bounds.standard().crashes(2).duplicates(20).mishaps(3);

  /** One unit goes round. Each hop is declined unless the one before it has committed. */
  static final List<Command> TRANSFERS =
      List.of(
          once("{b}0", new Op.Add(B, 1)),
          once("{b}1", new Op.Add(B, -1, 0), new Op.Add(A, 1)),
          once("{f}2", new Op.Add(A, -1, 0), new Op.Add(F, 1)),
          once("{a}3", new Op.Add(F, -1, 0), new Op.Add(B, 1)),
          once("{a}4", new Op.Add(A, 1), new Op.Add(B, 1), new Op.Add(F, 1)),
          once("{a}5", new Op.Add(A, 1)),
          once("{b}6", new Op.Add(A, -2, 0), new Op.Add(B, 2)));

  /** What is paid in at the key that moves is paid out across shards. */
  static final List<Command> DEPOSITS =
      IntStream.range(0, 8)
          .mapToObj(
              id ->
                  id % 2 == 0
                      ? once("{b}" + id, new Op.Add(B, 1))
                      : once("{a}" + id, new Op.Add(B, -1, 0), new Op.Add(A, 1)))
          .toList();

  /** A value of two letters is a large one here, so these move values between kinds of rows. */
  private static final List<Command> TEXTS =
      List.of(
          once("{b}0", append(B, "pq"), append(A, "p")),
          once("{b}1", append(B, "rr"), append(F, "rr")),
          once("{b}7", append(B, "yy"), append(F, "yy")),
          once("{a}8", append(A, "zz")),
          once("{f}2", append(F, "st"), append(B, "s")),
          once("{a}3", new Op.Delete(B), append(A, "u")),
          once("{f}4", new Op.Set(F, Bytes.of("v"))),
          once("{b}5", append(B, "w"), append(F, "w")),
          once("{a}6", new Op.IfPresent(F), append(A, "x")));

  /** Within one shard, so that many commit while a page's large values are being read. */
  private static final List<Command> APPENDS =
      IntStream.range(0, 10)
          .mapToObj(id -> once("{b}" + id, append(B, "pq"), append(F, "pq")))
          .toList();

  private static final Bytes LINES = Bytes.of("{b}lines");
  private static final Bytes NOTES = Bytes.of("{f}notes");

  /** Lines on one account, across shards and within its own. Other streams come and go. */
  private static final List<Command> STATEMENTS =
      List.of(
          line("{b}0", 1, note("m")),
          line("{a}1", 2, new Op.Add(A, 1)),
          line("{b}2", 4, note("n")),
          line("{a}3", 8, new Op.Add(A, 1)),
          once("{f}4", new Op.Erase(NOTES), new Op.TrimEntries(LINES, new EntryId(0, 1))),
          line("{a}5", 16, new Op.Add(A, 1)),
          line("{b}6", 32, note("o")),
          line("{a}7", 64, new Op.Add(A, 1)),
          line("{b}8", 128, new Op.Add(F, 1)));

  private static final Bytes HOLD = Bytes.of("{b}hold");
  private static final long DUE = 10;

  /** A hold is captured and put off while it may end, and what it gives back is paid on. */
  private static final List<Command> HOLDS =
      List.of(
          hold("{b}0", 4),
          once("{a}1", new Op.Add(HOLD, -1, 0), new Op.Add(A, 1)),
          once("{f}2", new Op.Set(F, Bytes.of("long")), new Op.ExpireAt(F, DUE)),
          once("{a}3", new Op.Add(B, -1, 0), new Op.Add(A, 1)),
          hold("{a}4", 16),
          once("{b}5", new Op.ExpireAt(HOLD, 2 * DUE)),
          once("{a}6", new Op.Add(HOLD, -2, 0), new Op.Add(A, 2)));

  @Override
  public List<Check> checks() {
    return List.of(
        check("backup.transfers", TRANSFERS, 1, false, 100)
            .reachesMark("took a commit while CUTTING", "took a commit while COMPLETING")
            .search(Search.deep(CALM, 400, 1_200)),
        check("backup.large-values", APPENDS, 1, false, 100)
            .reachesMark("read a large value after a later batch")
            .search(Search.deep(CALM, 300, 1_200)),
        check("backup.split", TRANSFERS, 1, true, 100)
            .reachesMark("inherited a subscription", "committed across a split")
            .search(Search.deep(CALM, 400, 1_600)),
        check("backup.streams", STATEMENTS, 1, false, 100)
            .clockReadings(10, 20)
            .reachesMark("took an entry from beyond the cut", "read entries in several pages")
            .search(Search.deep(CALM, 300, 1_500)),
        check("backup.streams-split", STATEMENTS, 1, true, 100)
            .reachesMark("inherited a subscription", "read entries in several pages")
            .search(Search.deep(CALM, 150, 2_000)),
        check("backup.holds", HOLDS, 1, true, 100)
            .clockReadings(DUE, DUE + 1)
            .reachesMark("ended a key", "inherited a subscription")
            .search(Search.deep(CALM, 200, 1_600)),
        check("backup.split-meanwhile", DEPOSITS, 1, true, 100)
            .search(
                Search.deep(CALM, 300, 1_200)
                    .from(
                        "a child has inherited the subscription",
                        BackupChecks::copiesBesideAChild,
                        Search.deep(CALM, 2_000, 1_000),
                        12)),
        check("backup.failover", TEXTS, 2, true, 2)
            .reachesMark("gave a backup up", "recovered an undecided attempt")
            .reachesMark("ended subscriptions at a recovery point")
            .search(Search.deep(STORM.damagedDisks(1), 300, 3_000)),
        check("backup.progress", TRANSFERS, 2, true, 2)
            .patience(50_000)
            .finishes("the backup ends, and no shard logs changes", BackupChecks::isOver)
            .reachesMark("ended an idle subscription")
            .search(Search.deep(STORM, 60, 600)));
  }

  private static Check check(
      String name, List<Command> commands, int replicas, boolean splits, int leaseTicks) {
    return check(
            name,
            commands,
            replicas,
            splits,
            (store, ranges) ->
                backups(ranges, 3, leaseTicks, 0)
                    .and(store)
                    .watchedBy("backup model", BackupModel::new))
        .reachesMark("finished a backup", "took a commit while COPYING");
  }

  static Piece backups(List<ShardMap.Range> ranges, int count, int leaseTicks, int feedTicks) {
    return Piece.model("backup driver")
        .bind(
            _ -> new BackupDriver(ranges, count, leaseTicks, feedTicks),
            Backup.READER,
            BackupDriver.RESULTS)
        .start(Backup.READER.at(FRONT));
  }

  /**
   * {@code read} adds readers and their models to the store, given each range that a shard may own.
   */
  static Check check(
      String name,
      List<Command> commands,
      int replicas,
      boolean splits,
      BiFunction<Piece, List<ShardMap.Range>, Piece> read) {
    ShardMap map = ShardMap.even(List.of(nodes(0, replicas), nodes(1, replicas)));
    List<Ref<Store.Request>> coordinator = List.of(Store.COORDINATOR.at(FRONT));
    Piece drivers = StorePieces.anyClients(coordinator, List.of(commands), 2, true);
    var ranges = new ArrayList<>(map.ranges());
    if (splits) {
      var child = new ShardMap.Owner(2, nodes(2, replicas), ShardMap.FOUNDING);
      ranges.add(new ShardMap.Range(map.rangeOf(CUT).slots().from(CUT), child, 1));
      drivers =
          drivers.and(
              ShardPieces.anyDirector(
                  FRONT,
                  map,
                  List.of(new AnyDirectory.Split(map.ownerOf(CUT), CUT, child)),
                  new AnyDirectory.Habits(1, false, false),
                  List.of()));
    }
    Piece store = CoordinatorPieces.real(coordinator, map, CoordinatorPieces.PATIENT);
    for (ShardMap.Range range : ranges) {
      store = store.and(shard(map, range.owner()));
    }
    Integer[] holders =
        ranges.stream().flatMap(it -> it.owner().nodes().stream()).toArray(Integer[]::new);
    return Check.named(name)
        .of(read.apply(store, List.copyOf(ranges)))
        .within(drivers)
        .faults(StoreScenario.FAULTS.onNodes(holders));
  }

  private static Piece shard(ShardMap map, ShardMap.Owner owner) {
    return ParticipantPieces.reconciled(
            map, owner, ParticipantPieces.collectingEarly(ParticipantPieces.ROOMY))
        .and(
            RealTablePieces.stacked(
                RealTablePieces.replicas(owner.name(), owner.nodes(), RealTablePieces.tiny(16)),
                LogPieces.model(owner.name(), owner.nodes())));
  }

  private static boolean copiesBesideAChild(View view) {
    return view.only(BackupDriver.class).hasMissedASplitAt(CUT)
        && view.all(Participant.class).stream()
                .filter(it -> it.status().serving() && it.logsChanges())
                .count()
            == 3;
  }

  private static boolean isOver(View view) {
    return view.only(BackupDriver.class).isIdle()
        && view.all(Participant.class).stream().filter(it -> it.status().serving()).count() >= 2
        && view.all(Participant.class).stream().noneMatch(Participant::logsChanges);
  }

  private static List<Integer> nodes(int shard, int replicas) {
    return IntStream.range(10 * shard, 10 * shard + replicas).boxed().toList();
  }

  private static Command once(String id, Op... ops) {
    return new Command.RunOnce(Bytes.of(id), Command.RunOnce.NO_DEADLINE, List.of(ops));
  }

  private static Command line(String id, long amount, Op other) {
    var entry = new Op.AddEntry(LINES, B, Bytes.of(id), Bytes.of(id));
    return once(id, new Op.Add(B, amount), entry, other);
  }

  private static Command hold(String id, long amount) {
    var expiry = new Expiry(DUE, Optional.of(B), Optional.empty());
    return once(id, new Op.IfAbsent(HOLD), new Op.Add(HOLD, amount), new Op.ReturnAt(HOLD, expiry));
  }

  private static Op note(String text) {
    return new Op.AddEntry(NOTES, Bytes.EMPTY, Bytes.EMPTY, Bytes.of(text));
  }

  private static Op append(Bytes key, String tail) {
    return new Op.Append(key, Bytes.of(tail));
  }
}
