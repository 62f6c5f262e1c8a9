package dev.piecewise.machine;

import java.util.List;
import java.util.function.Function;

/**
 * How one kind of machine is built, and which interfaces it serves. A node and a check take the
 * same blueprint, so that neither can build the machine in a way of its own.
 *
 * @param interfaces the main one first
 * @param factory is given the new machine's address under its main interface
 */
public record Blueprint(
    List<Interface<?>> interfaces, Function<Ref<?>, ? extends Machine<?>> factory) {
  public Blueprint {
    interfaces = List.copyOf(interfaces);
  }
}
