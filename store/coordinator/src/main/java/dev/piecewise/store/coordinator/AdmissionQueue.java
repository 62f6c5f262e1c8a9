package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The requests that wait for room under one {@link ConcurrencyLimit}. Clients take turns, so one
 * that asks for much delays mostly itself.
 *
 * <p>A burst, a stall or a bulk load makes a long queue that does not grow while it is served, and
 * all of it waits. A queue that is long and still grows is overload, and the load of the clients
 * that wait long is <em>shed</em>: whatever of theirs is not served almost at once is refused,
 * unless it is patient. A connection replies in order, so a slow refusal would make its client
 * resend everything behind it.
 */
final class AdmissionQueue {
  /** A client's patient requests take their own turns. */
  private record Flow(Ref<?> client, boolean patient) {}

  static final int NO_SHARD = -1;

  /** The shard that the limit is for, or {@link #NO_SHARD}. */
  final int shard;

  final ConcurrencyLimit limit;

  private final Settings.Shedding shedding;
  private final int patienceTicks;

  /** The next flow to be served is first, and so is the oldest request of each. */
  private final SequencedMap<Flow, Deque<OpenRequest>> byFlow = new LinkedHashMap<>();

  /** Counted from when it was last empty. */
  private int ticks;

  private boolean servedSinceTick;

  /** How many requests could have been shed when the wait became long, or 0 while it is short. */
  private int lengthWhenLong;

  AdmissionQueue(int shard, ConcurrencyLimit limit, Settings settings) {
    this.shard = shard;
    this.limit = limit;
    shedding = settings.admission().shedding();
    patienceTicks = settings.patienceTicks();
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
      lengthWhenLong = 0;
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
    servedSinceTick = true;
    return open;
  }

  /** Hands over the requests that have waited for too long. */
  void tick(boolean clientsResend, ShedClients shed, Consumer<OpenRequest> refuse) {
    if (isEmpty()) {
      return;
    }
    ticks++;
    if (servedSinceTick) {
      servedSinceTick = false;
      shedIfOverloaded(clientsResend, shed);
    }
    byFlow.forEach(
        (flow, waiting) -> {
          boolean sheds = !flow.patient() && shed.include(flow.client());
          int mostTicks = sheds ? shedding.waitTicks() : patienceTicks;
          int before = waiting.size();
          while (!waiting.isEmpty() && waitOf(waiting.getFirst()) >= mostTicks) {
            refuse.accept(waiting.removeFirst());
          }
          if (sheds && waiting.size() < before) {
            shed.add(flow.client());
          }
        });
    byFlow.values().removeIf(Deque::isEmpty);
  }

  /**
   * It is overloaded once it has grown by a quarter since its wait became long. With resends, a
   * wait of twice that is enough, since the queue stops growing when every connection has all the
   * calls open that it may.
   */
  private void shedIfOverloaded(boolean clientsResend, ShedClients shed) {
    int longTicks = clientsResend ? shedding.longTicksWithResends() : shedding.longTicks();
    int longestWait = 0;
    int length = 0;
    var late = new ArrayList<Ref<?>>();
    for (Map.Entry<Flow, Deque<OpenRequest>> flow : byFlow.entrySet()) {
      if (!flow.getKey().patient()) {
        length += flow.getValue().size();
        int wait = waitOf(flow.getValue().getFirst());
        longestWait = Math.max(longestWait, wait);
        if (wait >= longTicks) {
          late.add(flow.getKey().client());
        }
      }
    }
    if (late.isEmpty()) {
      lengthWhenLong = 0;
    } else if (lengthWhenLong == 0) {
      lengthWhenLong = length;
    } else if (length > lengthWhenLong + lengthWhenLong / 4 + limit.value()
        || (clientsResend && longestWait >= 2 * longTicks)) {
      late.forEach(shed::add);
    }
  }

  private int waitOf(OpenRequest open) {
    return ticks - open.queuedAtTick;
  }
}
