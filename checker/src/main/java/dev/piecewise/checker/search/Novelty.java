package dev.piecewise.checker.search;

import static dev.piecewise.checker.search.Features.mix;

import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.value.Outline;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import java.util.IdentityHashMap;

/**
 * Says what kind of state each step of one run leads to. No one way of telling states apart suits
 * every bug, so there are several, and none needs help from the user.
 */
final class Novelty {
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
    Outline outline;
  }

  private final World world;
  private final IdentityHashMap<Route, Watched> machines = new IdentityHashMap<>();
  private final long[] kinds = new long[Aspect.values().length];

  Novelty(World world) {
    this.world = world;
    lookAgain();
  }

  /** For after a crash, which changes several machines at once. */
  void lookAgain() {
    world.forEachLocal((home, _) -> look(home).lastDeed = 0);
  }

  /** A hash for each aspect, in an array that the next call overwrites. */
  long[] after(Ready step) {
    Watched known = machines.get(step.target.home);
    Outline before = known == null ? null : known.outline;
    Watched actor = look(step.target.home);
    Reaction reaction = world.lastReaction();
    long deed =
        mix(
            mix(Features.kindOf(step), staleness(step)),
            mix(kindsSent(reaction), reaction.marks.hashCode()));
    long roles = 0;
    long order = 0;
    for (Watched other : machines.values()) {
      if (other.type == actor.type) {
        roles += mix(other.outline.flags(), 1);
        order += mix(actor.outline.order(other.outline), 1);
      }
    }
    long change = before == null ? 0 : actor.outline.order(before);
    kinds[Aspect.DEEDS.ordinal()] = mix(deed, actor.lastDeed);
    kinds[Aspect.CHANGE.ordinal()] = mix(mix(deed, change), actor.outline.flags());
    kinds[Aspect.ROLES.ordinal()] = roles;
    kinds[Aspect.ORDER.ordinal()] = order;
    actor.lastDeed = reaction.emissions.isEmpty() ? actor.lastDeed : deed;
    return kinds;
  }

  private Watched look(Route home) {
    Watched watched = machines.computeIfAbsent(home, _ -> new Watched());
    Object machine = world.at(home.address(), Object.class);
    watched.type = machine == null ? Void.class : machine.getClass();
    watched.outline = new Outline(machine);
    return watched;
  }

  /** A set, as bits, since a loop that sends one message more is no news. */
  private static long kindsSent(Reaction reaction) {
    long bits = 0;
    for (Emission emission : reaction.emissions) {
      if (emission.envelope() != null) {
        bits |= 1L << (mix(0, Input.kindOf(emission.envelope().message()).hashCode()) >>> 58);
      }
    }
    return bits;
  }

  /** Whether a message's target, and its sender, have crashed since it was sent. */
  private int staleness(Ready step) {
    if (!step.isRemoteMessage()) {
      return 0;
    }
    return (world.lastCrashOf(step.target.address().node()) >= step.sentAt ? 1 : 0)
        + (world.lastCrashOf(step.fromNode) >= step.sentAt ? 2 : 0);
  }
}
