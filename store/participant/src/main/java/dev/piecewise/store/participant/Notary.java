package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks shards to {@linkplain Vouching vouch} for their origins, for all the leaders of a node. Each
 * part of a wide attempt needs the word of every other, so one question serves all the requests
 * that came before it.
 */
public final class Notary implements Machine<Vouching.ToNotary> {
  public static final List<Interface<?>> INTERFACES = List.of(Vouching.NOTARY);

  private static final Duration TICK = Duration.ofMillis(200);

  /** A leader that still waits then has long since asked again. */
  private static final int TICKS_KEPT = 50;

  private record Tick() {}

  private static final class Errand {
    final Vouching.Request request;
    final List<Citation> origins = new ArrayList<>();

    /** The last question from before the request, whose answer is too old for it. */
    final long after;

    final long tick;

    Errand(Vouching.Request request, long after, long tick) {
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

  @Override
  public void receive(Vouching.ToNotary message, Context context) {
    switch (message) {
      case Vouching.Request request -> take(request, context);
      case Vouching.Answer answer -> hear(answer, context);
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

  private void take(Vouching.Request request, Context context) {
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

  private void hear(Vouching.Answer answer, Context context) {
    Inquiry inquiry = inquiries.get(answer.origin().shard());
    if (inquiry == null || answer.incarnation() != context.incarnation()) {
      return;
    }
    while (!inquiry.errands.isEmpty() && inquiry.errands.getFirst().after < answer.number()) {
      Errand errand = inquiry.errands.removeFirst();
      errand.origins.add(answer.origin());
      if (errand.origins.size() == errand.request.shards().size()) {
        context.send(
            errand.request.asker(), new Vouching.Vouched(errand.request.name(), errand.origins));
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
        new Vouching.Question(context.incarnation(), questions, context.self(Vouching.NOTARY));
    for (int node : inquiry.owner.nodes()) {
      context.send(Vouching.at(node, inquiry.owner.shard()), question);
    }
  }

  private void keepTime(Context context) {
    if (!tickDue && !inquiries.isEmpty()) {
      tickDue = true;
      context.setTimer(new Tick(), TICK);
    }
  }
}
