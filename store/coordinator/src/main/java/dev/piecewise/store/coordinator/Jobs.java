package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The open requests, and when each is started, resent, retried or given up. A job begins a new
 * round only when its last one has ended or cannot write, so it takes effect at most once.
 */
final class Jobs {
  /** For so many times the wait before a resend, a node that answers at all is not chased. */
  private static final int TRUSTING_PERIODS = 4;

  /** Small reads do not pay for the memory that large ones have taken. */
  private static final int LIGHT_RESULT_BYTES = 4 << 10;

  /** A read that has seen so many ticks is waiting for its key. */
  private static final int SLOW_READ_TICKS = 2;

  private final Settings settings;
  private final Routes routes;
  private final Attempts attempts;
  private final AdmissionControl admission;

  /** By the number of the round's attempt. */
  private final Map<Long, Job> running = new LinkedHashMap<>();

  private final List<Job> parked = new ArrayList<>();

  private int parkedWeight;
  private long resultBytes;

  Jobs(Routes routes, Attempts attempts, AdmissionControl admission, Settings settings) {
    this.admission = admission;
    this.attempts = attempts;
    this.routes = routes;
    this.settings = settings;
  }

  int size() {
    return running.size() + parked.size();
  }

  long resultBytes() {
    return resultBytes;
  }

  boolean isAtRest() {
    return size() == 0 && parkedWeight == 0 && resultBytes == 0;
  }

  void admit(OpenRequest open, Context context) {
    Errand errand = Errand.of(open.request.command(), settings);
    if (admission.clientsResend()) {
      context.mark("admitted while clients resend");
      errand.expectTwin();
    }
    start(new Job(open, errand, attempts.age(context)), context);
  }

  private void start(Job job, Context context) {
    if (job.ticks >= settings.patienceTicks()) {
      giveUp(job, false, context);
      return;
    }
    Question question = job.errand.ask(context);
    Attempt attempt = attempts.next(context);
    if (job.errand.isStale(context)) {
      context.mark("refused: waited for too long");
      giveUp(job, false, context);
      return;
    }
    Round round = Round.of(question, attempt, job.age, routes.map(), context.self(Shard.CLIENT));
    List<Round.Call> calls = round.unanswered();
    for (Round.Call call : calls) {
      Route route = routes.of(call.slot());
      boolean hopeless = routes.isCutOff() && !job.open.request.patient();
      if (hopeless) {
        // If this shard can be reached after all, its answer ends the refusals.
        routes.noteSilence(call.slot(), context);
      }
      if (hopeless
          || route.isDown()
          || (!route.isOpen() && parkedWeight >= settings.admission().admittedWeight())) {
        context.mark("refused: shard is down");
        giveUp(job, false, context);
        return;
      }
      if (!route.isOpen()) {
        standAsideIfAway(job, call.slot());
        park(job, call.slot());
        return;
      }
    }
    if (round.mayWrite() && !job.stampChecked && attempts.mayBeStale()) {
      context.mark("checked its stamp");
      round = Round.stampCheck(attempt, calls.getFirst().slot(), context.self(Shard.CLIENT));
      calls = round.unanswered();
    }
    attempts.used(attempt);
    job.round = round;
    job.askedAtMillis = admission.nowMillis(context);
    job.roundTicks = 0;
    running.put(attempt.number(), job);
    send(job, calls, context);
  }

  void note(Attempt attempt, Citation place) {
    Job job = running.get(attempt.number());
    if (job != null && job.round.attempt().equals(attempt)) {
      job.round.note(place);
    }
  }

  void hear(Attempt attempt, Shard.Reply reply, Context context) {
    Job job = running.get(attempt.number());
    if (job == null || !job.round.attempt().equals(attempt)) {
      return;
    }
    routes.heard();
    Optional<Shard.Reply> whole = job.round.hear(reply, routes, context);
    if (reply instanceof Shard.Voted voted) {
      tellAdmission(job, voted, context);
      // A read is answered whatever its stamp.
      if (job.round instanceof Ballot || job.round.isStampCheck()) {
        attempts.voted();
      }
    }
    if (whole.isPresent()) {
      conclude(job, whole.get(), context);
    } else {
      weighResults(job, context);
    }
  }

  /**
   * After a refusal, or a look for a twin that finds none, the shard's real work is still to come.
   */
  private void tellAdmission(Job job, Shard.Voted voted, Context context) {
    if (voted.vote() instanceof Vote.Known
        && job.open.request.command() instanceof Command.RunOnce) {
      admission.metResend();
    }
    if (voted.vote() instanceof Vote.Known
        || (!(voted.vote() instanceof Vote.Refused) && !job.errand.isWary())) {
      admission.voted(
          job.open, voted.slot(), job.askedAtMillis, job.round instanceof Ballot, context);
    }
  }

