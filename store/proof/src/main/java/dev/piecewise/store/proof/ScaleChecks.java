package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.coordinator.checks.DecisionValidityMonitor;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.checks.RaftInvariants;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The whole store at any size, with as much traffic and as many faults for each shard as at two.
 * They are too dear to build for every list of checks, so only their names find them: {@code
 * scale.SHARDS.tuned} and {@code scale.SHARDS.uniform}.
 */
public final class ScaleChecks implements Suite {
  private static final Pattern NAME = Pattern.compile("scale\\.([1-9]\\d{0,2})\\.(tuned|uniform)");
  private static final int STEPS_FOR_EACH_PAIR = 5_000;

  @Override
  public List<Check> checks() {
    return List.of();
  }

  @Override
  public Optional<Check> find(String name) {
    Matcher words = NAME.matcher(name);
    return words.matches() && Integer.parseInt(words.group(1)) % 2 == 0
        ? Optional.of(check(name, Integer.parseInt(words.group(1)), words.group(2).equals("tuned")))
        : Optional.empty();
  }

  private static Check check(String name, int shards, boolean tuned) {
    int pairs = shards / 2;
    int nodes = shards < 32 ? 3 : shards < 256 ? 6 : 12;
    ShardMap map = StoreScenario.spread(shards, nodes);
    List<ShardMap.Owner> owners = map.owners();
    Bounds bounds =
        Bounds.standard()
            .crashes(2 * nodes)
            .damagedDisks(4 * nodes / 3)
            .duplicates(100 * pairs)
            .inFlight(80 * pairs);
    int steps = STEPS_FOR_EACH_PAIR * pairs;
    return RaftInvariants.addTo(Check.named(name), view -> changedLogs(view, owners))
        .of(store(map, nodes))
        .within(clients(map, nodes).watchedBy("repairs", SingleDamageAssumption::new))
        .faults(StoreScenario.FAULTS)
        .invariant("nobody waits for nothing", ScaleChecks::nobodyWaitsForNothing)
        .damageOnlyWhen(
            "the last damaged disk is repaired", view -> SingleDamageAssumption.areDone(view, map))
        .reachesMark("answered Committed")
        .search(
            tuned
                ? Search.deep(bounds, 8, steps)
                : Search.deep(bounds, 8, steps, Search.Strategy.UNIFORM));
  }

  private static Piece store(ShardMap map, int nodes) {
    int shards = map.owners().size();
    Piece all =
        UnmonitoredShards.of(
            map,
            map.owners(),
            RealTablePieces.tiny(StoreScenario.COMMANDS_BETWEEN_SAVES),
            LogPieces::promising,
            tables ->
                TablePieces.promising(tables, TableContents.EMPTY)
                    .monitoredInGroups(shards, ScaleChecks::numberOf));
    return CoordinatorPieces.real(
            IntStream.range(0, nodes).mapToObj(Store.COORDINATOR::at).toList(),
            map,
            CoordinatorPieces.PATIENT)
        .watchedBy("honest decisions", DecisionValidityMonitor::new)
        .and(
            ShardPieces.promising(all, Map.of())
                .monitoredInGroups(shards / 2, machine -> numberOf(machine) / 2));
  }

  /** A client is named after its pair. */
  private static Piece clients(ShardMap map, int nodes) {
    List<Bytes> hashTags = hashTagsOf(map);
    int pairs = hashTags.size() / 2;
    Piece clients =
        Piece.model("clients of pairs")
            .bind(
                self -> {
                  int pair = numberOf(self);
                  return new PairClient(
                      Math.floorMod(self.node() - pair, nodes),
                      List.of(hashTags.get(2 * pair), hashTags.get(2 * pair + 1)));
                },
                Store.CLIENT);
    for (int client = 0; client < 3 * pairs; client++) {
      clients = clients.start(Store.CLIENT.at((client / 3 + client % 3) % nodes, "" + client / 3));
    }
    return clients
        .watchedBy("the service's promises", PairClient.Judge::new)
        .monitoredInGroups(pairs, ScaleChecks::numberOf);
  }

  /** For each shard, one that leads to it. */
  private static List<Bytes> hashTagsOf(ShardMap map) {
    var byShard = new TreeMap<Integer, Bytes>();
    for (int number = 0, shards = map.owners().size(); byShard.size() < shards; number++) {
      Bytes tag = Bytes.of("{" + number + "}");
      byShard.putIfAbsent(map.ownerOf(Slots.of(tag)).shard(), tag);
    }
    return List.copyOf(byShard.values());
  }

  /** The number in a machine's name. A node's fetcher has none, and counts with the first shard. */
  private static int numberOf(Ref<?> machine) {
    return machine.name().equals(RecoveryPointFetcher.NAME) ? 0 : Integer.parseInt(machine.name());
  }

  private static List<List<Replica>> changedLogs(View view, List<ShardMap.Owner> owners) {
    var logs = new ArrayList<List<Replica>>();
    for (Ref<?> machine : view.changed()) {
      if (machine.face().equals(Log.REPLICA)) {
        logs.add(
            StoreScenario.started(view, machine.name(), owners.get(numberOf(machine)).nodes()));
      }
    }
    return logs;
  }

  /** As in {@code ShardStates}, for the machines that have changed. */
  private static boolean nobodyWaitsForNothing(View view) {
    for (Ref<?> machine : view.changed()) {
      if (view.at(machine, Object.class) instanceof Participant it
          && it.status().waiting() != it.waitersBehindReservations()
          && it.status().undecided() == 0) {
        return false;
      }
    }
    return true;
  }
}
