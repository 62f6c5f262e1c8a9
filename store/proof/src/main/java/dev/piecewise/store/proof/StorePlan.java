package dev.piecewise.store.proof;

import static dev.piecewise.store.proof.StoreScenario.COORDINATORS;
import static dev.piecewise.store.proof.StoreScenario.MAP;
import static dev.piecewise.store.proof.StoreScenario.NODES;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Suite;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.model.StorePieces;
import dev.piecewise.store.contracts.table.model.AnyTableClient;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.coordinator.checks.CoordinatorChecks;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.frontend.connection.checks.ConnectionChecks;
import dev.piecewise.store.frontend.connection.model.AnySocket;
import dev.piecewise.store.frontend.connection.model.ConnectionPieces;
import dev.piecewise.store.participant.checks.ParticipantChecks;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.placement.checks.PlacementChecks;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.replication.checks.ReplicationChecks;
import dev.piecewise.store.table.checks.RealTablePieces;
import dev.piecewise.store.table.checks.TableChecks;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The argument for the whole service. Each layer, running on the model of the one below, refines
 * its own model:
 *
 * <pre>
 * replication                  refines the log model
 * table       + log model      refines the table model
 * participant + table model    refines the shard model, beside models of its peer shards
 * coordinator + shard models   refines the store model: atomic and strictly serializable
 * connection  + store model    refines the connection model: what a Redis client is promised
 * placement   + table model    refines the placement model, and erases nothing that shard models need
 * </pre>
 */
public final class StorePlan implements Suite {
  private static final String SHARD = "0";

  @Override
  public List<Check> checks() {
    return Stream.of(
            List.of(
                IntegrationChecks.onLogModels(), IdleCoordinatorCheck.check(), AdviceCheck.check()),
            FaultFreeChecks.checks(),
            IntegrationChecks.controls(),
            ReshardingChecks.checks(),
            RollbackChecks.all(),
            List.of(OldMajorityCheck.check(), ProvedRestartCheck.check(), StoreOutageCheck.check()),
            FormerReplicaChecks.all(),
            ElectorChecks.all(),
            StaleRecordChecks.all())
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
                RaftPieces.replicas(SHARD, NODES, List.of(), RaftPieces.TINY),
                RealTablePieces.replicas(SHARD, NODES, RealTablePieces.tiny(1)),
                ParticipantPieces.real(MAP, 0, ParticipantPieces.TIGHT),
                CoordinatorPieces.real(COORDINATORS, MAP, CoordinatorPieces.PATIENT),
                ConnectionPieces.real(COORDINATORS, ConnectionChecks.TINY),
                PlacementScenario.SMALL.placement(PlacementScenario.RESTLESS))
            .by(evidence())
            .atAnySize("shards are alike, and every model takes its sizes as parameters");
    return List.of(withErasures(withDrivers(plan)));
  }

  /**
   * The components' checks that can be added up. Progress does not compose, and a check that spares
   * its piece some kind of crash cannot vouch for it to one that does not. The checks of duplicate
   * ids wrap each replica in another machine, which the plan is not about, and one check of splits
   * refines the shard model without a real fetcher. All those still run.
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
    return Stream.concat(components, Stream.of(IntegrationChecks.onLogModels()))
        .filter(check -> check.occasion() == Check.Occasion.ALWAYS)
        .filter(check -> check.kind() != Check.Kind.PROGRESS)
        .filter(check -> check.faults().crashes().equals(StoreScenario.FAULTS.crashes()))
        .filter(check -> !check.name().startsWith("replication.safety.duplicate-id"))
        .filter(check -> !check.name().equals("participant.split.crashing"))
        .toList();
  }

  /** No model can predict terms, recovery points or positions in a log. */
  private static Plan withErasures(Plan plan) {
    return plan.assumingErasureHarmless(
            LogPieces.model(SHARD, NODES),
            "a table only passes a leadership's start on; whole.* and store.rollback.* run real"
                + " logs")
        .assumingErasureHarmless(
            TablePieces.model(SHARD, NODES, TableContents.EMPTY),
            "a leadership's start gives only positions and dependencies; store.log-positions and"
                + " store.rollback.* run real tables")
        .assumingErasureHarmless(
            ShardPieces.model(MAP, 0, Map.of(), ShardModel.Aging.NONE),
            "positions matter only once disks go back, and pages of entries are passed on;"
                + " whole.* and store.rollback.* run real shards");
  }

  /** What is taken on trust. Only which drivers these are counts here, not how much they ask. */
  private static Plan withDrivers(Plan plan) {
    return plan.assuming(
            CoordinatorPieces.anyAdviser(),
            "gives any advice that a leader's node could, whatever the load")
        .assuming(
            LogPieces.anyClient(SHARD, NODES, new AnyLogClient.Demand(0, 0, 0)),
            "asks whatever a table could; the log's model holds real tables to the same rules")
        .assuming(
            LogPieces.owners(List.of(Log.REPLICA.at(0, SHARD)), false),
            "lets every election go on, as placement does while one disk at most is damaged;"
                + " store.rollback runs the real one")
        .assuming(
            RaftPieces.diskProofs(SHARD, NODES),
            "proves only intact disks, as identity.proved-starts and identity.stand-ins show of the"
                + " real identity")
        .assuming(
            ParticipantPieces.instantFetchers(NODES, SHARD),
            "knows the recovery points in a few exhaustive searches, where none changes; all others"
                + " run the real one")
        .assuming(
            TablePieces.anyClient(
                SHARD, NODES, new AnyTableClient.Demand(List.of(), 0, 0, 0, 0, false)),
            "asks whatever a participant could; the table's model holds real ones to the same"
                + " rules")
        .assuming(
            ShardPieces.anyCoordinator(
                0, MAP, List.of(), new AnyCoordinator.Habits(0, false, false, 0)),
            "asks whatever a coordinator could; real ones are watched for honest decisions")
        .assuming(
            ShardPieces.anyDirector(
                0, MAP, List.of(), new AnyDirectory.Habits(0, false, false), List.of()),
            "orders whatever a directory could, however stale")
        .assuming(
            PlacementScenario.anyTenant(),
            "stands for the creation and erasure of a replica, which store.resharding runs for"
                + " real")
        .assuming(
            PlacementScenario.SMALL.witness(),
            "stands for the witnesses and each node's identity, which the checks identity.*"
                + " explore")
        .assuming(PlacementPieces.anyOperator(NODES, List.of(), 0), "asks for any change")
        .assuming(
            StorePieces.anyClients(COORDINATORS.subList(0, 1), List.of(List.of()), 0, false),
            "asks whatever a connection could")
        .assuming(
            ConnectionPieces.anyClients(
                COORDINATORS.subList(0, 1), List.of(AnySocket.Habits.of(0, 0))),
            "stands for the socket, the parser and the caller");
  }
}
