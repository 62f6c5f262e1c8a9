package dev.piecewise.store.node;

import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.participant.ParticipantSettings;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.table.TableSettings;
import java.time.Duration;

/**
 * What a node builds its machines with. A check may use other numbers, but may turn off nothing
 * that is on here: see {@code OneConfigurationTest}.
 */
public record MachineSettings(
    ReplicationSettings replication,
    TableSettings table,
    ParticipantSettings participant,
    CoordinatorSettings coordinator,
    ConnectionSettings connection,
    PlacementSettings placement) {
  public static MachineSettings of(Tuning tuning, Duration retention) {
    return new MachineSettings(
        tuning.replication(),
        TableSettings.savingEvery(tuning.saveEvery()),
        ParticipantSettings.production(retention),
        CoordinatorSettings.production().withRetention(retention),
        ConnectionSettings.STANDARD,
        tuning.placement().countingBytes());
  }
}
