package dev.piecewise.audit.operator;

import static dev.piecewise.audit.history.Violation.Kind.UNAVAILABLE;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The verbs that work on any cluster, near or far.
 *
 * @param target the flags that name the cluster
 * @param recovery how long anything may take once no fault is in its way
 */
public record Operator(Subcommands verbs, List<String> target, Duration recovery) {
  private static final Duration POLL = Duration.ofMillis(100);

  public Subcommands.Outcome run(List<String> words) {
    var all = new ArrayList<>(words);
    all.addAll(target);
    return verbs.run(all);
  }

  public Status status() throws IOException {
    Subcommands.Outcome outcome = run(List.of("status", "--json"));
    if (!outcome.succeeded()) {
      throw new IOException(outcome.lastWords());
    }
    return Json.read(outcome.out(), Status.class);
  }

  public Status awaitWhole() throws InterruptedException {
    return await("the cluster has not healed", Status::isWhole);
  }

  /** The first status that is as wanted. If none is in time, that is a {@link FatalViolation}. */
  public Status await(String complaint, Predicate<Status> wanted) throws InterruptedException {
    return within(recovery, wanted).orElseThrow(() -> overdue(complaint, ailments()));
  }

  /** The first status that is as wanted, if there is one in this time. */
  public Optional<Status> within(Duration time, Predicate<Status> wanted)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(time);
    while (true) {
      Optional<Status> status = statusIfAny().filter(wanted);
      if (status.isPresent() || Instant.now().isAfter(deadline)) {
        return status;
      }
      Thread.sleep(POLL);
    }
  }

  /** What the status has to say for a cluster that does not do as it should. */
  public String ailments() {
    return statusIfAny()
        .map(now -> now.isWhole() ? "all healthy, " + now.inDoubt() + " in doubt" : now.ailments())
        .orElse("there is no status");
  }

  private Optional<Status> statusIfAny() {
    try {
      return Optional.of(status());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  public FatalViolation overdue(String complaint, String obstacle) {
    return new FatalViolation(
        UNAVAILABLE,
        "%s after %d s with no fault: %s".formatted(complaint, recovery.toSeconds(), obstacle));
  }
}
