package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The requests that wait for room under one {@link ConcurrencyLimit}. Clients take turns, so one
 * that asks for much delays mostly itself.
 *
 * <p>A burst, a stall or a bulk load makes a long queue that does not grow while it is served, and
 * all of it waits. A queue that is long and still grows is overload, and the load of the clients
 * that wait long is <em>shed</em>: whatever of theirs is not served almost at once is refused.
 * Patient requests never cause that. A connection replies in order, so a slow refusal would make
 * its client resend everything behind it.
 */
final class AdmissionQueue {
  /** A client's patient requests take their own turns. */
  private record Flow(Ref<?> client, boolean patient) {}

  static final int NO_SHARD = -1;

  private static final int NEVER = -1;
  private static final int GROWTHS_IN_OVERLOAD = 3;

  /** The shard that the limit is for, or {@link #NO_SHARD}. */
  final int shard;

  final ConcurrencyLimit limit;

  private final CoordinatorSettings.Shedding shedding;
  private final int patienceTicks;
  private final long leastRunMillis;

  /** The next flow to be served is first, and so is the oldest request of each. */
  private final SequencedMap<Flow, Deque<OpenRequest>> byFlow = new LinkedHashMap<>();

  /** Counted from when it was last empty. */
  private int ticks;

  private int servedAtTick;

  /** The greatest length that counted as growth, or 0 while the wait is short. */
  private int peakLength;

  /** The most clients that have waited at once while the wait was long. */
  private int peakClients;

  private int peakTick;

  /** How often it has grown beyond its peak, with no long gap. */
  private int growths;

  AdmissionQueue(int shard, ConcurrencyLimit limit, CoordinatorSettings coordinatorSettings) {
    this.shard = shard;
    this.limit = limit;
    shedding = coordinatorSettings.admission().shedding();
    patienceTicks = coordinatorSettings.patienceTicks();
    leastRunMillis = coordinatorSettings.millisOf(coordinatorSettings.resendTicks());
  }

  boolean isForAShard() {
    return shard != NO_SHARD;
  }

  boolean isEmpty() {
    return byFlow.isEmpty();
  }

  void add(OpenRequest open) {
    if (isEmpty()) {
      ticks = 0;
      servedAtTick = NEVER;
      peakLength = 0;
    }
    open.queuedAtTick = ticks;
    var flow = new Flow(open.request.client(), open.request.patient());
    byFlow.computeIfAbsent(flow, _ -> new ArrayDeque<>(4)).add(open);
  }

  OpenRequest next() {
    Map.Entry<Flow, Deque<OpenRequest>> first = byFlow.pollFirstEntry();
    OpenRequest open = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      byFlow.putLast(first.getKey(), first.getValue());
    }
    servedAtTick = ticks;
    return open;
  }

  /** Hands over each client's oldest requests, for as long as they meet a condition. */
  void removeFirstIf(Predicate<OpenRequest> condition, Consumer<OpenRequest> refuse) {
    for (Deque<OpenRequest> waiting : byFlow.values()) {
      while (!waiting.isEmpty() && condition.test(waiting.getFirst())) {
        refuse.accept(waiting.removeFirst());
      }
    }
    byFlow.values().removeIf(Deque::isEmpty);
  }

  /** Hands over all the requests of a client. */
  void removeAllOf(Ref<?> client, Consumer<OpenRequest> refuse) {
    for (boolean patient : List.of(false, true)) {
      Deque<OpenRequest> waiting = byFlow.remove(new Flow(client, patient));
      if (waiting != null) {
        waiting.forEach(refuse);
      }
    }
  }

  /**
   * Hands over the requests that have waited for too long.
   *
   * @param length that of all the coordinator's queues together, since a bulk load moves among them
   * @param clients those that have requests in any of them, and how many
   */
  void tick(
      int length,
      Map<Ref<?>, Integer> clients,
      boolean clientsResend,
      ShedClients shed,
      Consumer<OpenRequest> refuse,
      Context context) {
    if (isEmpty()) {
      return;
    }
    if (servedAtTick == ticks++) {
      shedIfOverloaded(length, clients, clientsResend, shed);
    }
    // While a queue moves, only the first request of each client can run out of time.
    boolean stuck = ticks - servedAtTick >= patienceTicks;
    byFlow.forEach(
        (flow, waiting) -> {
          boolean sheds = shed.include(flow.client());
          int mostTicks = sheds ? shedding.waitTicks() : stuck ? patienceTicks : Integer.MAX_VALUE;
          int before = waiting.size();
          while (!waiting.isEmpty() && waitOf(waiting.getFirst()) >= mostTicks) {
            refuse.accept(waiting.removeFirst());
          }
          if (sheds && waiting.size() < before) {
            shed.add(flow.client());
          }
        });
    removeFirstIf(open -> isOutOfTime(open, context), refuse);
  }

  /** One that began with no time left would only take the place of one that has some. */
  private boolean isOutOfTime(OpenRequest first, Context context) {
    return first.deadline.hasPassedBy(-leastRunMillis, context);
  }

  /**
   * With resends, one growth of a long queue is overload. So is twice the long wait, since a queue
   * stops growing when every connection has all the calls open that it may. Without them it takes
   * several growths, since a bulk load that is heavier than the others causes one too.
   */
  private void shedIfOverloaded(
      int length, Map<Ref<?>, Integer> clients, boolean clientsResend, ShedClients shed) {
    int longTicks = clientsResend ? shedding.longTicksWithResends() : shedding.longTicks();
    int longestWait = 0;

    var late = new ArrayList<Ref<?>>();
    for (Map.Entry<Flow, Deque<OpenRequest>> flow : byFlow.entrySet()) {
      if (!flow.getKey().patient()) {

        int wait = waitOf(flow.getValue().getFirst());
        longestWait = Math.max(longestWait, wait);
        if (wait >= longTicks) {
          late.add(flow.getKey().client());
        }
      }
    }
    if (late.isEmpty()) {
      peakLength = 0;
      return;
    }
    noteClients(clients.size());
    noteLength(length);
    if (clientsResend
        ? growths > 0 || longestWait >= 2 * longTicks
        : growths >= GROWTHS_IN_OVERLOAD) {
      late.stream().filter(client -> !isModest(client, clients)).forEach(shed::add);
    }
  }

  /** Where everything is slow, even a few requests wait long. To refuse them would cure nothing. */
  private boolean isModest(Ref<?> client, Map<Ref<?>, Integer> clients) {
    return clients.size() <= shedding.few() && clients.get(client) <= shedding.few();
  }

  /** A loader that joins brings a queue as long as the others', and that is no growth. */
  private void noteClients(int clients) {
    if (peakLength == 0) {
      peakClients = clients;
    } else if (clients > peakClients) {
      peakLength = (int) ((long) peakLength * clients / peakClients);
      peakClients = clients;
    }
  }

  private void noteLength(int length) {
    int sincePeak = ticks - peakTick;
    if (peakLength == 0 || sincePeak > GROWTHS_IN_OVERLOAD * shedding.longTicks()) {
      growths = 0;
    }
    if (peakLength == 0
        || (sincePeak >= shedding.longTicks() / GROWTHS_IN_OVERLOAD
            && length > peakLength + peakLength / 8 + limit.value())) {
      growths += peakLength == 0 ? 0 : 1;
      peakLength = length;
      peakTick = ticks;
    }
  }

  private int waitOf(OpenRequest open) {
    return ticks - open.queuedAtTick;
  }
}
