package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.UserProtocol;
import dev.piecewise.store.placement.UserReplica;
import dev.piecewise.store.placement.checks.RevokingOperator.Right;
import java.util.List;
import java.util.Optional;

/**
 * A user is deleted, or keys are guarded, for good and on every node, with or without the witness.
 */
final class UserChecks {
  private static final List<Integer> DIRECTORY = List.of(1, 2);
  private static final PlacementScenario CLUSTER =
      PlacementScenario.of(3, DIRECTORY, List.of(DIRECTORY));

  private UserChecks() {}

  static List<Check> all() {
    return List.of(
        revocation("placement.users", CLUSTER, Right.TO_LOG_IN).reachesMark("late grant refused"),
        revocation("placement.users.guards", CLUSTER, Right.TO_WRITE_PLAINLY)
            .reachesMark("late grant refused"),
        revocation(
                "placement.users.witness-away",
                CLUSTER.witnessedBy(Witnesses.READ_ONLY),
                Right.TO_LOG_IN)
            .reachesMark("users taken ahead of the topology"));
  }

  private static Check revocation(String name, PlacementScenario cluster, Right right) {
    Piece others =
        Piece.model("operator")
            .bind(_ -> new RevokingOperator(right), UserProtocol.CLIENT, Placement.CLIENT)
            .bind(_ -> new AnyReplicaSupervisor(), ReplicaLifecycle.TENANT);
    for (int node : cluster.nodes()) {
      others = others.start(UserProtocol.CLIENT.at(node));
    }
    return Check.named(name)
        .of(placementOn(cluster))
        .within(
            others
                .and(cluster.witness())
                .and(UnavailableShard.on(cluster.nodes(), 0))
                .and(
                    TablePieces.model(
                        ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY),
                        DIRECTORY,
                        TableContents.EMPTY)))
        .faults(Faults.lossy())
        .patience(30_000)
        .finishes("the right is revoked on every node", view -> isRevoked(right, view))
        .search(Search.deep(PlacementChecks.STORM, 100, 800));
  }

  private static Piece placementOn(PlacementScenario cluster) {
    Topology founding = cluster.founding();
    var settings = PlacementSettings.production(Integer.MAX_VALUE / 2, Optional.empty());
    Piece piece =
        Piece.real("placement")
            .bind(NodeAgent.blueprint(node -> settingOf(node, founding), settings))
            .bind(PlacementDirectory.blueprint(founding, settings))
            .obeying(() -> new DirectoryRules(founding))
            .bind(UserReplica.blueprint());
    for (int node : cluster.nodes()) {
      piece =
          piece
              .start(UserProtocol.replicaAt(node))
              .start(DirectoryProtocol.directoryAt(node))
              .startOn(DirectoryProtocol.HOST.at(node), NodeAgent.foundingRows(founding, node));
    }
    return piece;
  }

  private static NodeAgent.Setting settingOf(int node, Topology founding) {
    return new NodeAgent.Setting(
        founding,
        node,
        PlacementScenario.addressesOf(node),
        List.of(),
        List.of(UserProtocol.replicaAt(node).as(Placement.WATCHER)),
        List.of(),
        MarkHistory.End.STOPPED);
  }

  private static boolean isRevoked(Right right, View view) {
    return view.all(RevokingOperator.class).stream().anyMatch(RevokingOperator::isRevoked)
        && view.all(UserReplica.class).stream().noneMatch(it -> right.isIn(it.latest()));
  }
}
