package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Happening.Crashed;
import dev.piecewise.checker.oracle.naive.World.Running;
import dev.piecewise.checker.oracle.systems.Memory;
import dev.piecewise.checker.oracle.systems.Part;
import dev.piecewise.checker.oracle.systems.Puppet;
import dev.piecewise.checker.oracle.systems.Role;
import dev.piecewise.checker.oracle.systems.Role.Kind;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Who answers at which address, and how machines come and go. */
final class Cast {
  private final List<Role> roles;

  Cast(List<Part> parts) {
    roles = parts.stream().flatMap(part -> part.roles().stream()).toList();
  }

  World boot() {
    World world = World.empty();
    for (Role role : roles) {
      for (Ref<?> address : role.addresses()) {
        create(world, address);
        if (role.prepared()) {
          world.disks().put(address, Storage.prepared(role.firstDisk()));
        }
      }
    }
    return world;
  }

  boolean occupies(int node) {
    return roles.stream().anyMatch(role -> role.nodes().contains(node));
  }

  boolean isShared(Ref<?> address) {
    return roleAt(address).orElseThrow().kind() == Kind.SHARED;
  }

  Puppet puppet(World world, Ref<?> machine) {
    return roleAt(machine).orElseThrow().puppet(world.machines().get(machine).memory());
  }

  /** The key of the machine that would answer at an address. */
  Ref<?> machineAt(Ref<?> address) {
    Role role = roleAt(address).orElseThrow();
    return role.kind() == Kind.SHARED ? role.addresses().getFirst() : address.as(role.main());
  }

  /** Makes a machine, unless it runs already or belongs to some other piece. */
  void create(World world, Ref<?> address) {
    roleAt(address)
        .ifPresent(
            role -> {
              boolean started = role.kind() == Kind.PLAIN || role.kind() == Kind.SHARED;
              world
                  .machines()
                  .putIfAbsent(
                      machineAt(address), new Running(Memory.BLANK, started, Map.of(), List.of()));
            });
  }

  /** Every state that a crash can leave. */
  List<World> crash(World before, Crashed crashed) {
    int node = crashed.node();
    World world = before.copy();
    world.local().keySet().removeIf(link -> link.to().node() == node);
    world.machines().keySet().removeIf(machine -> machine.node() == node && !isShared(machine));
    world.disks().keySet().removeIf(machine -> machine.node() == node && machine.isGenerated());
    if (crashed.crash() == Crash.FOR_GOOD) {
      world.goneNodes().add(node);
    }
    for (Role role : roles) {
      if (role.nodes().contains(node) && role.kind() == Kind.SHARED) {
        tell(world, role.addresses().getFirst(), crashed);
      } else if (role.nodes().contains(node) && !world.goneNodes().contains(node)) {
        create(world, role.main().at(node));
      }
    }
    List<World> worlds = List.of(world);
    for (Ref<?> owner : world.disks().keySet()) {
      if (owner.node() == node) {
        worlds = withEachDisk(worlds, owner, world.diskOf(owner).after(crashed.crash()));
      }
    }
    return worlds;
  }

  private void tell(World world, Ref<?> model, Crashed crashed) {
    Puppet puppet = puppet(world, model);
    ((SharedModel<?>) puppet).crashed(crashed.node(), crashed.crash());
    world.machines().put(model, new Running(puppet.memory(), true, Map.of(), List.of()));
  }

  private static List<World> withEachDisk(List<World> worlds, Ref<?> owner, List<Storage> disks) {
    var all = new ArrayList<World>();
    for (World world : worlds) {
      for (Storage disk : disks) {
        World copy = world.copy();
        copy.disks().put(owner, disk);
        all.add(copy);
      }
    }
    return all;
  }

  private Optional<Role> roleAt(Ref<?> address) {
    for (Role role : roles) {
      if (role.faces().contains(address.face())) {
        return Optional.of(role);
      }
    }
    return Optional.empty();
  }
}