  /** Each shard bounds what it reads for a round, but there are many shards and many rounds. */
  private void weighResults(Job job, Context context) {
    long more = job.round.resultBytes() - job.resultBytes;
    job.resultBytes += more;
    resultBytes += more;
    if (more > LIGHT_RESULT_BYTES
        && (resultBytes > settings.admission().resultBytes()
            || !context.tryToReserve(Coordinator.RESULT_MEMORY, more))) {
      context.mark("dropped a round that read too much");
      giveUp(job, endRound(job, context).mayWrite(), context);
    }
  }

  private void conclude(Job job, Shard.Reply reply, Context context) {
    Round round = endRound(job, context);
    boolean mayHaveWritten = round.mayWrite();
    if (reply instanceof Shard.Forgotten && mayHaveWritten) {
      context.mark("attempt forgotten");
      giveUp(job, true, context);
    } else if (reply instanceof Shard.Forgotten) {
      retry(job, context);
    } else if (round.isStampCheck()) {
      job.stampChecked = true;
      start(job, context);
    } else if (reply instanceof Shard.Voted(_, _, Vote.Refused refusal)) {
      switch (refusal) {
        case CONFLICT -> retry(job, context);
        case BUSY -> giveUp(job, false, context);
      }
    } else {
      job.ticks = job.errand.isWary() ? job.ticks : 0;
      job.errand
          .learn(reply)
          .ifPresentOrElse(answer -> answer(job, answer, context), () -> start(job, context));
    }
  }

  private void retry(Job job, Context context) {
    context.mark("retried");
    job.errand.expectTwin();
    if (job.conflicts < settings.eagerRetries()) {
      job.conflicts++;
      start(job, context);
    } else {
      park(job, Job.NO_SLOT);
    }
  }

  void tick(Context context) {
    parked.forEach(job -> job.ticks++);
    List.copyOf(running.values()).forEach(job -> tick(job, context));
    startParked(context);
  }

  private void tick(Job job, Context context) {
    job.ticks++;
    job.roundTicks++;
    if (job.roundTicks >= SLOW_READ_TICKS) {
      admission.releaseIfRead(job.open);
    }
    if (!job.answered && admission.isPastDeadline(job.open, job.ticks)) {
      answerEarly(job, context);
    }

    int overdueTicks = job.ticks - settings.patienceTicks();
    if (overdueTicks >= (job.round.mayWrite() ? settings.withdrawTicks() : 0)) {
      giveUp(job, endRound(job, context).mayWrite(), context);
    } else if (overdueTicks == 0) {
      withdraw(job, context);
    } else if (job.roundTicks >= settings.quietTicks() + 2 * admission.delayTicks()) {
      // When every answer is slow, silence says less, and asking again would only add to the work.
      chase(job, context);
    }
  }

  /** Only for requests that are safe to send again, whatever becomes of this one. */
  private void answerEarly(Job job, Context context) {
    boolean hasId = job.open.request.command() instanceof Command.RunOnce;
    if (hasId || job.open.isReadOfOneKey()) {
      context.mark("answered a shed client early");
      reply(job, hasId ? new Answer.InDoubt() : new Answer.TryAgain(), context);
    }
  }

  private void chase(Job job, Context context) {
    if (job.errand.isWary()) {
      // It waits for its twin, which has places of its own.
      admission.release(job.open);
    } else if (job.roundTicks >= settings.resendTicks() + 2 * admission.delayTicks()) {
      admission.overdue(job.open);
    }
    List<Round.Call> calls = callsToRepeat(job, context);
    int periods = job.roundTicks / settings.resendTicks();
    boolean due = job.roundTicks % settings.resendTicks() == 0 && Integer.bitCount(periods) == 1;
    for (Round.Call call : calls) {
      Route route = routes.of(call.slot());
      if (routes.responsive.include(route.leaderNode()) && periods < TRUSTING_PERIODS) {
        continue;
      }
      routes.noteSilence(call.slot(), context);
      standAsideIfAway(job, call.slot());
      // A leader that has not even answered a probe is dead or far behind. Neither needs a copy.
      if (due && !route.isSoughtFor(settings.quietTicks())) {
        context.mark("resent");
        send(job, call, context);
      }
    }
  }

