package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Interface;
import java.util.List;

/** The description of a piece. Its first role is its front, which the other parts talk to. */
public record Part(String name, boolean model, List<Role> roles, List<Interface<Note>> hidden) {
  public Role front() {
    return roles.getFirst();
  }

  public boolean binds(Interface<?> face) {
    return roles.stream().anyMatch(role -> role.faces().contains(face));
  }

  public boolean shows(Interface<?> face) {
    return !hidden.contains(face);
  }

  Part with(List<Role> newRoles) {
    return new Part(name, model, List.copyOf(newRoles), hidden);
  }

  @Override
  public String toString() {
    return "%n  %s hiding %s %s".formatted(name, hidden, roles);
  }
}
