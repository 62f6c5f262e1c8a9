package dev.piecewise.store.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.store.node.MachineSettings;
import dev.piecewise.store.node.Tuning;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The checks run the configuration that a node runs. Each real machine of each check is built, and
 * its settings are compared with a node's. A number may differ, unless it becomes zero or endless.
 * A flag may not, and nor may the presence of an optional part.
 */
class OneConfigurationTest {
  private static final Map<Class<?>, Object> OF_A_NODE =
      fieldsOf(MachineSettings.of(Tuning.DEFAULT, Duration.ofHours(1))).values().stream()
          .collect(Collectors.toMap(Object::getClass, settings -> settings));

  /** Waits and allowances of zero. The code behind them runs at once, so it is not off. */
  private static final Set<String> AT_ONCE =
      Set.of(
          "CoordinatorSettings.admission.shedding.backlogTicks = 0",
          "CoordinatorSettings.admission.timelyTicks = 0",
          "PlacementSettings.patience.calm = 0",
          "ReplicationSettings.retention.bytesForSilent = 0",
          "ReplicationSettings.retention.bytesForSlow = 0",
          "ReplicationSettings.retention.graceBeats = 0");

  /** The switches that some checks still use. Delete them one by one, and add none. */
  private static final Set<String> REMAINING =
      Set.of(
          "CoordinatorSettings.admission.shedding.calmTicks = 0",
          "CoordinatorSettings.admission.shedding.lookUpsPerCopy = 0",
          "CoordinatorSettings.eagerRetries = 0",
          "CoordinatorSettings.readPasses = 0",
          "ParticipantSettings.copying.pause = PT0S",
          "ParticipantSettings.limits.clientsAdvised = 0",
          "ParticipantSettings.retention = Optional.empty",
          "PlacementSettings.patience.awaitsDiskSpace = false",
          "PlacementSettings.patience.calm = Optional.empty",
          "ReplicationSettings.batching.gathered = 0",
          "ReplicationSettings.timing.demotionBeats = 0",
          "ReplicationSettings.timing.handBackDoublings = 0");

  @Test
  void noCheckHasANewSwitchAndNoneIsListedInVain() {
    var checksBySwitch = new TreeMap<String, Set<String>>();
    for (Check check : checks().toList()) {
      settingsIn(check)
          .flatMap(OneConfigurationTest::switchesIn)
          .forEach(
              it -> checksBySwitch.computeIfAbsent(it, _ -> new TreeSet<>()).add(check.name()));
    }
    assertThat(checksBySwitch.keySet()).containsAll(REMAINING);

    checksBySwitch.keySet().removeAll(REMAINING);
    assertThat(checksBySwitch).as("settings that turn code off, with their checks").isEmpty();
  }

  @Test
  void thePlanRunsEachKindOfMachineInACheckWithNothingOff() {
    assertThat(
            checks()
                .filter(check -> check.occasion() == Check.Occasion.ALWAYS)
                .map(check -> settingsIn(check).toList())
                .filter(all -> all.stream().allMatch(it -> switchesIn(it).findAny().isEmpty()))
                .flatMap(List::stream)
                .<Class<?>>map(Object::getClass))
        .containsAll(OF_A_NODE.keySet());
  }

  private static Stream<Check> checks() {
    return Suite.all().stream().flatMap(suite -> suite.checks().stream());
  }

  private static Stream<Object> settingsIn(Check check) {
    return check.surrounding(check.subject()).composition().parts().stream()
        .filter(part -> !part.model())
        .flatMap(OneConfigurationTest::machinesOf)
        .flatMap(machine -> settingsIn(machine, 2));
  }

  /** Those that others create later are built at an address of their own. */
  private static Stream<Object> machinesOf(PrimitivePiece part) {
    return Stream.concat(
        part.machines(),
        part.bindings().stream()
            .filter(it -> part.addresses().noneMatch(root -> it.faces().contains(root.face())))
            .map(it -> it.factory().apply(it.faces().getFirst().at(0, "0"))));
  }

  private static Stream<Object> settingsIn(Object holder, int depth) {
    if (OF_A_NODE.containsKey(holder.getClass())) {
      return Stream.of(holder);
    }
    return depth == 0 || !holder.getClass().getName().startsWith("dev.piecewise.store.")
        ? Stream.of()
        : fieldsOf(holder).values().stream().flatMap(part -> settingsIn(part, depth - 1));
  }

  private static Stream<String> switchesIn(Object settings) {
    var found = new ArrayList<String>();
    compare(
        settings.getClass().getSimpleName(), OF_A_NODE.get(settings.getClass()), settings, found);
    return found.stream().filter(it -> !AT_ONCE.contains(it));
  }

  private static void compare(String path, Object onNode, Object inCheck, List<String> switches) {
    if (onNode instanceof Optional<?> ours
        && inCheck instanceof Optional<?> theirs
        && ours.isPresent()
        && theirs.isPresent()) {
      compare(path, ours.get(), theirs.get(), switches);
    } else if (onNode instanceof Record) {
      Map<String, Object> theirs = fieldsOf(inCheck);
      fieldsOf(onNode)
          .forEach((name, ours) -> compare(path + "." + name, ours, theirs.get(name), switches));
    } else if (!onNode.equals(inCheck) && !isOrdinaryAmount(inCheck)) {
      switches.add(path + " = " + inCheck);
    }
  }

  private static boolean isOrdinaryAmount(Object value) {
    return switch (value) {
      case Integer number -> number > 0 && number < Integer.MAX_VALUE;
      case Long number -> number > 0 && number < Long.MAX_VALUE;
      case Duration time -> time.isPositive();
      case null, default -> false;
    };
  }

  /** Those that are not null. */
  private static Map<String, Object> fieldsOf(Object holder) {
    var values = new TreeMap<String, Object>();
    for (Field field : holder.getClass().getDeclaredFields()) {
      try {
        field.setAccessible(true);
        if (!Modifier.isStatic(field.getModifiers()) && field.get(holder) != null) {
          values.put(field.getName(), field.get(holder));
        }
      } catch (IllegalAccessException impossible) {
        throw new AssertionError(impossible);
      }
    }
    return values;
  }
}
