package dev.piecewise.checker.drive;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.drive.LibraryAction.Kind;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One node of an execution: what waits for it, and its clock. */
final class SimulatedNode {
  /** Far from zero, which libraries take for "never". */
  private static final Instant BOOT = Instant.parse("2000-01-01T00:00:00Z");

  /** Messages outlast a crash, since they may still be on their way. */
  final List<LibraryAction> inbox = new ArrayList<>();

  /** The same, without those that the search has given up for lost. */
  private final List<LibraryAction> deliverable = new ArrayList<>();

  private final Execution execution;
  private final int number;
  private final LibraryAction start;
  private final LibraryAction crash;
  private long nanos;

  /** Null while the node is down. */
  private Life life;

  SimulatedNode(Execution execution, int number) {
    this.execution = execution;
    this.number = number;
    start = execution.newMove(Kind.START, number, number, "");
    crash = execution.newMove(Kind.CRASH, number, number, "");
  }

  /** What must happen here before anything else but a crash can, or null. */
  LibraryAction urgent() {
    return life == null ? start : life.tasks.peek();
  }

  void post(LibraryAction delivery) {
    inbox.add(delivery);
    deliverable.add(delivery);
  }

  void addPossible(List<LibraryAction> moves) {
    LibraryAction urgent = urgent();
    if (urgent != null) {
      moves.add(urgent);
    } else {
      deliverable.removeIf(message -> message.lost || !execution.mayArrive(message));
      boolean mayCopy = !deliverable.isEmpty() && execution.mayCopy();
      for (LibraryAction message : deliverable) {
        moves.add(message);
        if (mayCopy) {
          moves.add(message.twin);
        }
      }
      if (!life.timers.isEmpty() && execution.affords(Limit.TIMERS)) {
        moves.add(life.timers.peek());
      }
      for (LibraryAction request : life.requests) {
        if (request.isOpen) {
          moves.add(request);
        }
      }
    }
    if (life != null && execution.mayCrash(number)) {
      moves.add(crash);
    }
  }

  /** This runs the library's code, and so belongs to the step that has just been taken. */
  void testRequests() {
    if (urgent() == null) {
      for (LibraryAction request : life.requests) {
        request.isOpen = request.open.getAsBoolean();
      }
    }
  }

  void take(LibraryAction libraryAction, Driver driver) {
    switch (libraryAction.kind) {
      case START -> {
        life = new Life();
        life.node = driver.start(life);
      }
      case TASK -> life.tasks.remove().action.run();
      case TIMER -> {
        execution.spend(Limit.TIMERS);
        nanos = libraryAction.dueNanos;
        life.timers.remove().action.run();
      }
      case DELIVERY -> {
        inbox.remove(libraryAction);
        deliverable.remove(libraryAction);
        life.node.receive(libraryAction.from, libraryAction.what);
      }
      case COPY -> {
        execution.spend(Limit.DUPLICATES);
        execution.noteCopyOf(libraryAction.twin);
        life.node.receive(libraryAction.from, libraryAction.what);
      }
      case REQUEST -> libraryAction.action.run();
      case CRASH -> {
        execution.spend(Limit.CRASHES);
        Driver.Node dead = life.node;
        life = null;
        dead.crash();
      }
    }
  }

  private final class Life implements Host {
    final Queue<LibraryAction> tasks = new ArrayDeque<>();
    final Queue<LibraryAction> timers =
        new PriorityQueue<>(
            Comparator.<LibraryAction>comparingLong(libraryAction -> libraryAction.dueNanos)
                .thenComparingInt(libraryAction -> libraryAction.number));
    final List<LibraryAction> requests = new ArrayList<>();
    Driver.Node node;

    @Override
    public int node() {
      return number;
    }

    @Override
    public void send(int to, Object message) {
      if (execution.isOnItsThread() && equals(life)) {
        execution.send(number, to, message);
      }
    }

    @Override
    public void submit(String name, Runnable task) {
      if (execution.isOnItsThread()) {
        tasks.add(move(Kind.TASK, name, task));
      }
    }

    @Override
    public void schedule(String name, Duration delay, Runnable task) {
      if (execution.isOnItsThread()) {
        LibraryAction timer = move(Kind.TIMER, name, task);
        timer.dueNanos =
            nanos + Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, Long.MAX_VALUE - nanos);
        timers.add(timer);
      }
    }

    @Override
    public void offer(String request, BooleanSupplier open, Runnable action) {
      if (requests.stream().anyMatch(other -> other.what.equals(request))) {
        throw execution.noteMisuse(
            new CompositionError("A trace could not tell two requests to %s apart.", request));
      } else if (execution.isOnItsThread()) {
        requests.add(move(Kind.REQUEST, request, action));
        requests.getLast().open = open;
      }
    }

    @Override
    public Clock clock() {
      InstantSource source = () -> BOOT.plusNanos(nanos);
      return source.withZone(ZoneOffset.UTC);
    }

    private LibraryAction move(Kind kind, String name, Runnable action) {
      LibraryAction libraryAction = execution.newMove(kind, number, number, name);
      libraryAction.action = action;
      return libraryAction;
    }
  }
}
