package dev.piecewise.checker.search;

import static dev.piecewise.checker.search.StepFeatures.mix;

import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.StateAbstraction;
import dev.piecewise.checker.world.EnabledStep;
import dev.piecewise.checker.world.World;
import java.util.IdentityHashMap;

/**
 * Says what kind of state each step of one run leads to. No one way of telling states apart suits
 * every bug, so there are several, and none needs help from the user.
 */
final class StateNovelty {
  enum Aspect {
    /** What a machine just took and sent, and the last thing that it sent before. */
    DEEDS,
    /** What it just took and sent, which of its numbers rose or fell, and its flags. */
    CHANGE,
    /** The flags of all the machines of its class, such as who leads and who is in doubt. */
    ROLES,
    /** In which numbers it is ahead of the others of its class, and in which behind. */
    ORDER
  }

  private static final class Watched {
    Class<?> type;
    long lastDeed;
    StateAbstraction stateAbstraction;
  }

  private final World world;
  private final IdentityHashMap<AddressOwner, Watched> machines = new IdentityHashMap<>();
  private final long[] kinds = new long[Aspect.values().length];

  StateNovelty(World world) {
    this.world = world;
    lookAgain();
  }

  /** For after a crash, which changes several machines at once. */
  void lookAgain() {
    world.forEachLocal((home, _) -> look(home).lastDeed = 0);
  }

  /** A hash for each aspect, in an array that the next call overwrites. */
  long[] after(EnabledStep step) {
    Watched known = machines.get(step.target.home);
    StateAbstraction before = known == null ? null : known.stateAbstraction;
    Watched actor = look(step.target.home);
    HandlerEffects handlerEffects = world.lastReaction();
    long deed =
        mix(
            mix(StepFeatures.kindOf(step), staleness(step)),
            mix(kindsSent(handlerEffects), handlerEffects.marks.hashCode()));
    long roles = 0;
    long order = 0;
    for (Watched other : machines.values()) {
      if (other.type == actor.type) {
        roles += mix(other.stateAbstraction.flags(), 1);
        order += mix(actor.stateAbstraction.order(other.stateAbstraction), 1);
      }
    }
    long change = before == null ? 0 : actor.stateAbstraction.order(before);
    kinds[Aspect.DEEDS.ordinal()] = mix(deed, actor.lastDeed);
    kinds[Aspect.CHANGE.ordinal()] = mix(mix(deed, change), actor.stateAbstraction.flags());
    kinds[Aspect.ROLES.ordinal()] = roles;
    kinds[Aspect.ORDER.ordinal()] = order;
    actor.lastDeed = handlerEffects.emissions.isEmpty() ? actor.lastDeed : deed;
    return kinds;
  }

  private Watched look(AddressOwner home) {
    Watched watched = machines.computeIfAbsent(home, _ -> new Watched());
    Object machine = world.at(home.address(), Object.class);
    watched.type = machine == null ? Void.class : machine.getClass();
    watched.stateAbstraction = new StateAbstraction(machine);
    return watched;
  }

  /** A set, as bits, since a loop that sends one message more is no news. */
  private static long kindsSent(HandlerEffects handlerEffects) {
    long bits = 0;
    for (Emission emission : handlerEffects.emissions) {
      if (emission.envelope() != null) {
        bits |= 1L << (mix(0, StepInput.kindOf(emission.envelope().message()).hashCode()) >>> 58);
      }
    }
    return bits;
  }

  /** Whether a message's target, and its sender, have crashed since it was sent. */
  private int staleness(EnabledStep step) {
    if (!step.isRemoteMessage()) {
      return 0;
    }
    return (world.lastCrashOf(step.target.address().node()) >= step.sentAt ? 1 : 0)
        + (world.lastCrashOf(step.fromNode) >= step.sentAt ? 2 : 0);
  }
}