  /** What has waited for too long to begin must not reach a shard through a resend either. */
  private static List<Round.Call> callsToRepeat(Job job, Context context) {
    if (job.round.mayWrite() && job.errand.isStale(context)) {
      job.round.withdraw(context);
    }
    return job.round.unanswered();
  }

  /** What waits for a shard without a leader must not keep out the work for the others. */
  private void standAsideIfAway(Job job, int slot) {
    if (routes.of(slot).isSoughtFor(settings.quietTicks() + 2 * admission.delayTicks())) {
      admission.release(job.open);
    }
  }

  /** A shard has a new leader, which has heard nothing of what the last one was asked. */
  void resendTo(int shard, Context context) {
    for (Job job : running.values()) {
      for (Round.Call call : callsToRepeat(job, context)) {
        Route route = routes.of(call.slot());
        if (route.shard() == shard) {
          job.askedAtMillis = admission.nowMillis(context);
          send(job, call, context);
        }
      }
    }
    startParked(context);
  }

  /**
   * Follows the slots that have a new owner. A ballot goes on there, since its vote may be cast
   * already; the owner refuses a part that no longer fits. A query is simply cut anew.
   */
  void reroute(ShardMap former, Context context) {
    for (Job job : List.copyOf(running.values())) {
      List<Round.Call> calls = callsToRepeat(job, context);
      if (job.round instanceof Ballot) {
        send(job, calls.stream().filter(it -> changedHands(it.slot(), former)).toList(), context);
      } else if (wasSplit(calls.getFirst().slot(), former)) {
        endRound(job, context);
        start(job, context);
      }
    }
  }

  private boolean changedHands(int slot, ShardMap former) {
    return former.ownerOf(slot).shard() != routes.map().ownerOf(slot).shard();
  }

  /** Whether the shard that had this slot has lost any. */
  private boolean wasSplit(int slot, ShardMap former) {
    int shard = former.ownerOf(slot).shard();
    return !routes.map().slotsOf(shard).equals(former.slotsOf(shard));
  }

  private void withdraw(Job job, Context context) {
    job.round.withdraw(context);
    job.roundTicks = 0;
    send(job, job.round.unanswered(), context);
  }

  private void park(Job job, int awaitedSlot) {
    job.awaitedSlot = awaitedSlot;
    parked.add(job);
    parkedWeight += job.open.weight;
  }

  private void startParked(Context context) {
    List<Job> waiting = List.copyOf(parked);
    parked.clear();
    for (Job job : waiting) {
      if (job.ticks >= settings.patienceTicks() || hasWaited(job)) {
        job.awaitedSlot = Job.NO_SLOT;
        parkedWeight -= job.open.weight;
        start(job, context);
      } else {
        standAsideIfAway(job, job.awaitedSlot);
        parked.add(job);
      }
    }
  }

  private boolean hasWaited(Job job) {
    if (job.awaitedSlot == Job.NO_SLOT) {
      return true;
    }
    Route route = routes.of(job.awaitedSlot);
    return route.isOpen() || route.isDown();
  }

  private Round endRound(Job job, Context context) {
    Round round = job.round;
    running.remove(round.attempt().number());
    round.drop(routes, context);
    job.round = null;
    resultBytes -= job.resultBytes;
    job.resultBytes = 0;
    return round;
  }

  private void send(Job job, List<Round.Call> calls, Context context) {
    for (Round.Call call : calls) {
      send(job, call, context);
    }
  }

  /** A claim that is not stale now may be by the time that it arrives, so the shard must judge. */
  private void send(Job job, Round.Call call, Context context) {
    Route route = routes.of(call.slot());
    if (job.errand.mayGoStale()
        && call.request() instanceof Shard.Prepare prepare
        && prepare.part().claim().isPresent()) {
      route.send(route.date(prepare), context);
    } else {
      route.send(call.request(), context);
    }
  }

  private void giveUp(Job job, boolean roundMayWrite, Context context) {
    boolean inDoubt = roundMayWrite || job.errand.hasWritten();
    context.mark(inDoubt ? "gave up in doubt" : "gave up cleanly");
    answer(job, inDoubt ? new Answer.InDoubt() : new Answer.TryAgain(), context);
  }

  private void answer(Job job, Answer answer, Context context) {
    context.mark("coordinated");
    admission.finish(job.open);
    if (!job.answered) {
      reply(job, answer, context);
    }
  }

  private static void reply(Job job, Answer answer, Context context) {
    job.answered = true;
    context.send(job.open.request.client(), new Store.Reply(job.open.request.tag(), answer));
  }
}
