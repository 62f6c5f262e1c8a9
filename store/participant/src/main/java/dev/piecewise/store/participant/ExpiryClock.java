package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether a key's time has passed, by the {@link ClockQuorum}. The leader's own clock only
 * says when to ask, and a request waits for the answer.
 */
final class ExpiryClock {
  private record Question(PendingRequest request, long atMillis) {}

  private final ClockQuorum clocks;

  /** Those that came before the present round of polls. */
  private final List<Question> polled = new ArrayList<>();

  /** Those for which that round's readings may be too old. */
  private final List<Question> unpolled = new ArrayList<>();

  /** Whether the round began after the last tick, so that the clocks have had no time for it. */
  private boolean isRoundNew;

  private boolean hasHeard;

  /** Whether all clocks have had their say, or their time for it. One alone may be slow. */
  private boolean hasHeardAll;

  /** A majority has shown this time, and no majority has since shown an earlier one. */
  private long reachedMillis = Long.MIN_VALUE;

  /** When that was heard, in elapsed time. */
  private long heardAtMillis;

  ExpiryClock(ClockQuorum clocks) {
    this.clocks = clocks;
  }

  boolean hasPassed(long atMillis) {
    return atMillis < reachedMillis;
  }

  /** The majority's time as it must be by now. It is only for what can be taken back. */
  long estimate(Context context) {
    return hasHeard ? reachedMillis + context.elapsedMillis() - heardAtMillis : Long.MIN_VALUE;
  }

  /** Its own clock may be behind, so it also goes by the others' last word. */
  boolean mayHavePassed(long atMillis, Context context) {
    return !hasHeardAll || atMillis < context.clockMillis() || atMillis < estimate(context);
  }

  boolean hasQuestions() {
    return !polled.isEmpty() || !unpolled.isEmpty();
  }

  /** The request comes back from {@link #takeAnswered} or {@link #takeUnanswered}. */
  void ask(PendingRequest request, long atMillis, Context context) {
    request.hasAskedClocks = true;
    unpolled.add(new Question(request, atMillis));
    if (polled.isEmpty()) {
      poll(context);
    }
  }

  /** A round lasts until its questions are answered, so it ends however slow the links are. */
  void poll(Context context) {
    if (polled.isEmpty() && !unpolled.isEmpty()) {
      polled.addAll(unpolled);
      unpolled.clear();
      clocks.beginRound();
      isRoundNew = true;
    }
    clocks.poll(context);
    hear(context);
  }

  /** The first majority to answer may have the slow clock, so it takes no time back by itself. */
  void hear(Context context) {
    hasHeardAll |= clocks.hasAll();
    if (clocks.hasMajority()
        && (clocks.reachedMillis() > reachedMillis || !clocks.mayHavePassed(reachedMillis - 1))) {
      hasHeard = true;
      reachedMillis = clocks.reachedMillis();
      heardAtMillis = context.elapsedMillis();
    }
  }

  List<PendingRequest> takeAnswered(Context context) {
    var answered = new ArrayList<PendingRequest>();
    do {
      if (polled.isEmpty() && !unpolled.isEmpty()) {
        poll(context);
      }
      polled.removeIf(it -> isSettled(it.atMillis()) && answered.add(it.request()));
    } while (polled.isEmpty() && !unpolled.isEmpty());
    return answered;
  }

  /**
   * Those on which the clocks that answer disagree, while the others have been silent since the
   * last tick. Their keys are not overdue yet.
   */
  List<PendingRequest> takeUnanswered() {
    boolean mayYetBeAnswered = isRoundNew && !polled.isEmpty();
    isRoundNew = false;
    if (mayYetBeAnswered || !clocks.hasMajorityOfRound()) {
      return List.of();
    }
    hasHeardAll = hasHeard;
    List<PendingRequest> requests = polled.stream().map(Question::request).toList();
    polled.clear();
    return requests;
  }

  private boolean isSettled(long atMillis) {
    return (hasPassed(atMillis) && clocks.hasMajorityOfRound()) || !clocks.mayHavePassed(atMillis);
  }
}
