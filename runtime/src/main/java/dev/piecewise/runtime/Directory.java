package dev.piecewise.runtime;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The machines that run on a node, by address. Finding one takes no lock. */
final class Directory {
  static final String UNDELIVERABLE = "runtime: messages to nobody";

  private final Map<Interface<?>, Binding> bindings = new HashMap<>();
  private final Map<Ref<?>, Cell> cells = new ConcurrentHashMap<>();
  private final Map<String, Map<String, Lane>> placements = new HashMap<>();

  /** Random, so that no name is used again after a restart, even on an old or empty disk. */
  private final String generatedPrefix =
      Long.toUnsignedString(new SecureRandom().nextLong(), Character.MAX_RADIX) + Ref.GENERATED;

  private Services services;
  private Lanes lanes;
  private long generated;

  Directory(List<Binding> all) {
    for (Binding binding : all) {
      if (bindings.put(binding.main(), binding) != null) {
        throw new IllegalArgumentException(binding.main() + " is bound twice");
      }
    }
    // Classes may share an interface that is the main one of neither, as two clients of a table do.
    all.forEach(binding -> binding.faces().forEach(face -> bindings.putIfAbsent(face, binding)));
  }

  /** Comes after construction, since the lanes need the directory too. */
  synchronized void runOn(Lanes nodeLanes, Services nodeServices) {
    lanes = nodeLanes;
    services = nodeServices;
  }

  /** Null if nothing runs there. */
  Cell find(Ref<?> address) {
    return cells.get(address);
  }

  Binding bindingOf(Interface<?> face) {
    Binding binding = bindings.get(face);
    if (binding == null) {
      throw new IllegalArgumentException("nothing is bound to " + face);
    }
    return binding;
  }

  /** Adds those that are not running, and returns them for the caller to start. */
  synchronized List<Cell> create(List<? extends Ref<?>> addresses) {
    var created = new ArrayList<Cell>();
    for (Ref<?> address : addresses) {
      if (address.isGenerated() || address.node() != services.node()) {
        throw new IllegalArgumentException("node " + services.node() + " cannot make " + address);
      }
      Binding binding = bindingOf(address.face());
      if (!cells.containsKey(address)) {
        created.add(add(binding, address.name(), place(binding, address.name())));
      }
    }
    return created;
  }

  /** Adds a machine with a generated name, on a neighbour's lane. */
  synchronized Cell createFresh(Binding binding, Lane neighbour) {
    return add(
        binding, generatedPrefix + Long.toString(generated++, Character.MAX_RADIX), neighbour);
  }

  synchronized void remove(Cell cell) {
    for (Interface<?> face : cell.binding.faces()) {
      cells.remove(cell.address.as(face));
    }
  }

  private Cell add(Binding binding, String name, Lane lane) {
    var cell = new Cell(binding.main().at(services.node(), name), binding, lane, services);
    for (Interface<?> face : binding.faces()) {
      cells.put(cell.address.as(face), cell);
    }
    return cell;
  }

  /** A name keeps its lane for good, so a disk never has two threads. */
  private Lane place(Binding binding, String name) {
    Map<String, Lane> placed = placements.computeIfAbsent(binding.family(), _ -> new HashMap<>());
    Lane next = lanes.inTurn(placed.size());
    return placed.computeIfAbsent(name, _ -> next);
  }
}
