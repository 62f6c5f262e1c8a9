package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient.Demand;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.connection.model.AnySocket.Habits;
import dev.piecewise.store.frontend.connection.model.ConnectionPieces;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.proof.StorePlan;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.checks.RealTablePieces;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The real classes that a schedule runs on, and the promises that they are held to. */
final class Stage {
  private static final int PLENTY = 100;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration BEAT = SECOND.dividedBy(4);

  /** One entry to a message, and a leader stays where the schedule has put it. */
  private static final ReplicationSettings LOG =
      new ReplicationSettings(
          new ReplicationSettings.Timing(BEAT, SECOND, SECOND, Duration.ofMillis(10), 4, 0, 0, 0),
          new ReplicationSettings.Batching(1, Integer.MAX_VALUE, 8, Log.PACE, Integer.MAX_VALUE, 0),
          ReplicationSettings.Retention.NONE);

  /** Votes are forgotten only when a schedule fires the timer. */
  private static final ParticipantSettings PARTICIPANT =
      new ParticipantSettings(
          ParticipantPieces.PLAIN.limits(),
          ParticipantPieces.TIGHT.patience(),
          ParticipantPieces.PLAIN.copying(),
          Duration.ofDays(1),
          Optional.empty(),
          new ParticipantSettings.Upkeep(Duration.ofDays(1), 6, 2));

  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));
  private static final List<Integer> CLIENTS = List.of(10, 11, 12);
  private static final Map<Bytes, VersionedValue> KEYS =
      Stream.of("a", "b", "c", "d", "f")
          .collect(Collectors.toMap(Bytes::of, _ -> VersionedValue.ABSENT));

  private Stage() {}

  static Check of(List<String> lines) {
    List<String> words = List.of(lines.getFirst().split(" +"));
    Check check =
        switch (words.get(1)) {
          case "directory-log" ->
              log(ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY), List.of(0, 1, 2));
          case "log" -> log("0", words.size() > 2 ? numbers(words.get(2)) : List.of(0, 1, 2));
          case "store" -> store(String.join("\n", lines));
          case "cluster" -> cluster(lines);
          case "check" -> declared(words.get(2));
          default -> throw new Schedule.Astray("there is no such stage");
        };
    return check.faults(Faults.lossy().crashing(Crash.values()));
  }

  static List<Integer> numbers(String list) {
    return Stream.of(list.split(",")).map(Integer::valueOf).toList();
  }

  /** A group on nodes 0, 1 and 2, which can be asked to change to some other members. */
  private static Check log(String name, List<Integer> wanted) {
    List<Integer> founders = List.of(0, 1, 2);
    List<Integer> spares = wanted.stream().filter(node -> !founders.contains(node)).toList();
    List<Integer> nodes = Stream.concat(founders.stream(), spares.stream()).toList();
    Demand demand = new Demand(PLENTY, PLENTY, PLENTY).changing(List.of(wanted));
    return Check.named("log")
        .of(
            LogPieces.promising(
                RaftPieces.ownedForAnyClient(RaftPieces.replicas(name, founders, spares, LOG))))
        .within(LogPieces.anyClient(name, nodes, demand));
  }

  /** Everything from the connection to the log, which must look like one serial Redis. */
  private static Check store(String text) {
    List<Ref<Store.Request>> coordinators = CLIENTS.stream().map(Store.COORDINATOR::at).toList();
    Piece shards =
        Stream.concat(MAP.owners().stream(), Stream.of(Director.CHILD))
            .map(Stage::shard)
            .reduce(Piece::and)
            .orElseThrow();
    Piece all =
        ConnectionPieces.real(coordinators, ConnectionSettings.STANDARD)
            .and(CoordinatorPieces.real(coordinators, MAP, CoordinatorPieces.PATIENT))
            .and(ShardPieces.promising(shards, Map.of()))
            .and(
                Piece.model("director")
                    .bind(_ -> new Director(), Resharding.DIRECTOR)
                    .start(Director.ADDRESS));
    Interface<?>[] inner =
        all.composition().exported().stream()
            .filter(
                face ->
                    !face.equals(SocketProtocol.CONNECTION) && !face.equals(SocketProtocol.SOCKET))
            .toArray(Interface<?>[]::new);
    List<Habits> habits = CLIENTS.stream().map(node -> habitsOf(node, text)).toList();
    return Check.named("store")
        .of(all.hide(inner))
        .refines(ConnectionPieces.model(coordinators, KEYS))
        .within(ConnectionPieces.anyClients(coordinators, habits));
  }

  private static Check declared(String name) {
    return new StorePlan()
        .checks().stream()
            .filter(check -> check.name().equals(name))
            .findFirst()
            .orElseThrow(() -> new Schedule.Astray("the plan has no such check"));
  }

  /** The whole of a cluster of four nodes, with its directory and hosts. */
  private static Check cluster(List<String> lines) {
    Check whole = declared("store.resharding");
    List<TopologyChange> changes =
        lines.stream().filter(line -> line.startsWith("order ")).map(Stage::changeOf).toList();
    return Check.named("cluster")
        .of(whole.subject())
        .refines(whole.model().orElseThrow())
        .within(PlacementPieces.anyOperator(List.of(0, 1, 2, 3), changes, PLENTY));
  }

  private static TopologyChange changeOf(String line) {
    List<String> words = List.of(line.split(" +"));
    int shard = Integer.parseInt(words.get(2));
    return words.get(1).equals("split")
        ? new TopologyChange.Split(shard, Optional.empty())
        : new TopologyChange.Move(shard, numbers(words.getLast()));
  }

  private static Piece shard(ShardMap.Owner owner) {
    Piece table =
        RealTablePieces.stacked(
            RealTablePieces.replicas(owner.name(), owner.nodes(), RealTablePieces.tiny(PLENTY)),
            RaftPieces.real(owner.name(), owner.nodes(), List.of(), LOG));
    return ParticipantPieces.real(MAP, owner, PARTICIPANT)
        .and(table)
        .hide(Table.REPLICA, Table.CLIENT);
  }

  private static Habits habitsOf(int node, String text) {
    String[] asked =
        java.util.regex.Pattern.compile("(?<=ask " + node + " )[^&\n]+")
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .map(String::strip)
            .distinct()
            .toArray(String[]::new);
    return Habits.of(PLENTY, PLENTY, asked);
  }
}
