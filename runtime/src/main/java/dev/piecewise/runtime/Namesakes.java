package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's machines of one name, by interface. Those of a shard mostly send to each other, so they
 * are all found in a few cache lines. Immutable.
 */
final class Namesakes {
  private final int node;
  private final Interface<?>[] faces;
  private final MachineInstance[] machines;

  private Namesakes(int node, Map<Interface<?>, MachineInstance> byFace) {
    this.node = node;
    faces = byFace.keySet().toArray(Interface<?>[]::new);
    machines = byFace.values().toArray(MachineInstance[]::new);
  }

  static Namesakes of(MachineInstance machine) {
    var byFace = new LinkedHashMap<Interface<?>, MachineInstance>();
    machine.machineBinding.faces().forEach(face -> byFace.put(face, machine));
    return new Namesakes(machine.address.node(), byFace);
  }

  /** Null if there is none. */
  MachineInstance find(Interface<?> face, int atNode) {
    if (atNode != node) {
      return null;
    }
    for (int i = 0; i < faces.length; i++) {
      if (isSame(faces[i], face)) {
        return machines[i];
      }
    }
    int equal = Arrays.asList(faces).indexOf(face);
    return equal < 0 ? null : machines[equal];
  }

  @SuppressWarnings("ReferenceEquality") // Interfaces are nearly always constants.
  private static boolean isSame(Interface<?> one, Interface<?> other) {
    return one == other;
  }

  Namesakes with(Namesakes later) {
    Map<Interface<?>, MachineInstance> byFace = toMap();
    byFace.putAll(later.toMap());
    return new Namesakes(node, byFace);
  }

  /** Null if none is left. */
  Namesakes without(MachineInstance machine) {
    Map<Interface<?>, MachineInstance> byFace = toMap();
    machine.machineBinding.faces().forEach(byFace::remove);
    return byFace.isEmpty() ? null : new Namesakes(node, byFace);
  }

  private Map<Interface<?>, MachineInstance> toMap() {
    var byFace = new LinkedHashMap<Interface<?>, MachineInstance>();
    for (int i = 0; i < faces.length; i++) {
      byFace.put(faces[i], machines[i]);
    }
    return byFace;
  }
}
