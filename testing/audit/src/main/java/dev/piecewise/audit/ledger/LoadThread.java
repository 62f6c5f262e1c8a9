package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.Request.Try;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Pipeline;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.Resp;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One thread's share of the load. Requests arrive as a Poisson process, whatever the service does:
 * a slow answer never holds back the next request.
 */
final class LoadThread implements Pipeline.Listener<Try> {
  /** The pause before a request is sent again because it was turned away. */
  private static final long BACK_OFF_NANOS = 5_000_000;

  /** A request that has waited this long is given up, and counts as infinitely slow. */
  private static final long PATIENCE_NANOS = Ledger.PATIENCE.toNanos();

  /** The same for clients that take a refusal for an answer. */
  private static final long BRIEF_PATIENCE_NANOS = 1_000_000_000;

  /** Arrivals beyond this many open requests are dropped, and count likewise. */
  private static final int MOST_OPEN = 100_000;

  /** Waking costs more than a request does. The time that a nap adds counts as waiting. */
  private static final long NAP_NANOS = 500_000;

  private final TransferGenerator transferGenerator;
  private final Outcomes outcomes;
  private final Latencies latencies;
  private final RandomGenerator random;
  private final Traffic traffic;
  private final Routes routes;

  // Each has one fixed delay, so each stays in the order of its deadlines.
  private final Queue<Try> awaited = new ArrayDeque<>();
  private final Queue<Try> turnedAway = new ArrayDeque<>();

  // Requests that wait for a connection with room. Their waits are running.
  private final Queue<Request> unsentTransfers = new ArrayDeque<>();
  private final Queue<Request> unsentReads = new ArrayDeque<>();
  private int open;
  private static final String DROP = System.getenv("TRIAL_DROP");
  private long lookedNanos = System.nanoTime();
  private boolean drops;

  LoadThread(
      int index,
      Cluster cluster,
      TransferGenerator transferGenerator,
      Traffic traffic,
      Outcomes outcomes,
      Latencies latencies,
      RandomGenerator random)
      throws IOException {
    this.transferGenerator = transferGenerator;
    this.outcomes = outcomes;
    this.latencies = latencies;
    this.random = random;
    this.traffic = traffic;
    this.routes = new Routes(index, cluster, traffic, this);
  }

  /** Offers load from the start to the end, which may move, and waits for the last answers. */
  void run(long startNanos, LongSupplier endNanos) throws IOException {
    if (DROP != null) {
      java.nio.file.Files.writeString(java.nio.file.Path.of(DROP + ".start"), "" + (System.currentTimeMillis() + (startNanos - System.nanoTime()) / 1_000_000));
    }
    try (routes) {
      long arrivalNanos = startNanos + gapNanos(0);
      while (arrivalNanos < endNanos.getAsLong() || open > 0) {
        long nowNanos = System.nanoTime();
        while (arrivalNanos <= nowNanos && arrivalNanos < endNanos.getAsLong()) {
          offer(nextRequest(arrivalNanos));
          arrivalNanos += gapNanos(arrivalNanos - startNanos);
        }
        if (nowNanos - lookedNanos > 50_000_000 && DROP != null) {
          lookedNanos = nowNanos;
          drops = java.nio.file.Files.exists(java.nio.file.Path.of(DROP));
        }
        retry(awaited, nowNanos - traffic.habits().silence().toNanos());
        retry(turnedAway, nowNanos - BACK_OFF_NANOS);
        send(unsentTransfers, nowNanos);
        send(unsentReads, nowNanos);
        routes.exchange(nowNanos);
        // A selector waits in whole milliseconds, which would blur both arrivals and waits.
        LockSupport.parkNanos(NAP_NANOS - (System.nanoTime() - nowNanos));
      }
    }
  }

  private long gapNanos(long elapsedNanos) {
    return Math.round(
        1e9 * random.nextExponential() / traffic.requestsPerSecondAfter(elapsedNanos));
  }

  private Request nextRequest(long intendedNanos) {
    if (random.nextDouble(1 + traffic.habits().readsPerTransfer()) >= 1) {
      long now = outcomes.offered();
      long account = transferGenerator.drawAccount(random, now);
      byte[] command = Resp.encode(List.of("GET", TransferGenerator.key(account)));
      return Request.read(command, intendedNanos, transferGenerator.heat(account, now));
    }
    long number = outcomes.nextNumber();
    Transfer transfer = transferGenerator.transfer(number);
    int heat =
        transferGenerator.heat(transfer.from(), number)
            | transferGenerator.heat(transfer.to(), number);
    return Request.transfer(
        number, Resp.encode(transferGenerator.commandOf(transfer)), intendedNanos, heat);
  }

  private void offer(Request request) {
    if (++open > MOST_OPEN) {
      giveUp(request);
    } else {
      enqueue(request);
    }
  }

  private void retry(Queue<Try> tries, long sentBeforeNanos) {
    while (!tries.isEmpty() && tries.peek().sentNanos() <= sentBeforeNanos) {
      Try last = tries.remove();
      if (last.isLatest()) {
        enqueue(last.request());
      }
    }
  }

  private void enqueue(Request request) {
    request.tries++;
    (request.isRead() ? unsentReads : unsentTransfers).add(request);
  }

  private void send(Queue<Request> unsent, long nowNanos) {
    for (; !unsent.isEmpty(); unsent.remove()) {
      Request request = unsent.peek();
      if (request.finished) {
        continue;
      }
      var attempt = new Try(request, request.tries, nowNanos);
      if (drops || nowNanos - request.intendedNanos > patienceNanos()) {
        giveUp(request);
      } else if (routes.send(attempt)) {
        awaited.add(attempt);
        latencies.countTry(request);
      } else {
        return;
      }
    }
  }

  private long patienceNanos() {
    return traffic.habits().insists() ? PATIENCE_NANOS : BRIEF_PATIENCE_NANOS;
  }

  @Override
  public void replied(Try attempt, Reply reply) {
    if (reply.asksAgain()) {
      refused(attempt);
      return;
    }
    Request request = attempt.request();
    // Late answers to earlier tries are judged too: all of them must agree.
    Answer answer =
        request.isRead() ? outcomes.judgeRead(reply) : outcomes.record(request.number, reply);
    if (!request.finished) {
      finish(request, answer);
    }
  }

  /** A refused transfer is in doubt, so the audit looks it up if it is not sent again. */
  private void refused(Try attempt) {
    Request request = attempt.request();
    latencies.recordRefusal(attempt, System.nanoTime());
    if (traffic.habits().insists()) {
      cutOff(attempt);
    } else if (!request.finished) {
      finish(request, Answer.REFUSED);
    }
  }

  @Override
  public void cutOff(Try attempt) {
    if (attempt.isLatest()) {
      turnedAway.add(new Try(attempt.request(), attempt.count(), System.nanoTime()));
    }
  }

  private void giveUp(Request request) {
    finish(request, Answer.NONE);
  }

  private void finish(Request request, Answer answer) {
    request.finished = true;
    open--;
    latencies.record(request, answer, System.nanoTime());
  }
}
