package dev.piecewise.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Puts a turn's arrivals of one kind next to each other, so that their handler's code is fetched
 * once for all of them. Each machine still gets its own inputs in the order that they came.
 */
final class Stages {
  /** Any further kinds share the last stage. */
  private static final int MOST = 32;

  private static final boolean OFF = Boolean.getBoolean("pw.nostages");
  private final int[] kinds = new int[MOST];
  private final List<List<Input>> stages = new ArrayList<>();
  private final Queue<Input> out;
  private int used;

  /** Stages are numbered for good, so that a number which a cell kept from before means nothing. */
  private long first;

  Stages(Queue<Input> out) {
    this.out = out;
    while (stages.size() < MOST) {
      stages.add(new ArrayList<>());
    }
  }

  void add(Input input) {
    if (OFF) {
      out.add(input);
      return;
    }
    switch (input) {
      case Input.Letter letter -> add(input, letter.to(), letter.kind());
      case Input.Message(Cell to, Object message) -> add(input, to, message.getClass().hashCode());
      case Input.Synced synced -> add(input, synced.to(), 0);
      case Reminder reminder -> add(input, reminder.cell, reminder.value.getClass().hashCode());
      case Input.Start _, Input.Chore _ -> {
        flush();
        out.add(input);
      }
    }
  }

  private void add(Input input, Cell to, int kind) {
    int stage = (int) Math.max(0, to.latestStage - first);
    while (stage < used && kinds[stage] != kind && stage < MOST - 1) {
      stage++;
    }
    if (stage == used) {
      kinds[used++] = kind;
    }
    to.latestStage = first + stage;
    stages.get(stage).add(input);
  }

  void flush() {
    for (int i = 0; i < used; i++) {
      List<Input> stage = stages.get(i);
      for (int j = 0; j < stage.size(); j++) {
        out.add(stage.get(j));
      }
      stage.clear();
    }
    first += used;
    used = 0;
  }
}
