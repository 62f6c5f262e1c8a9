package dev.piecewise.store.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.HandlerListener;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.coverage.CoverageTargets;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.node.NodeWiring;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.table.SnapshotTransfer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The checks run the protocol that a node runs: some check delivers each kind of message that a
 * node's machines take. The kinds come from the node's wiring, so a new one counts at once.
 */
class NodeMessagesTest {
  /** No node sends these until a disk has lost data, or an operator recovers the cluster. */
  private static final List<Class<?>> AFTER_A_LOSS =
      List.of(
          Log.ForceIfUnchanged.class,
          Log.SkipTo.class,
          Log.DiskRolledBack.class,
          Log.RollbackStored.class,
          ReplicaLifecycle.DiskRolledBack.class,
          ReplicaLifecycle.RollbackStored.class,
          DirectoryProtocol.Distrust.class,
          Log.HistoryDiverged.class,
          Raft.EvictDiverged.class,
          Raft.HistoryMismatch.class,
          Table.Torn.class,
          SnapshotTransfer.KeepCopy.class,
          Reconciliation.NoteLoss.class,
          Reconciliation.Poll.class,
          Reconciliation.RetractVote.class,
          ReplicaLifecycle.HistoryDiverged.class,
          DirectoryProtocol.NodesLost.class,
          DirectoryProtocol.OpenDirectory.class,
          DirectoryProtocol.ReplaceDirectory.class,
          DirectoryProtocol.RestoreTopology.class,
          DirectoryProtocol.StrayTables.class,
          DirectoryProtocol.Resume.class,
          ReplicaLifecycle.DiskVouched.class,
          Log.DiskVouched.class,
          IdentityControl.GenerationFound.class);

  private static final int BRIEF_RUNS = 16;
  private static final int BRIEF_STEPS_PER_PIECE = 500;

  @TempDir Path traces;

  @Test
  void someCheckDeliversEachKindOfMessageThatAHealthyNodeSends() {
    List<Check> checks =
        Suite.all().stream()
            .flatMap(suite -> suite.checks().stream())
            .filter(check -> check.occasion() == Check.Occasion.ALWAYS)
            .sorted(Comparator.comparing(NodeMessagesTest::realPiecesOf).reversed())
            .toList();
    var missing = new MissingKinds(checks);
    // A few runs of the widest checks find most kinds. The narrowest then look longer for the rest.
    checks.forEach(check -> missing.lookIn(briefly(check, BRIEF_RUNS)));
    checks.reversed().forEach(check -> missing.lookIn(briefly(check, 10 * BRIEF_RUNS)));
    checks.reversed().forEach(missing::lookIn);

    assertThat(missing.kinds.keySet())
        .as(
            "messages that no check delivers. Write one that does, or say why no healthy node sends"
                + " them")
        .isEmpty();
  }

  /**
   * The same pieces with no goal to insist on, and no fault that their check may have to excuse.
   */
  private static Check briefly(Check check, int runs) {
    return check
        .surroundingsFor(check.name(), check.subject(), check.environment())
        .search(
            Search.deep(
                check.search().bounds().damagedDisks(0),
                runs,
                BRIEF_STEPS_PER_PIECE * realPiecesOf(check),
                Search.Strategy.SWARM));
  }

  private static int realPiecesOf(Check check) {
    return Math.max(
        1,
        (int)
            partsOf(check)
                .filter(part -> !part.model())
                .map(PrimitivePiece::name)
                .distinct()
                .count());
  }

  private static Stream<PrimitivePiece> partsOf(Check check) {
    return check.surrounding(check.subject()).composition().parts().stream();
  }

  private final class MissingKinds {
    /** Each with the interface on which it is sent. */
    final Map<String, Interface<?>> kinds = new ConcurrentSkipListMap<>();

    /** For these, a delivery to a model does not count. The others end in files or sockets. */
    private final Set<Interface<?>> servedByRealPieces;

    MissingKinds(List<Check> checks) {
      servedByRealPieces =
          checks.stream()
              .flatMap(NodeMessagesTest::partsOf)
              .filter(part -> !part.model())
              .flatMap(PrimitivePiece::faces)
              .collect(Collectors.toSet());
      Stream.concat(
              NodeWiring.interfaces().stream(),
              Stream.of(SocketProtocol.CONNECTION, SocketProtocol.SOCKET, Store.CLIENT))
          .forEach(
              face ->
                  CoverageTargets.kindsOf(face.messages()).forEach(kind -> kinds.put(kind, face)));
      AFTER_A_LOSS.forEach(kind -> kinds.remove(kind.getName()));
    }

    void lookIn(Check check) {
      if (partsOf(check)
          .anyMatch(
              part ->
                  part.faces().anyMatch(face -> kinds.containsValue(face) && counts(part, face)))) {
        check.observedBy(this::handled).run(Options.standard().traces(traces));
      }
    }

    private boolean counts(PrimitivePiece part, Interface<?> face) {
      return !part.model() || !servedByRealPieces.contains(face);
    }

    private void handled(
        PrimitivePiece part, Class<?> machine, Object message, HandlerListener.Effects effects) {
      // A message that finds no machine is delivered to none.
      if (message != null && machine != Machine.class) {
        kinds.computeIfPresent(
            message.getClass().getName(), (_, face) -> counts(part, face) ? null : face);
      }
    }
  }
}
