package dev.piecewise.checker.visualize;

import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.value.ObjectDump;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** What is at one address, as rows of text. */
final class MachineView {
  private MachineView() {}

  static Map<String, String> of(MachineState machineState) {
    return machineState.machine() == null ? Map.of() : ObjectDump.of("", machineState.machine());
  }

  /** With its disk, and with what a crash might leave of that where it differs. */
  static Map<String, String> of(World world, AddressOwner home, MachineState machineState) {
    var rows = new LinkedHashMap<>(of(machineState));
    Map<Bytes, Object> disk = world.disk(home.address());
    Map<Bytes, Object> durable = world.durableDisk(home.address());
    if (!disk.isEmpty()) {
      rows.putAll(ObjectDump.of("disk", new TreeMap<>(disk)));
    }
    if (!durable.equals(disk)) {
      rows.putAll(ObjectDump.of("synced", new TreeMap<>(durable)));
    }
    return rows;
  }
}
