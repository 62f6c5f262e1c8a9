package dev.piecewise.audit.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Clients that contend for the keys of one round, and move on together to the next. */
final class Crowd {
  private static final int LIST_CLIENTS = 16;
  private static final int TELLERS = 8;
  private static final int ACTS_PER_CONNECTION = 50;
  private static final Duration REST = Duration.ofMillis(2);
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(20);

  /** Most clients soon leave a silent node, so that work goes on elsewhere during a fault. */
  private static final Duration HASTY = Duration.ofMillis(400);

  /** The others stay, to hear what it says in the end. */
  private static final Duration PATIENT = Duration.ofSeconds(20);

  private final BooleanSupplier stopping;
  private volatile Round round;

  Crowd(Round first, BooleanSupplier stopping) {
    this.round = first;
    this.stopping = stopping;
  }

  void moveTo(Round next) {
    round = next;
  }

  /** Each needs a thread. Most hop between nodes, and one more reader stays at each. */
  List<Callable<Void>> clients(SplittableRandom seeds) {
    var clients = new ArrayList<Callable<Void>>();
    int nodes = round.recorder().nodeCount();
    for (int each = 0; each < LIST_CLIENTS + TELLERS; each++) {
      var random = seeds.split();
      Function<Round, Habit> habit =
          each < TELLERS
              ? in -> new Teller(in.recorder(), in.names(), random)
              : in -> new ListClient(in.names(), random);
      clients.add(client(habit, () -> random.nextInt(nodes), each % 4 == 0 ? PATIENT : HASTY));
    }
    for (int node = 0; node < nodes; node++) {
      int home = node;
      var random = seeds.split();
      clients.add(client(in -> new ListClient(in.names(), random)::glance, () -> home, HASTY));
    }
    return clients;
  }

  private Callable<Void> client(
      Function<Round, Habit> habitIn, IntSupplier node, Duration patience) {
    return () -> {
      while (!stopping.getAsBoolean()) {
        Round current = round;
        Habit habit = habitIn.apply(current);
        while (current.equals(round) && !stopping.getAsBoolean()) {
          visit(current.recorder(), habit, node.getAsInt(), patience);
        }
      }
      return null;
    };
  }

  private void visit(Recorder recorder, Habit habit, int node, Duration patience)
      throws InterruptedException {
    try (var connection = recorder.connect(node, patience)) {
      for (int each = 0; each < ACTS_PER_CONNECTION && !stopping.getAsBoolean(); each++) {
        habit.act(connection);
        Thread.sleep(REST);
      }
    } catch (IOException _) {
      // The history has whatever was left unanswered.
      Thread.sleep(REST_AFTER_FAILURE);
    }
  }
}
