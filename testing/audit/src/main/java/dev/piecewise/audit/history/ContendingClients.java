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
final class ContendingClients {
  private static final int LIST_CLIENTS = 16;
  private static final int TELLERS = 8;
  private static final int SCRIBES = 2;
  private static final int ACTS_PER_CONNECTION = 50;
  private static final int REST_MILLIS = 2;
  private static final int REST_AFTER_FAILURE_MILLIS = 18;

  /**
   * Readers at each node who ask seldom and wait long. A busy client is stuck from the first moment
   * of a pause, so only these put reads to a leader after it was deposed, and hear its answers.
   */
  private static final int STRAGGLERS = 32;

  private static final int LONGEST_STRAGGLE_MILLIS = 2_000;

  /** Most clients soon leave a silent node, so that work goes on elsewhere during a fault. */
  private static final Duration HASTY = Duration.ofMillis(400);

  /** The others stay, to hear what it says in the end. */
  private static final Duration PATIENT = Duration.ofSeconds(20);

  private final BooleanSupplier stopping;
  private volatile Round round;

  ContendingClients(Round first, BooleanSupplier stopping) {
    this.round = first;
    this.stopping = stopping;
  }

  void moveTo(Round next) {
    round = next;
  }

  /** The clients that hop between nodes. Each needs a thread. */
  List<Callable<Void>> clients(SplittableRandom seeds) {
    var clients = new ArrayList<Callable<Void>>();
    for (int each = 0; each < TELLERS + LIST_CLIENTS + SCRIBES; each++) {
      var random = seeds.split();
      Function<Round, ClientBehaviour> habit = habitOf(each, random);
      Duration patience = each % 4 == 0 ? PATIENT : HASTY;
      IntSupplier node = () -> round.recorder().anyNode(random);
      clients.add(new Member(habit, node, patience, () -> REST_MILLIS, stopping));
    }
    return clients;
  }

  /** The readers that stay at one node until it is removed. Each needs a thread. */
  List<Callable<Void>> readersAt(int home, SplittableRandom seeds) {
    var readers = new ArrayList<Callable<Void>>();
    BooleanSupplier done =
        () -> stopping.getAsBoolean() || !round.recorder().nodes().contains(home);
    readers.add(new Member(glancing(seeds.split()), () -> home, HASTY, () -> REST_MILLIS, done));
    for (int each = 0; each < STRAGGLERS; each++) {
      var random = seeds.split();
      IntSupplier rest = () -> random.nextInt(LONGEST_STRAGGLE_MILLIS);
      readers.add(new Member(glancing(random), () -> home, PATIENT, rest, done));
    }
    return readers;
  }

  private static Function<Round, ClientBehaviour> habitOf(int member, SplittableRandom random) {
    if (member < TELLERS) {
      return in -> new BankClient(in.recorder(), in.names(), random);
    }
    return member < TELLERS + LIST_CLIENTS
        ? in -> new ListClient(in.names(), random)
        : in -> new RegisterClient(in.names(), random);
  }

  private static Function<Round, ClientBehaviour> glancing(SplittableRandom random) {
    return in -> new ListClient(in.names(), random)::glance;
  }

  private final class Member implements Callable<Void> {
    private final Function<Round, ClientBehaviour> habitIn;
    private final IntSupplier node;
    private final Duration patience;
    private final IntSupplier restMillis;
    private final BooleanSupplier done;

    Member(
        Function<Round, ClientBehaviour> habitIn,
        IntSupplier node,
        Duration patience,
        IntSupplier restMillis,
        BooleanSupplier done) {
      this.habitIn = habitIn;
      this.node = node;
      this.patience = patience;
      this.restMillis = restMillis;
      this.done = done;
    }

    @Override
    public Void call() throws InterruptedException {
      while (!done.getAsBoolean()) {
        Round current = round;
        ClientBehaviour clientBehaviour = habitIn.apply(current);
        while (goesOn(current)) {
          visit(current, clientBehaviour);
        }
      }
      return null;
    }

    private void visit(Round current, ClientBehaviour clientBehaviour) throws InterruptedException {
      try (var connection = current.recorder().connect(node.getAsInt(), patience)) {
        for (int each = 0; each < ACTS_PER_CONNECTION && goesOn(current); each++) {
          clientBehaviour.act(connection);
          Thread.sleep(restMillis.getAsInt());
        }
      } catch (IOException _) {
        // The history has whatever was left unanswered.
        Thread.sleep(REST_AFTER_FAILURE_MILLIS + restMillis.getAsInt());
      }
    }

    private boolean goesOn(Round current) {
      return current.equals(round) && !done.getAsBoolean();
    }
  }
}
