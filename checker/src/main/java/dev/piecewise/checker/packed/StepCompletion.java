package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Faults;
import java.util.ArrayList;
import java.util.List;

/** The end of each packed step: shows it to the observers, and applies the bounds on messages. */
final class StepCompletion {
  private final InternTables internTables;
  private final PackedTransition packedTransition;
  private final boolean lossy;
  private final int mostInFlight;
  private final int mostQueued;
  private final List<PackedState> scratch = new ArrayList<>();
  Successors.Sink sink;

  StepCompletion(
      InternTables internTables, SuccessorRules successorRules, PackedTransition packedTransition) {
    this.internTables = internTables;
    this.packedTransition = packedTransition;
    lossy = successorRules.network() == Faults.Network.LOSSY;
    mostInFlight = successorRules.bounds().most(Limit.IN_FLIGHT);
    mostQueued = successorRules.bounds().most(Limit.QUEUED);
  }

  void observe(PackedState next, Observation seen) {
    if (seen != internTables.nothingSeen && !internTables.closedSystem.explaining) {
      next.observers = internTables.observers(next.observers).after(seen).number;
    }
  }

  void offer(PackedState next, Observation seen) {
    packedTransition.observation = seen;
    observe(next, seen);
    if (next.letterCount <= mostInFlight && next.letterCount <= mostQueued) {
      sink.accept(next);
      return;
    }
    int queued = next.localLetterCount(internTables);
    int excess = next.letterCount - queued - mostInFlight;
    if (queued > mostQueued) {
      internTables.coverage.cutBy(Limit.QUEUED);
    } else if (excess <= 0) {
      sink.accept(next);
    } else {
      internTables.coverage.cutBy(Limit.IN_FLIGHT);
      if (lossy) {
        lose(next, queued, excess);
      }
    }
  }

  /** Offers each way to lose some more of the letters from an index on. */
  private void lose(PackedState packedState, int from, int count) {
    if (count == 0) {
      sink.accept(packedState);
      return;
    }
    while (scratch.size() < count) {
      scratch.add(new PackedState());
    }
    PackedState fewer = scratch.get(count - 1);
    for (int index = from; index + count <= packedState.letterCount; index++) {
      if (index == from || packedState.letters[index] != packedState.letters[index - 1]) {
        fewer.copyFrom(packedState);
        fewer.remove(index);
        packedTransition.lost.add(internTables.letter(packedState.letters[index]));
        lose(fewer, index, count - 1);
        packedTransition.lost.removeLast();
      }
    }
  }
}
