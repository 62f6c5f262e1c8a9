package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Faults;
import java.util.ArrayList;
import java.util.List;

/** The end of each packed step: shows it to the observers, and applies the bounds on messages. */
final class Arrivals {
  private final Catalog catalog;
  private final Move move;
  private final boolean lossy;
  private final int mostInFlight;
  private final int mostQueued;
  private final List<State> scratch = new ArrayList<>();
  Successors.Sink sink;

  Arrivals(Catalog catalog, Rules rules, Move move) {
    this.catalog = catalog;
    this.move = move;
    lossy = rules.network() == Faults.Network.LOSSY;
    mostInFlight = rules.bounds().most(Limit.IN_FLIGHT);
    mostQueued = rules.bounds().most(Limit.QUEUED);
  }

  void offer(State next, Observation seen) {
    move.observation = seen;
    if (seen != catalog.nothingSeen && !catalog.wiring.explaining) {
      next.observers = catalog.observers(next.observers).after(seen).number;
    }
    if (next.letterCount <= mostInFlight && next.letterCount <= mostQueued) {
      sink.accept(next);
      return;
    }
    int queued = next.localLetterCount(catalog);
    int excess = next.letterCount - queued - mostInFlight;
    if (queued > mostQueued) {
      catalog.coverage.cutBy(Limit.QUEUED);
    } else if (excess <= 0) {
      sink.accept(next);
    } else {
      catalog.coverage.cutBy(Limit.IN_FLIGHT);
      if (lossy) {
        lose(next, queued, excess);
      }
    }
  }

  /** Offers each way to lose some more of the letters from an index on. */
  private void lose(State state, int from, int count) {
    if (count == 0) {
      sink.accept(state);
      return;
    }
    while (scratch.size() < count) {
      scratch.add(new State());
    }
    State fewer = scratch.get(count - 1);
    for (int index = from; index + count <= state.letterCount; index++) {
      if (index == from || state.letters[index] != state.letters[index - 1]) {
        fewer.copyFrom(state);
        fewer.remove(index);
        move.lost.add(catalog.letter(state.letters[index]));
        lose(fewer, index, count - 1);
        move.lost.removeLast();
      }
    }
  }
}
