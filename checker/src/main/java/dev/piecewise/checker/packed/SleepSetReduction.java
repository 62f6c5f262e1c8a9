package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;

/**
 * Saves reaching one state by every order of steps that commute. No state is left out.
 *
 * <p>Say a state was first reached by a step {@code v} that nobody observes. A step {@code u} of a
 * machine in a lower slot, to which {@code v} sent nothing, was possible before {@code v} too, and
 * {@code v} is still possible after it. So {@code u} is not taken now. Of all the shortest ways
 * into a state, the one whose last step has the highest slot is never skipped: skipping it would
 * show a way with a higher one.
 */
final class SleepSetReduction {
  /**
   * What a step touches.
   *
   * @param bit its machine's slot as a bit, or 0 if it must never be skipped
   * @param putsToSleep the slots whose steps may be skipped right after it
   */
  record Footprint(int bit, int putsToSleep, int localSends, int remoteSends) {
    static Footprint of(int slot, HandlerOutcome.Effect[] effects, Observation seen) {
      int lower = slot < Integer.SIZE ? (1 << slot) - 1 : -1;
      int remote = 0;
      for (HandlerOutcome.Effect effect : effects) {
        if (effect.letter() == null) {
          return new Footprint(0, 0, 0, 0);
        }
        lower &= ~bitOf(effect.target().slot);
        remote += effect.letter().remote() ? 1 : 0;
      }
      return new Footprint(
          bitOf(slot), seen.sightings.isEmpty() ? lower : 0, effects.length - remote, remote);
    }
  }

  private final InternTables internTables;
  private final boolean enabled;
  private final int mostInFlight;
  private final int mostQueued;

  SleepSetReduction(InternTables internTables, SuccessorRules successorRules) {
    this.internTables = internTables;
    // A constraint might stop the search between the two steps of the other order.
    enabled =
        successorRules.reductions()
            && !successorRules.calm()
            && internTables.closedSystem.check.constraints().isEmpty();
    mostInFlight = successorRules.bounds().most(Limit.IN_FLIGHT);
    mostQueued = successorRules.bounds().most(Limit.QUEUED);
  }

  static int bitOf(int slot) {
    return slot < Integer.SIZE ? 1 << slot : 0;
  }

  /** The slots whose steps are all redundant, whatever they do. They were all run before. */
  int whollyRedundant(PackedState packedState) {
    boolean unbounded = mostInFlight == Bounds.UNLIMITED && mostQueued == Bounds.UNLIMITED;
    return unbounded && !internTables.anyCreation ? packedState.asleep : 0;
  }

  int asleepAfter(Footprint step) {
    return enabled ? step.putsToSleep : 0;
  }

  /** In the other order one more message may be waiting, and that must fit the bounds too. */
  boolean isRedundant(PackedState packedState, Footprint step) {
    if ((packedState.asleep & step.bit) == 0) {
      return false;
    }
    int queued = packedState.localLetterCount(internTables);
    return queued + step.localSends < mostQueued
        && packedState.letterCount - queued + step.remoteSends < mostInFlight;
  }
}
