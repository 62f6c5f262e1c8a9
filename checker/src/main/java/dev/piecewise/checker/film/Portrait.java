package dev.piecewise.checker.film;

import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.value.Sketch;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** What is at one address, as rows of text. */
final class Portrait {
  private Portrait() {}

  static Map<String, String> of(Local local) {
    return local.machine() == null ? Map.of() : Sketch.of("", local.machine());
  }

  /** With its disk, and with what a crash might leave of that where it differs. */
  static Map<String, String> of(World world, Route home, Local local) {
    var rows = new LinkedHashMap<>(of(local));
    Map<Bytes, Object> disk = world.disk(home.address());
    Map<Bytes, Object> durable = world.durableDisk(home.address());
    if (!disk.isEmpty()) {
      rows.putAll(Sketch.of("disk", new TreeMap<>(disk)));
    }
    if (!durable.equals(disk)) {
      rows.putAll(Sketch.of("synced", new TreeMap<>(durable)));
    }
    return rows;
  }
}
