package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.Cluster.COORDINATORS;
import static dev.piecewise.store.proof.Cluster.MAP;
import static dev.piecewise.store.proof.Cluster.NODES;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Suite;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.contracts.log.model.Logs;
import dev.piecewise.store.contracts.placement.model.Placements;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyDirector;
import dev.piecewise.store.contracts.shard.model.Shards;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.contracts.table.model.AnyTableClient;
import dev.piecewise.store.contracts.table.model.Tables;
import dev.piecewise.store.coordinator.checks.CoordinatorChecks;
import dev.piecewise.store.coordinator.checks.Coordinators;
import dev.piecewise.store.participant.checks.ParticipantChecks;
import dev.piecewise.store.participant.checks.Participants;
import dev.piecewise.store.placement.checks.PlacementChecks;
import dev.piecewise.store.placement.checks.Sites;
import dev.piecewise.store.replication.checks.Replicas;
import dev.piecewise.store.replication.checks.ReplicationChecks;
import dev.piecewise.store.server.connection.checks.ConnectionChecks;
import dev.piecewise.store.server.connection.model.AnyClient;
import dev.piecewise.store.server.connection.model.ConnectionPieces;
import dev.piecewise.store.table.checks.RealTables;
import dev.piecewise.store.table.checks.TableChecks;
import java.util.List;
import java.util.stream.Stream;

/**
 * The argument for the whole service. Each layer, running on the model of the one below, refines
 * its own model:
 *
 * <pre>
 * replication                  refines the log model
 * table       + log model      refines the table model
 * participant + table model    refines the shard model, beside models of its fellow shards
 * coordinator + shard models   refines the store model: atomic and strictly serializable
 * connection  + store model    refines the connection model: what a Redis client is promised
 * placement   + table model    refines the placement model, and erases nothing that shard models need
 * </pre>
 */
public final class StoreProof implements Suite {
  private static final String SHARD = "0";

  @Override
  public List<Check> checks() {
    return Stream.of(
            List.of(Together.onLogModels(), IdleCoordinator.check()),
            FairWeather.checks(),
            Together.controls(),
            Resharded.checks(),
            FormerReplicaChecks.all())
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public List<Plan> plans() {
    Plan plan =
        Plan.named("store")
            .claiming(
                "commands and transactions are atomic, strictly serializable and durable, and an id"
                    + " takes effect at most once")
            .about(
                Replicas.real(SHARD, NODES),
                RealTables.replicas(SHARD, NODES, RealTables.tiny(1)),
                Participants.real(MAP, 0, Participants.TIGHT),
                Coordinators.real(COORDINATORS, MAP, Coordinators.PATIENT),
                ConnectionPieces.real(COORDINATORS, ConnectionChecks.TINY),
                Sites.SMALL.placement(Sites.RESTLESS))
            .by(evidence())
            .atAnySize("shards are alike, and every model takes its sizes as parameters");
    return List.of(withDrivers(plan));
  }

  /**
   * The components' checks that can be added up. Progress does not compose, and a check that spares
   * its piece some kind of crash cannot vouch for it to one that does not. The checks of duplicate
   * ids wrap each replica in another machine, which the plan is not about. All those still run.
   */
  private static List<Check> evidence() {
    Stream<Check> components =
        Stream.of(
                new ReplicationChecks(),
                new TableChecks(),
                new ParticipantChecks(),
                new CoordinatorChecks(),
                new PlacementChecks(),
                new ConnectionChecks())
            .flatMap(suite -> suite.checks().stream());
    return Stream.concat(components, Stream.of(Together.onLogModels()))
        .filter(check -> check.occasion() == Check.Occasion.ALWAYS)
        .filter(check -> check.kind() != Check.Kind.PROGRESS)
        .filter(check -> check.faults().crashes().equals(Cluster.FAULTS.crashes()))
        .filter(check -> !check.name().startsWith("replication.safety.duplicate-id"))
        .toList();
  }

  /** What is taken on trust. Only which drivers these are counts here, not how much they ask. */
  private static Plan withDrivers(Plan plan) {
    return plan.assuming(
            Logs.anyClient(SHARD, NODES, new AnyLogClient.Demand(0, 0, 0)),
            "asks whatever a table could; the log's model holds real tables to the same rules")
        .assuming(
            Tables.anyClient(SHARD, NODES, new AnyTableClient.Demand(List.of(), 0, 0, 0, 0, false)),
            "asks whatever a participant could; the table's model holds real ones to the same"
                + " rules")
        .assuming(
            Shards.anyCoordinator(0, MAP, List.of(), new AnyCoordinator.Habits(0, false, false, 0)),
            "asks whatever a coordinator could; real ones are watched for honest decisions")
        .assuming(
            Shards.anyDirector(
                0, MAP, List.of(), new AnyDirector.Habits(0, false, false), List.of()),
            "orders whatever a directory could, however stale")
        .assuming(
            Sites.anyTenant(),
            "stands for the creation and erasure of a replica, which store.resharding runs for"
                + " real")
        .assuming(Placements.anyOperator(NODES, List.of(), 0), "asks for any change")
        .assuming(
            StorePieces.anyClients(COORDINATORS.subList(0, 1), List.of(List.of()), 0, false),
            "asks whatever a connection could")
        .assuming(
            ConnectionPieces.anyClients(
                COORDINATORS.subList(0, 1), List.of(AnyClient.Habits.of(0, 0))),
            "stands for the socket, the parser and the caller");
  }
}
