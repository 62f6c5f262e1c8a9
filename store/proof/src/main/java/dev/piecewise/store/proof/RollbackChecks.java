package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.RaftEntry;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The whole store while any disks go back, those of a whole group too. Writes may then be lost, so
 * the only promise is the one that {@linkplain LogDependency log dependencies} are for: no half
 * transaction is served.
 */
final class RollbackChecks {
  private static final Bounds BOUNDS = Bounds.standard().duplicates(20).inFlight(60);
  private static final List<Bytes> KEYS = List.of(DigitWorkload.A, DigitWorkload.B);

  private static final String OBJECTED = "another shard depends on what the log lacks";
  private static final String UNVERIFIED = "log cites what no shard has corroborated";
  private static final String DROPPED = "dropped a position under another recovery point";

  /**
   * The shards' members. The directory and the coordinator are on one more node, which stays up.
   */
  private final List<List<Integer>> shards;

  private final List<Integer> holders;

  private RollbackChecks(List<List<Integer>> shards) {
    this.shards = shards;
    holders = shards.stream().flatMap(List::stream).distinct().toList();
  }

  static List<Check> all() {
    var sole = new RollbackChecks(List.of(List.of(0), List.of(1)));

    var three = new RollbackChecks(List.of(List.of(0, 1, 2), List.of(3)));
    var shared = new RollbackChecks(List.of(List.of(0, 1, 2), List.of(1, 2, 0)));
    return List.of(
        sole.check("after-a-commit")
            .reachesMark(OBJECTED, UNVERIFIED)
            .search(sole.afterLosing(Stage.COMMITTED, 600)),
        sole.check("unlocked-reads", CoordinatorPieces.PATIENT)
            .reachesMark("found a part unchanged")
            .search(sole.afterLosing(Stage.COMMITTED, 300)),
        sole.check("unlocked-reads-of-a-silent-shard", CoordinatorPieces.PATIENT)
            .reachesMark("read names an unchecked shard")
            .search(sole.onceDeferred(sole.afterLosing(Stage.COMMITTED, 20_000))),
        sole.check("after-a-vote").reachesMark(DROPPED).search(sole.afterLosing(Stage.VOTED, 600)),
        sole.check("silent-shard")
            .reachesMark("attempt names an unchecked shard", "deferred rollback check failed")
            .search(
                sole.onceDeferred(
                    sole.afterLosing(
                        Stage.COMMITTED,
                        Search.deep(BOUNDS.crashes(0).damagedDisks(0), 20_000, 200)))),
        sole.check("silent-shard-returns")
            .reachesMark("deferred rollback check passed")
            .search(sole.onceDeferred(Search.deep(BOUNDS.crashes(1).damagedDisks(0), 20_000, 600))),
        three
            .check("group-of-three")
            .reachesMark(OBJECTED)
            .search(three.afterLosing(Stage.DEPENDED_ON, 200)),
        three
            .check("group-of-three-goes-on")
            .reaches("the group is led again from its disks", three::isLedAfterARestart)
            .reachesMark(OBJECTED)
            .search(three.afterLosing(Stage.COMMITTED, 200)),
        shared
            .check("at-any-time")
            .reaches(
                "a transaction is read after a rollback",
                view ->
                    view.only(WholeTransactionMonitor.class).hasReadATransactionAfterARollback())
            .search(
                Search.deep(BOUNDS.crashes(4).damagedDisks(4), 200, 2_000)
                    .from(
                        "a shard has voted",
                        view -> stageOf(view) != Stage.BEGUN,
                        Search.deep(BOUNDS.crashes(1).damagedDisks(1), 200, 2_000),
                        8)));
  }

  /** Its reads lock at once, as they otherwise do only while two of their shards keep changing. */
  private Check check(String name) {
    return check(name, CoordinatorPieces.PATIENT.withReadPasses(0));
  }

  private Check check(String name, CoordinatorSettings settings) {
    int front = holders.size();
    var sites =
        PlacementScenario.of(front + 1, List.of(front), shards).witnessedBy(Witnesses.BLIND);
    List<Ref<Store.Request>> coordinator = List.of(Store.COORDINATOR.at(front));
    Piece store =
        sites
            .placementWithTenants(PlacementScenario.CALM, _ -> List.of())
            .and(PlacementScenario.nobodyWatching())
            .and(sites.witness())
            .and(ReshardingChecks.replicas(sites))
            .and(
                CoordinatorPieces.real(coordinator, sites.founding().map(), settings)
                    .watchedBy("whole transactions", WholeTransactionMonitor::new))
            .watchedBy("the first transaction", FirstTransaction::new);
    return Check.named("store.rollback." + name)
        .of(store)
        .within(StorePieces.anyClients(coordinator, List.of(commands()), 1, true))
        .faults(StoreScenario.FAULTS.onNodes(holders.toArray(Integer[]::new)))
        .damageOnlyWhen("a shard has voted", view -> stageOf(view) != Stage.BEGUN)
        .onlyWhile("no group has gone back to before its first election", this::isElected);
  }

  /**
   * Random runs seldom copy the first group's disks before a write, and then put all of them back.
   */
  private Search afterLosing(Stage stage, int runs) {
    return afterLosing(stage, Search.deep(BOUNDS.crashes(1).damagedDisks(1), runs, 1_200));
  }

