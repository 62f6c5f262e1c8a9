package dev.piecewise.checker;

import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * For the checker's own use: one instance of a monitor for each group of machines. See {@link
 * Piece#monitoredInGroups}.
 */
public final class GroupedMonitor implements Monitor {
  private final List<Monitor> instances = new ArrayList<>();
  private final ToIntFunction<Ref<?>> groupOf;

  GroupedMonitor(Supplier<? extends Monitor> factory, int groups, ToIntFunction<Ref<?>> groupOf) {
    this.groupOf = groupOf;
    while (instances.size() < groups) {
      instances.add(factory.get());
    }
  }

  /** The one that is to see what a machine does or takes. */
  public Monitor of(Ref<?> machine) {
    return instances.get(groupOf.applyAsInt(machine));
  }

  /** The instances that a monitor stands for, which is itself unless it is grouped. */
  public static List<Monitor> instancesOf(Monitor monitor) {
    return monitor instanceof GroupedMonitor grouped
        ? grouped.instances.stream().flatMap(each -> instancesOf(each).stream()).toList()
        : List.of(monitor);
  }

  /** Shows an event to all of them. */
  @Override
  public void observe(Event event) {
    instances.forEach(each -> each.observe(event));
  }
}
