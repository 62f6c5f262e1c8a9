package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.identity.lease.IdentityControl;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a node keeps on its disk besides its identity's record. */
final class NodeDisks {
  static final Bytes ORIGIN = Bytes.of("check/origin");
  static final Bytes GENERATION = Bytes.of("check/generation");

  static final Map<Bytes, Object> FOUNDED = Map.of(ORIGIN, Identity.Origin.FOUNDED);
  static final Map<Bytes, Object> EMPTY = Map.of();

  private NodeDisks() {}

  static Identity.Origin originOf(Map<Bytes, Object> disk) {
    return (Identity.Origin) disk.getOrDefault(ORIGIN, Identity.Origin.EMPTY);
  }

  static IdentityControl.InGeneration generationOn(Map<Bytes, Object> disk) {
    return (IdentityControl.InGeneration)
        disk.getOrDefault(GENERATION, new IdentityControl.InGeneration(0, List.of()));
  }

  /** A pending one counts, since that makes the node a survivor. */
  static Stream<Long> generationsOn(Host process) {
    IdentityControl.InGeneration stored = generationOn(process.durable);
    return Stream.concat(Stream.of(stored.current()), stored.pending().stream());
  }
}
