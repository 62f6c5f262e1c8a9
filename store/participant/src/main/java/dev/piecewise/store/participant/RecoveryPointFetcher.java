package dev.piecewise.store.participant;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks shards for their {@linkplain RecoveryPointCheck recovery points}, for all the leaders of a
 * node. Each part of a wide attempt needs the word of every other, so one question serves all the
 * requests that came before it.
 */
public final class RecoveryPointFetcher implements Machine<RecoveryPointCheck.ToFetcher> {
  public static final List<Interface<?>> INTERFACES = List.of(RecoveryPointCheck.FETCHER);

  /** That of a node's only fetcher. */
  public static final String NAME = "";

  private static final Duration TICK = Duration.ofMillis(200);

  /** A leader that still waits then has long since asked again. */
  private static final int TICKS_KEPT = 50;

  private record Tick() {}

  private static final class Errand {
    final RecoveryPointCheck.Request request;
    final List<LogDependency> origins = new ArrayList<>();

    /** The last question from before the request, whose answer is too old for it. */
    final long after;

    final long tick;
    int answers;

    Errand(RecoveryPointCheck.Request request, long after, long tick) {
      this.request = request;
      this.after = after;
      this.tick = tick;
    }
  }

  private static final class Inquiry {
    /** The oldest first. */
    final Deque<Errand> errands = new ArrayDeque<>();

    /** Where the latest request says that the shard is. */
    ShardMap.Owner owner;

    long askedInTick;
    long lastQuestion;
  }

  private final Map<Integer, Inquiry> inquiries = new TreeMap<>();
  private long questions;
  private long ticks;
  private boolean tickDue;

  public static Blueprint blueprint() {
    return new Blueprint(INTERFACES, _ -> new RecoveryPointFetcher());
  }

  @Override
  public void receive(RecoveryPointCheck.ToFetcher message, Context context) {
    switch (message) {
      case RecoveryPointCheck.Request request -> take(request, context);
      case RecoveryPointCheck.Answer answer -> hear(answer, context);
    }
    keepTime(context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    tickDue = false;
    for (Inquiry inquiry : inquiries.values()) {
      while (!inquiry.errands.isEmpty() && inquiry.errands.getFirst().tick < ticks - TICKS_KEPT) {
        inquiry.errands.removeFirst();
      }
      if (!inquiry.errands.isEmpty() && inquiry.askedInTick < ticks) {
        ask(inquiry, context);
      }
    }
    inquiries.values().removeIf(inquiry -> inquiry.errands.isEmpty());
    ticks++;
    keepTime(context);
  }

  private void take(RecoveryPointCheck.Request request, Context context) {
    var errand = new Errand(request, questions, ticks);
    for (ShardMap.Owner owner : request.shards()) {
      Inquiry inquiry = inquiries.computeIfAbsent(owner.shard(), _ -> new Inquiry());
      inquiry.owner = owner;
      inquiry.errands.add(errand);
      if (inquiry.errands.size() == 1) {
        ask(inquiry, context);
      }
    }
  }

  private void hear(RecoveryPointCheck.Answer answer, Context context) {
    Inquiry inquiry = inquiries.get(answer.origin().shard());
    if (inquiry == null || answer.incarnation() != context.incarnation()) {
      return;
    }
    while (!inquiry.errands.isEmpty() && inquiry.errands.getFirst().after < answer.number()) {
      Errand errand = inquiry.errands.removeFirst();
      if (errand.request.slots().stream()
          .noneMatch(own -> answer.unchecked().stream().anyMatch(own::overlaps))) {
        errand.origins.add(answer.origin());
      }
      if (++errand.answers == errand.request.shards().size()) {
        context.send(
            errand.request.asker(),
            new RecoveryPointCheck.Verified(errand.request.name(), errand.origins));
      }
    }
    if (inquiry.errands.isEmpty()) {
      inquiries.remove(answer.origin().shard());
    } else if (answer.number() == inquiry.lastQuestion) {
      ask(inquiry, context);
    }
  }

  private void ask(Inquiry inquiry, Context context) {
    inquiry.askedInTick = ticks;
    inquiry.lastQuestion = ++questions;
    var question =
        new RecoveryPointCheck.Question(
            context.incarnation(), questions, context.self(RecoveryPointCheck.FETCHER));
    for (int node : inquiry.owner.nodes()) {
      context.send(RecoveryPointCheck.at(node, inquiry.owner.shard()), question);
    }
  }

  private void keepTime(Context context) {
    if (!tickDue && !inquiries.isEmpty()) {
      tickDue = true;
      context.setTimer(new Tick(), TICK);
    }
  }
}
