package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import java.util.Optional;

/**
 * One replica of the directory. While its table leads it runs a {@link DirectoryLeader}; otherwise
 * it is silent, and hosts find the leader by asking every replica. It has no disk of its own.
 */
public final class PlacementDirectory implements Machine<Object> {
  /** What a directory serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(DirectoryProtocol.DIRECTORY, Resharding.DIRECTOR, Table.CLIENT, Identity.WRITER);

  /** The types that it puts in its table, and that a node's agent stores. */
  public static final List<Class<?>> STORED =
      List.of(
          ClusterMember.class,
          ReplicaGroup.class,
          ClusterSettings.class,
          ChangeRecord.class,
          TopologyTimelines.class,
          UnwitnessedChanges.class,
          LoggedMarks.class,
          LoggedObservations.class,
          MarkHistory.class);

  private final Topology founding;
  private final PlacementSettings settings;

  /** Null while following, and until the table has been read. */
  private DirectoryLeader directoryLeader;

  private List<RecoveryPoint> origins = List.of();

  /** An empty table stands for the topology that the cluster was founded with. */
  public PlacementDirectory(Topology founding, PlacementSettings settings) {
    this.founding = founding;
    this.settings = settings;
  }

  /** Whether it leads, as far as it knows, and is ready for requests. */
  public boolean isServing() {
    return directoryLeader != null;
  }

  /** While it leads: why its last record is not on the witnesses. No change begins meanwhile. */
  public Optional<String> witnessProblem() {
    return Optional.ofNullable(directoryLeader).flatMap(DirectoryLeader::witnessProblem);
  }

  /** While it leads: the shards that would be repaired or drained if some disk had room. */
  public List<Integer> shardsAwaitingRoom() {
    return directoryLeader == null ? List.of() : directoryLeader.shardsAwaitingRoom();
  }

  public static Blueprint blueprint(Topology founding, PlacementSettings settings) {
    return new Blueprint(INTERFACES, _ -> new PlacementDirectory(founding, settings));
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Table.Reply reply -> hearTable(reply, context);
      case DirectoryProtocol.RecoveredFromDisks recoveredFromDisks ->
          origins = recoveredFromDisks.origins();
      case DirectoryProtocol.ToDirectory _, Resharding.Report _, Identity.ToWriter _
          when directoryLeader == null -> {}
      case DirectoryProtocol.Heartbeat heartbeat -> {
        directoryLeader.hear(heartbeat, context);
        directoryLeader.beginEraIfDue(origins, context);
      }
      case DirectoryProtocol.ForwardedRequest(Placement.Ask ask) ->
          directoryLeader.take(ask, context);
      case DirectoryProtocol.ReachabilityProbe reachabilityProbe ->
          directoryLeader.hear(reachabilityProbe);
      case Identity.ToWriter reply -> directoryLeader.hear(reply, context);
      case DirectoryProtocol.ReadUsers read -> directoryLeader.hear(read, context);
      case DirectoryProtocol.RecallUsers(var users) -> directoryLeader.recall(users, context);

      case DirectoryProtocol.CaughtUp answer -> directoryLeader.hear(answer, context);
      case DirectoryProtocol.LoadReport load -> directoryLeader.hear(load);
      case DirectoryProtocol.StrayTables strays -> directoryLeader.hear(strays);
      case DirectoryProtocol.FullTopology fullTopology ->
          directoryLeader.recall(fullTopology, context);
      case Resharding.Report report -> directoryLeader.hear(report, context);
      default -> throw new UnexpectedInput("the directory does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    directoryLeader.remind((DirectoryLeader.Reminder) reminder, context);
  }

  private void hearTable(Table.Reply reply, Context context) {
    switch (reply) {
      case Table.BecameLeader(long number, _) -> {
        endLeadership(context);
        context.send(
            context.self(Table.REPLICA),
            new Table.Scan(number, 0, Bytes.EMPTY, Table.END, Integer.MAX_VALUE));
      }
      case Table.Rows rows -> {
        directoryLeader =
            new DirectoryLeader(
                new TopologyStore(rows.leadership(), founding, rows.rows(), settings), settings);
        directoryLeader.begin(context);
      }
      case Table.Written _ -> directoryLeader.written(context);
      case Table.LeadershipConfirmed leadershipConfirmed ->
          directoryLeader.confirmed(leadershipConfirmed.number(), context);
      case Table.MembersChanged changed -> directoryLeader.moved(changed.epoch(), context);
      case Table.Torn _ -> {}
      case Table.BecameFollower _ -> endLeadership(context);
      case Table.Closing() -> {
        context.send(context.self(Table.REPLICA), new Table.Closed());
        context.stop();
      }
    }
  }

  private void endLeadership(Context context) {
    directoryLeader = null;
    List.of(DirectoryLeader.Reminder.values()).forEach(context::cancel);
  }
}
