package dev.piecewise.store.replication.checks;

import static dev.piecewise.machine.Crash.EMPTY_DISK;
import static dev.piecewise.machine.Crash.FOR_GOOD;
import static dev.piecewise.machine.Crash.INTACT_DISK;
import static dev.piecewise.machine.Crash.OLDER_DISK;
import static dev.piecewise.store.replication.checks.ReplicaProcess.DUPLICATE;
import static dev.piecewise.store.replication.checks.ReplicaProcess.ORIGINAL;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import java.util.List;
import java.util.function.Predicate;

/** Two live processes with one node id, as when a paused machine is replaced and then wakes. */
final class DuplicateIdChecks {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final List<Integer> PROCESSES = List.of(0, 1, 2, DUPLICATE);
  private static final Crash[] RESTARTS = {INTACT_DISK, EMPTY_DISK, OLDER_DISK};
  private static final Bounds STORMY = Bounds.standard().duplicates(20).timers(60);

  private DuplicateIdChecks() {}

  static List<Check> all() {
    return List.of(
        safety("duplicate-id")
            .faults(Faults.lossy().crashing(INTACT_DISK))
            .reachesMark("fenced replica answered")
            .search(onceReplaced(Search.deep(STORMY.crashes(2), 3_000, 400))),
        safety("duplicate-id-on-any-disk")
            .faults(Faults.lossy().crashing(RESTARTS).onNodes(ORIGINAL, DUPLICATE))
            .reaches(
                "the second process leads", view -> is(view, DUPLICATE, ReplicaStatus::leading))
            .reachesMark("fenced replica answered", "snapshot installed")
            .search(onceFounded(Search.deep(STORMY.crashes(4).damagedDisks(4), 2_000, 600))),
        // Neither of the two restarts here: it would then be a second damaged disk.
        safety("duplicate-id-and-a-damaged-disk")
            .faults(Faults.lossy().crashing(RESTARTS).onNodes(1, 2))
            .damageOnlyWhen(
                "the last damaged disk is repaired",
                view -> isTrusted(view, 1) && isTrusted(view, 2))
            .reachesMark("fenced replica answered")
            .search(onceReplaced(Search.deep(STORMY.crashes(2).damagedDisks(2), 3_000, 400))),
        Check.named("replication.progress.duplicate-id")
            .of(processes().and(clients()))
            .faults(Faults.lossy().crashing(FOR_GOOD).onNodes(ORIGINAL, DUPLICATE))
            .reachesMark("fenced replica answered")
            .patience(10_000)
            .finishes("a leader serves", view -> RaftStates.client(view).isServed(MEMBERS))
            .finishes("a process that is left alone is trusted", DuplicateIdChecks::survivorCounts)
            .search(onceFounded(Search.deep(STORMY.crashes(1), 1_000, 400))));
  }

  private static boolean survivorCounts(View view) {
    AnyLogClient client = RaftStates.client(view);
    int survivor = client.isGone(ORIGINAL) ? DUPLICATE : ORIGINAL;
    return client.gone() == 0
        || (isTrusted(view, survivor) && client.applied(survivor) == client.highestApplied());
  }

  private static Check safety(String name) {
    return RaftInvariants.addAgreement(
        Check.named("replication.safety." + name)
            .of(LogPieces.promising(processes()).and(clients())),
        view -> List.of(replicas(view)));
  }

  private static Piece processes() {
    Piece piece = Piece.real("replication").bind(ReplicaProcess::new, Log.REPLICA, Raft.PEER);
    for (int node : MEMBERS) {
      piece =
          piece.startOn(Log.REPLICA.at(node, RaftScenario.NAME), Replication.foundingRows(MEMBERS));
    }
    return RaftPieces.ownedForAnyClient(piece.start(Log.REPLICA.at(DUPLICATE, RaftScenario.NAME)));
  }

  private static Piece clients() {
    return LogPieces.anyClient(RaftScenario.NAME, PROCESSES, new Demand(8, 6, 4));
  }

  private static Search onceFounded(Search search) {
    return search.from(
        "the first three processes are trusted",
        view ->
            RaftStates.client(view).asked() == 0
                && MEMBERS.stream().allMatch(node -> isTrusted(view, node)),
        Search.deep(Bounds.standard().timers(4), 10_000, 300),
        1);
  }

  private static Search onceReplaced(Search search) {
    return search.from(
        "both processes believe that they are trusted",
        view ->
            RaftStates.client(view).asked() <= 6
                && isTrusted(view, ORIGINAL)
                && isTrusted(view, DUPLICATE),
        onceFounded(Search.deep(STORMY, 50_000, 300)),
        8);
  }

  private static boolean isTrusted(View view, int node) {
    return is(view, node, ReplicaStatus::trusted);
  }

  private static boolean is(View view, int node, Predicate<ReplicaStatus> holds) {
    ReplicaProcess process = view.at(Log.REPLICA.at(node, RaftScenario.NAME), ReplicaProcess.class);
    return process != null
        && process.replica().hasStarted()
        && holds.test(process.replica().status());
  }

  private static List<Replica> replicas(View view) {
    return view.all(ReplicaProcess.class).stream()
        .map(ReplicaProcess::replica)
        .filter(Replica::hasStarted)
        .toList();
  }
}
