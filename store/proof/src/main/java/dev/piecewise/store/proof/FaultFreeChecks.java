package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.DigitWorkload.A;
import static dev.piecewise.store.proof.DigitWorkload.B;
import static dev.piecewise.store.proof.DigitWorkload.F;
import static dev.piecewise.store.proof.StoreScenario.COORDINATORS;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.model.AnyStoreClient;
import dev.piecewise.store.contracts.store.model.RandomCommandSource;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.coordinator.checks.CountRangeMonitor;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * While nothing goes wrong, no request is refused and none waits for a timeout. Every model may
 * refuse or drop anything, and every client asks again, so no other check can tell. That is about
 * speed and is no promise, so the plan leaves these to the tests.
 */
final class FaultFreeChecks {
  private static final Bounds FAIR = Bounds.standard().timers(0).mishaps(0);

  /**
   * Two things are left to a shard's patrol by design: an abort that overtakes its request, and an
   * attempt that has to be resolved across a split. A run with either is excused.
   */
  private static final class Excuses implements Monitor {
    private final TreeSet<AttemptId> aborted = new TreeSet<>();
    private boolean any;

    @Override
    public void observe(Event event) {
      switch (event) {
        case Event.Delivered(_, Shard.Decide it) when !it.commit() -> aborted.add(it.attempt());
        case Event.Delivered(_, Shard.Prepare it) -> any |= aborted.contains(it.attempt());
        case Event.Sent(_, PeerShard.QueryVote it, _) -> any |= !it.insists();
        case Event.Sent(_, PeerShard.Rerouted _, _) -> any = true;
        default -> {}
      }
    }
  }

  private FaultFreeChecks() {}

  static List<Check> checks() {
    return List.of(requests(), resharding());
  }

  /** Not on real logs: they wait for a heartbeat to mend what a link has reordered. */
  private static Check requests() {
    return prompt(
        "store.prompt.requests",
        StoreScenario.MAP,
        StoreScenario.ON_LOG_MODELS.shards(ParticipantPieces.PLAIN),
        2);
  }

  private static Check resharding() {
    ShardMap map = ShardMap.even(List.of(List.of(10), List.of(11)));
    ShardMap.Owner parent = map.owners().getFirst();
    var child = new ShardMap.Owner(2, List.of(12), ShardMap.FOUNDING);
    List<AnyDirectory.Change> changes =
        List.of(
            new AnyDirectory.Split(parent, Math.max(Slots.of(B), Slots.of(F)), child),
            new AnyDirectory.Move(parent, parent.nodes()));
    Piece shards = lineage(map, 0, List.of(child)).and(lineage(map, 1, List.of()));
    return prompt("store.prompt.resharding", map, shards, 3)
        .within(
            ShardPieces.anyDirector(
                13, map, changes, new AnyDirectory.Habits(1, false, false), List.of()))
        .finishes(
            "every order is answered", view -> view.only(AnyDirectory.class).unanswered() == 0)
        .reachesMark("finished a split", "moved", "map is stale");
  }

  private static Piece lineage(ShardMap map, int shard, List<ShardMap.Owner> children) {
    return ParticipantPieces.lineage(
        new ShardPieces.Recipe(map, shard, children, Map.of(), ShardModel.Aging.NONE),
        ParticipantPieces.ROOMY);
  }

  /** They insist, after a timer. So a refusal is as good as no answer. */
  private static Piece clients() {
    List<Command> sweeps = List.of(new Command.Scan(0, 1), new Command.CountKeys());
    return StorePieces.anyClients(
        COORDINATORS,
        Collections.nCopies(COORDINATORS.size(), sweeps),
        new RandomCommandSource(6, List.of(A, B, F)),
        2,
        true);
  }

  private static Check prompt(String name, ShardMap map, Piece shards, int leaders) {
    return Check.named(name)
        .of(
            CoordinatorPieces.real(COORDINATORS, map, CoordinatorPieces.EAGER)
                .watchedBy("no joins", CountRangeMonitor::new)
                .and(shards.watchedBy("excuses", Excuses::new)))
        .within(clients())
        .faults(Faults.reordering())
        .promptly(
            10_000,
            view ->
                view.all(Participant.class).stream().filter(Participant::leads).count() == leaders)
        .finishes(
            "every request has its outcome, and no key is held",
            view -> isFinished(view) || view.only(Excuses.class).any)
        .reachesMark("answered Committed", "answered Keys", "waited for keys", "retried")
        .search(Search.deep(FAIR, 100, 600))
        .onRequest();
  }

  private static boolean isFinished(View view) {
    return view.all(AnyStoreClient.class).stream().allMatch(client -> client.unanswered() == 0)
        && view.all(Participant.class).stream().allMatch(it -> it.status().undecided() == 0);
  }
}
