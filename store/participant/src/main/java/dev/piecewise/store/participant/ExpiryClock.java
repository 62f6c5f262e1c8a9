package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Tells whether a key's time has passed, by the {@link ClockQuorum}. Single clocks only say when to
 * ask, and a request waits for the answer.
 */
final class ExpiryClock {
  private record Question(PendingRequest request, List<Long> times) {}

  /** Wall clocks and elapsed time are each read in whole milliseconds. */
  private static final long ROUNDING_MILLIS = 2;

  private final ClockQuorum clocks;

  /** Those that came before the present round of polls. */
  private final List<Question> polled = new ArrayList<>();

  /** Those for which that round's readings may be too old. */
  private final List<Question> unpolled = new ArrayList<>();

  /** In elapsed time. */
  private long roundBeganMillis;

  /** Whether the round began after the last tick, so that the clocks have had no time for it. */
  private boolean isRoundNew;

  private boolean isRoundAnswered = true;

  /** No right clock is further ahead of elapsed time. It is empty until a round is answered. */
  private OptionalLong mostOffsetMillis = OptionalLong.empty();

  /** A majority has shown this time, and no majority has since shown an earlier one. */
  private long reachedMillis = Long.MIN_VALUE;

  /** When that was heard, in elapsed time, and for how long it had been asked for. */
  private long heardAtMillis;

  private long roundTripMillis;

  ExpiryClock(ClockQuorum clocks) {
    this.clocks = clocks;
  }

  boolean hasPassed(long atMillis) {
    return atMillis < reachedMillis;
  }

  /**
   * The majority's time as it must be by now, which is its own clock's if that can be right. It is
   * only for what can be taken back.
   */
  long estimate(Context context) {
    if (reachedMillis == Long.MIN_VALUE) {
      return Long.MIN_VALUE;
    }
    long least = reachedMillis + context.elapsedMillis() - heardAtMillis;
    long own = context.clockMillis();
    return own >= least && own <= least + roundTripMillis + ROUNDING_MILLIS ? own : least;
  }

  /** Its own clock may be behind, but some clock of any majority is not. */
  boolean mayHavePassed(long atMillis, Context context) {
    return mostOffsetMillis.isEmpty()
        || atMillis < context.clockMillis()
        || atMillis < context.elapsedMillis() + mostOffsetMillis.getAsLong();
  }

  boolean hasQuestions() {
    return !polled.isEmpty() || !unpolled.isEmpty();
  }

  /** The request comes back from {@link #takeAnswered} or {@link #takeUnanswered}. */
  void ask(PendingRequest request, List<Long> times, Context context) {
    request.hasAskedClocks = true;
    unpolled.add(new Question(request, times));
    if (polled.isEmpty()) {
      poll(context);
    }
  }

  /** A round lasts until its questions are answered, so it ends however slow the links are. */
  void poll(Context context) {
    if (polled.isEmpty() && (isRoundAnswered || !unpolled.isEmpty())) {
      polled.addAll(unpolled);
      unpolled.clear();
      clocks.beginRound();
      roundBeganMillis = context.elapsedMillis();
      isRoundNew = true;
      isRoundAnswered = false;
    }
    clocks.poll(context);
    hear(context);
  }

  /** The first majority to answer may have the slow clock, so it takes no time back by itself. */
  void hear(Context context) {
    if (!isRoundAnswered && clocks.hasMajorityOfRound()) {
      isRoundAnswered = true;
      mostOffsetMillis =
          OptionalLong.of(clocks.latestOfRound() - roundBeganMillis + ROUNDING_MILLIS);
    }
    if (clocks.hasMajority()
        && (clocks.reachedMillis() > reachedMillis || !clocks.mayHavePassed(reachedMillis - 1))) {
      reachedMillis = clocks.reachedMillis();
      heardAtMillis = context.elapsedMillis();
      roundTripMillis = heardAtMillis - roundBeganMillis;
    }
  }

  List<PendingRequest> takeAnswered(Context context) {
    var answered = new ArrayList<PendingRequest>();
    do {
      if (polled.isEmpty() && !unpolled.isEmpty()) {
        poll(context);
      }
      polled.removeIf(
          it -> it.times().stream().allMatch(this::isSettled) && answered.add(it.request()));
    } while (polled.isEmpty() && !unpolled.isEmpty());
    return answered;
  }

  /**
   * Those on which the clocks that answer disagree, while the others have been silent since the
   * last tick. Their keys are not overdue yet.
   */
  List<PendingRequest> takeUnanswered() {
    boolean mayYetBeAnswered = isRoundNew;
    isRoundNew = false;
    if (mayYetBeAnswered || !clocks.hasMajorityOfRound()) {
      return List.of();
    }
    List<PendingRequest> requests = polled.stream().map(Question::request).toList();
    polled.clear();
    return requests;
  }

  private boolean isSettled(long atMillis) {
    return (hasPassed(atMillis) && clocks.hasMajorityOfRound()) || !clocks.mayHavePassed(atMillis);
  }
}
