package dev.piecewise.store.coordinator.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;

/** Brings the true map to the coordinator of its name, sooner or later. */
final class MapCourier implements Machine<Void>, Spontaneous {
  static final Interface<Void> COURIER = Interface.of("map courier", Void.class);

  private final ShardMap map;
  private boolean delivered;

  MapCourier(ShardMap map) {
    this.map = map;
  }

  @Override
  public void receive(Void nothing, Context context) {}

  @Override
  public void offer(Actions actions) {
    if (!delivered) {
      actions.will(
          "bring the map",
          context -> {
            delivered = true;
            context.send(context.self(Store.MAP_READER), map);
          });
    }
  }
}
