package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Map;

/**
 * A binding: one table of rules, under some interfaces.
 *
 * @param nodes where it starts at boot; none if it is only ever created
 * @param prepared whether it starts on a disk with its flag up
 */
public record Role(
    Kind kind,
    List<Interface<Note>> faces,
    List<Integer> nodes,
    boolean prepared,
    List<Rule> rules) {
  public enum Kind {
    PLAIN,
    STARTING,
    ACTING,
    SHARED
  }

  public Interface<Note> main() {
    return faces.getFirst();
  }

  public List<Ref<Note>> addresses() {
    return nodes.stream().map(main()::at).toList();
  }

  public Map<Bytes, Object> firstDisk() {
    return prepared ? Map.of(Puppet.FLAG, true) : Map.of();
  }

  public Puppet puppet(Memory memory) {
    return switch (kind) {
      case PLAIN -> new Puppet(rules, memory);
      case STARTING -> new Puppet.Starting(rules, memory);
      case ACTING -> new Puppet.Acting(rules, memory);
      case SHARED -> new Puppet.Shared(rules, memory, addresses());
    };
  }

  Role with(Kind newKind, List<Rule> newRules) {
    return new Role(newKind, faces, nodes, prepared, List.copyOf(newRules));
  }

  @Override
  public String toString() {
    return "%n    %s %s on %s%s %s"
        .formatted(kind, faces, nodes, prepared ? " prepared" : "", rules);
  }
}
