package dev.piecewise.store.proof;

import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.coordinator.checks.CoordinatorPieces;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.participant.checks.ParticipantPieces;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.checks.RaftPieces;
import dev.piecewise.store.table.TableSettings;
import dev.piecewise.store.table.checks.RealTablePieces;

/** The settings of each layer, in a check of the whole store. */
record StackSettings(
    ReplicationSettings log,
    TableSettings table,
    ParticipantSettings participant,
    CoordinatorSettings coordinator) {
  private static final TableSettings TABLE =
      RealTablePieces.tiny(StoreScenario.COMMANDS_BETWEEN_SAVES);

  static final StackSettings SMALL = withLog(RaftPieces.TINY);

  /** All that a node runs is on, with numbers so small that a search meets it. */
  static final StackSettings COMPLETE =
      new StackSettings(
          RaftPieces.COMPLETE, TABLE, ParticipantPieces.COMPLETE, CoordinatorPieces.COMPLETE);

  static StackSettings withLog(ReplicationSettings log) {
    return new StackSettings(log, TABLE, ParticipantPieces.TIGHT, CoordinatorPieces.PATIENT);
  }
}
