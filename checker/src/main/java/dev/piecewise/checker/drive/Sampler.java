package dev.piecewise.checker.drive;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Crew;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes random runs. Each depends only on the seed and its number, and not on the threads. */
final class Sampler {
  /** A rare goal must not hang on the luck of one seed, so the search goes on for a while. */
  private static final int MORE_ROUNDS_FOR_GOALS = 8;

  private final Subject subject;
  private final Search.Deep search;
  private final Options options;
  private final Allowance allowance;
  private final Tally tally;

  Sampler(Subject subject, Search.Deep search, Options options, Allowance allowance, Tally tally) {
    this.subject = subject;
    this.search = search;
    this.options = options;
    this.allowance = allowance;
    this.tally = tally;
  }

  void run(Crew crew) {
    if (allowance.isTimed()) {
      run(crew, 0, Long.MAX_VALUE);
      return;
    }
    int round = 0;
    do {
      run(crew, round * search.runs(), (round + 1) * search.runs());
    } while (round++ < MORE_ROUNDS_FOR_GOALS
        && tally.failure() == null
        && !subject.coverage.missing().isEmpty());
  }

  private void run(Crew crew, long first, long end) {
    var next = new AtomicLong(first);
    crew.together(
        options.threads(),
        _ -> {
          // Runs that were begun are finished, so the failure with the lowest number is found.
          while (tally.failure() == null && !crew.isStopped() && !allowance.isTimeUp()) {
            allowance.takeTurn();
            long number = next.getAndIncrement();
            if (number >= end) {
              return;
            }
            tally.count(number, execute(number));
          }
        });
  }

  private Execution execute(long number) {
    var random = new SplittableRandom(new SplittableRandom(options.seed()).nextLong() + number);
    var execution = new Execution(subject, Tally.isAudited(number));
    Search.Strategy strategy = search.strategies().get((int) (number % search.strategies().size()));
    Weather weather =
        strategy == Search.Strategy.UNIFORM
            ? null
            : new Weather(subject, search.stepsEach(), random);
    while (execution.steps.size() < search.stepsEach()) {
      Move move =
          weather == null ? Weather.anyOf(execution.possible(), random) : weather.pick(execution);
      if (move == null) {
        break;
      }
      execution.take(move, random::nextInt);
    }
    return execution;
  }
}
