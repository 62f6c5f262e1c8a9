package dev.piecewise.checker.oracle.systems;

import dev.piecewise.checker.oracle.systems.Role.Kind;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The states of the machines that start at boot, without the names that a search made up. */
public record Snapshot(List<Glimpse> machines) {
  /** A machine that is not running has phase {@link #GONE}. */
  public record Glimpse(int phase, boolean flag, String acquaintance) {
    static final int GONE = -1;

    static Glimpse of(Memory memory) {
      return new Glimpse(
          memory.phase(),
          memory.flag(),
          memory
              .acquaintance()
              .map(
                  ref -> ref.face().at(ref.node(), ref.isGenerated() ? "?" : ref.name()).toString())
              .orElse(""));
    }

    @Override
    public String toString() {
      return phase + (flag ? "!" : "") + acquaintance;
    }
  }

  public static Snapshot of(List<Part> parts, Function<Ref<?>, Optional<Memory>> memoryAt) {
    return new Snapshot(
        parts.stream()
            .flatMap(part -> part.roles().stream())
            .flatMap(
                role ->
                    role.addresses().stream()
                        .limit(role.kind() == Kind.SHARED ? 1 : Long.MAX_VALUE))
            .map(
                address ->
                    memoryAt
                        .apply(address)
                        .map(Glimpse::of)
                        .orElse(new Glimpse(Glimpse.GONE, false, "")))
            .toList());
  }
}
