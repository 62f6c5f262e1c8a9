package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.checker.drive.Linearizable;
import dev.piecewise.checker.drive.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A library that answers a write before it is copied, and never resends the copy. */
class DrivenRegisterTest {
  static final class Group implements Driver {
    final String[] values = new String[2];
    final Linearizable<String, String> register;
    int requestsLeft;

    Group(Run run, int requests, boolean modelThrows) {
      requestsLeft = requests;
      register =
          new Linearizable<>(
              run,
              "a register",
              null,
              (state, operation) -> {
                if (modelThrows) {
                  throw new IllegalStateException(operation);
                }
                return operation.equals("read")
                    ? new Linearizable.Effect<>(state, state)
                    : new Linearizable.Effect<>("x", "ok");
              });
    }

    @Override
    public Node start(Host host) {
      offer(host, "read", () -> values[host.node()]);
      offer(
          host,
          "write",
          () -> {
            values[host.node()] = "x";
            host.send(1 - host.node(), "x");
            return "ok";
          });
      return (_, message) -> values[host.node()] = (String) message;
    }

    private void offer(Host host, String operation, Supplier<String> answer) {
      host.offer(
          operation,
          () -> requestsLeft > 0,
          () -> {
            requestsLeft--;
            var call = register.begin(operation);
            var _ = CompletableFuture.completedFuture(answer.get()).thenAccept(call::answered);
          });
    }

    boolean agrees() {
      return Objects.equals(values[0], values[1]);
    }
  }

  private static Check check(int requests, boolean modelThrows) {
    return Check.named("test")
        .drives(new Library("theirs", 2, run -> new Group(run, requests, modelThrows)));
  }

  @Test
  void aStaleReadOfARegisterThatBeginsAsNullIsFound() {
    assertThat(violationOf(check(2, false)).kind()).isEqualTo(Violation.Kind.REFINEMENT);
  }

  @Test
  void aFutureDoesNotSwallowWhatTheModelThrows() {
    assertThat(violationOf(check(1, true)).promise())
        .isEqualTo("the model of a register throws IllegalStateException");
  }

  /** Node 0 sends each number when its timer fires, and node 1 notes what arrives. */
  static final class Counting implements Driver {
    final List<Object> heard = new ArrayList<>();

    @Override
    public Node start(Host host) {
      for (int number : host.node() == 0 ? List.of(1, 2, 3) : List.<Integer>of()) {
        host.schedule(
            "send",
            Duration.ofSeconds(number),
            () -> List.of(number, -number).forEach(it -> host.send(1, it)));
      }
      return (_, message) -> heard.add(message);
    }
  }

  @Test
  void aRunGoesOnIfLossesBringItBackWithinItsConstraints() {
    Check check =
        Check.named("test")
            .drives(new Library("theirs", 2, _ -> new Counting()))
            .faults(Faults.lossy())
            .onlyWhile("one is in flight", view -> view.inFlight() <= 1);

    assertThat(
            violationOf(
                    check.invariant(
                        "two at most", view -> view.only(Counting.class).heard.size() <= 2))
                .promise())
        .isEqualTo("two at most");
    assertThat(
            check
                .invariant("one of each pair", view -> view.only(Counting.class).heard.size() <= 3)
                .run(OPTIONS)
                .verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  @Test
  void aLostMessageIsNotInFlight() {
    Check check =
        check(1, false)
            .invariant(
                "they agree", view -> view.inFlight() > 0 || view.only(Group.class).agrees());
    assertThat(check.faults(Faults.reordering()).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
    assertThat(violationOf(check.faults(Faults.lossy())).promise()).isEqualTo("they agree");
  }

  @Test
  void aMessageThatArrivedAsACopyWasNotLostBefore() {
    Check check =
        Check.named("test")
            .drives(new Library("theirs", 2, _ -> new Counting()))
            .onlyWhile("one is in flight", view -> view.inFlight() <= 1)
            .invariant(
                "one of the pair",
                view -> !view.only(Counting.class).heard.containsAll(List.of(1, -1)))
            .reaches(
                "a run goes on after a copy",
                view -> view.only(Counting.class).heard.equals(List.of(1, 1, 2)))
            .search(Search.exhaustive(Bounds.standard().duplicates(1)));
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.EXHAUSTED);
  }
}