  private Search afterLosing(Stage stage, Search then) {

    Search copying = Search.deep(BOUNDS.crashes(1).damagedDisks(1), 2_000, 600);
    int members = shards.getFirst().size();
    Search copied = crashing().from("both shards serve", this::isServing, copying, 96);
    for (int count = 1; count <= members; count++) {
      int wanted = count;
      copied =
          (count < members ? crashing() : Search.deep(BOUNDS.timers(0), 2_000, 600))
              .from(
                  count + " of a group have copied their disks since its election",
                  view -> isServing(view) && copiesWithoutTheVote(view) >= wanted,
                  copied,
                  96);
    }
    Search restoring =
        crashing()
            .from(
                "a transaction has " + stage.name().toLowerCase(Locale.ROOT),
                view -> stageOf(view) == stage,
                copied,
                96);
    for (int count = 1; count < members; count++) {
      int wanted = count;
      restoring =
          crashing()
              .from(
                  count + " of a group have lost its vote",
                  view ->
                      replicasWithoutTheVote(view) == wanted
                          && copiesWithoutTheVote(view) == members,
                  restoring,
                  12);
    }
    return then.from(
        "a whole group has lost its vote",
        view -> replicasWithoutTheVote(view) == members,
        restoring,
        12);
  }

  private Search onceDeferred(Search before) {
    return Search.deep(BOUNDS.crashes(1).damagedDisks(0), 300, 1_200)
        .from(
            "the first shard has gone on without hearing the other",
            view -> replicasOf(0, view).stream().anyMatch(it -> !it.unchecked().isEmpty()),
            before,
            8);
  }

  private static Search crashing() {
    return Search.deep(BOUNDS.crashes(1).damagedDisks(1).timers(0), 50_000, 20);
  }

  private static List<Command> commands() {
    var commands = new ArrayList<Command>();
    commands.addAll(
        Collections.nCopies(
            3, new Command.Run(KEYS.stream().<Op>map(key -> new Op.Add(key, 1)).toList())));
    commands.addAll(
        Collections.nCopies(4, new Command.Run(KEYS.stream().<Op>map(Op.Get::new).toList())));
    return commands;
  }

  private boolean isServing(View view) {
    return stageOf(view) == Stage.BEGUN
        && view.crashes() == 0
        && view.all(Participant.class).stream().filter(it -> it.status().serving()).count()
            == shards.size();
  }

  /** The copies of the first shard's logs that are from after its election and before its vote. */
  private long copiesWithoutTheVote(View view) {
    long vote =
        view.only(FirstTransaction.class).votes.stream()
            .filter(it -> it.shard() == 0)
            .mapToLong(LogDependency::position)
            .findAny()
            .orElse(Long.MAX_VALUE);
    return shards.getFirst().stream()
        .map(node -> view.olderDisk(Log.REPLICA.at(node, ReplicaGroup.nameOf(0))))
        .filter(rows -> Replication.entryIn(rows, 1) != null)
        .filter(
            rows ->
                rows.values().stream().filter(RaftEntry.Command.class::isInstance).count() < vote)
        .count();
  }

  private boolean isLedAfterARestart(View view) {
    return replicasOf(0, view).stream()
        .anyMatch(it -> it.leading() && it.history().origins().size() > 1);
  }

  /**
   * Those of the first shard that have restarted on a disk from after its first election, which no
   * disk mark shows to be old.
   */
  private long replicasWithoutTheVote(View view) {
    return view.only(FirstTransaction.class).votes.stream()
        .filter(vote -> vote.shard() == 0)
        .flatMap(vote -> replicasOf(0, view).stream().filter(it -> it.stored() < vote.position()))
        .filter(it -> !it.trusted() && !it.refilling() && !it.history().origins().isEmpty())
        .count();
  }

  /** A log from before that asks no other shard, so that a new one needs only its own nodes. */
  private boolean isElected(View view) {
    return stageOf(view) == Stage.BEGUN
        || view.only(FirstTransaction.class).votes.stream()
            .map(LogDependency::shard)
            .allMatch(
                shard -> {
                  List<ReplicaStatus> replicas = replicasOf(shard, view);
                  return replicas.size() < shards.get(shard).size()
                      || replicas.stream().anyMatch(it -> !it.history().origins().isEmpty());
                });
  }

  private List<ReplicaStatus> replicasOf(int shard, View view) {
    return StoreScenario.started(view, ReplicaGroup.nameOf(shard), shards.get(shard)).stream()
        .map(Replica::status)
        .toList();
  }

  private static Stage stageOf(View view) {
    return view.only(FirstTransaction.class).stage;
  }

  private enum Stage {
    BEGUN,
    /** A shard has said yes to a write. */
    VOTED,
    /** A shard has been told to commit it. */
    COMMITTED,
    /** Another shard has stored a command that depends on the first shard's vote. */
    DEPENDED_ON
  }

  private static final class FirstTransaction implements Monitor {
    private final Set<AttemptId> writing = new HashSet<>();

    /** The position of each shard's first yes. */
    private final List<LogDependency> votes = new ArrayList<>();

    private Stage stage = Stage.BEGUN;

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Sent(_, Shard.Prepare prepare, _) when prepare.part().mayWrite() ->
            writing.add(prepare.attempt());
        case Event.Sent(_, Shard.Voted(var attempt, _, Vote.Yes _, var position), _)
            when writing.contains(attempt) -> {
          if (votes.stream().noneMatch(it -> it.shard() == position.shard())) {
            votes.add(position);
          }
          stage = stage == Stage.BEGUN ? Stage.VOTED : stage;
        }
        case Event.Delivered(_, Shard.Decide decide)
            when decide.commit() && writing.contains(decide.attempt()) ->
            stage = stage == Stage.DEPENDED_ON ? stage : Stage.COMMITTED;
        case Event.Sent(_, Log.Apply(_, Log.HasDependencies command), _)
            when stage == Stage.COMMITTED
                && command.dependencies().stream().anyMatch(it -> it.shard() == 0) ->
            stage = Stage.DEPENDED_ON;
        default -> {}
      }
    }
  }
}
