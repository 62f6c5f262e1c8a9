package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.value.Outline;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import java.util.IdentityHashMap;
import java.util.Map;

/** Says what kind of state each step of one run leads to, in several ways of telling them apart. */
final class Novelty {
  static final int WAYS = 4;

  private static final class Watched {
    Class<?> type;
    long deed;
    Outline outline;
  }

  private final World world;
  private final Map<Route, Watched> machines = new IdentityHashMap<>();
  private final long[] kinds = new long[WAYS];

  Novelty(World world) {
    this.world = world;
    if (X.FEAT > 1) world.forEachLocal((home, local) -> look(home));
  }

  private Watched look(Route home) {
    Watched watched = machines.computeIfAbsent(home, _ -> new Watched());
    Object machine = world.at(home.address(), Object.class);
    watched.type = machine == null ? Void.class : machine.getClass();
    if (X.FEAT > 1) watched.outline = new Outline(machine);
    return watched;
  }

  void afterCrash() {
    world.forEachLocal((home, local) -> look(home).deed = 0);
  }

  /** Whether a message's target, and its sender, have crashed since it was sent. */
  private int staleness(Ready step) {
    if (!step.isRemoteMessage()) {
      return 0;
    }
    return (world.lastCrashOf(step.target.address().node()) >= step.sentAt ? 1 : 0)
        + (world.lastCrashOf(step.fromNode) >= step.sentAt ? 2 : 0);
  }

  long[] after(Ready step) {
    Watched before = machines.get(step.target.home);
    Outline old = before == null ? null : before.outline;
    Watched actor = look(step.target.home);
    Reaction reaction = world.lastReaction();
    long deed = Features.mix(Features.kindOf(step), staleness(step));
    long sent = 0;
    for (Emission emission : reaction.emissions) {
      sent |= 1L << (emission.envelope() == null ? 0 : Features.mix(0, Input.kindOf(emission.envelope().message()).hashCode()) >>> 58);
    }
    deed = Features.mix(Features.mix(deed, sent), reaction.marks.hashCode());
    kinds[0] = Features.mix(deed, actor.deed);
    actor.deed = sent == 0 ? actor.deed : deed;
    if (X.FEAT > 1) {
      long change = old == null ? 0 : actor.outline.order(old);
      kinds[1] = Features.mix(Features.mix(deed, change), actor.outline.flags());
      long flags = 0;
      long order = 0;
      for (Watched other : machines.values()) {
        if (other.type == actor.type) {
          flags += Features.mix(other.outline.flags(), 1);
          order += Features.mix(actor.outline.order(other.outline), 1);
        }
      }
      kinds[2] = flags;
      kinds[3] = order;
    }
    return kinds;
  }
}
