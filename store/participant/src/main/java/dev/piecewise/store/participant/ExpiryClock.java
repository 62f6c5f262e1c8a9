package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Tells whether a key's time has passed, by the {@link ClockQuorum}. Single clocks only say when to
 * ask, and a request waits for the answer.
 */
final class ExpiryClock {
  /** Whether some times have passed. Once it is closed, {@link #hasPassed} has the answer. */
  static final class Question {
    /** Null for a scan. */
    private final PendingRequest request;

    private final List<Long> times;
    private boolean isClosed;

    private Question(PendingRequest request, List<Long> times) {
      this.request = request;
      this.times = times;
    }

    boolean isClosed() {
      return isClosed;
    }
  }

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

  ExpiryClock(ClockQuorum clocks) {
    this.clocks = clocks;
  }

  boolean hasPassed(long atMillis) {
    return atMillis < reachedMillis;
  }

  boolean mayHavePassed(long atMillis, Context context) {
    return atMillis < latestMillis(context);
  }

  /** Its own clock may be behind, but some clock of any majority is not. */
  long latestMillis(Context context) {
    return mostOffsetMillis.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(context.clockMillis(), context.elapsedMillis() + mostOffsetMillis.getAsLong());
  }

  boolean hasQuestions() {
    return !polled.isEmpty() || !unpolled.isEmpty();
  }

  /** The request comes back from {@link #takeAnswered} or {@link #takeUnanswered}. */
  void ask(PendingRequest request, List<Long> times, Context context) {
    request.hasAskedClocks = true;
    ask(new Question(request, times), context);
  }

  Question ask(List<Long> times, Context context) {
    var question = new Question(null, times);
    ask(question, context);
    return question;
  }

  private void ask(Question question, Context context) {
    unpolled.add(question);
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
    }
  }

  List<PendingRequest> takeAnswered(Context context) {
    var answered = new ArrayList<PendingRequest>();
    do {
      if (polled.isEmpty() && !unpolled.isEmpty()) {
        poll(context);
      }
      close(it -> it.times.stream().allMatch(this::isSettled), answered);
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
    var requests = new ArrayList<PendingRequest>();
    close(_ -> true, requests);
    return requests;
  }

  private void close(Predicate<Question> which, List<PendingRequest> requests) {
    for (Question question : polled) {
      question.isClosed = which.test(question);
      if (question.isClosed && question.request != null) {
        requests.add(question.request);
      }
    }
    polled.removeIf(Question::isClosed);
  }

  private boolean isSettled(long atMillis) {
    return (hasPassed(atMillis) && clocks.hasMajorityOfRound()) || !clocks.mayHavePassed(atMillis);
  }
}
