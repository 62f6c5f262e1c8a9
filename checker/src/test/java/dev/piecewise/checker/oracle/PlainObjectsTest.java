package dev.piecewise.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.oracle.systems.ObjectProgram;
import dev.piecewise.checker.oracle.systems.ObjectProgram.Instruction;
import dev.piecewise.checker.oracle.systems.ObjectProgram.Operation;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Generated programs run in every order on plain objects, which nothing copies. The checker must
 * come to just the same results, or refuse the program for a reason that the program gives it.
 */
class PlainObjectsTest {
  private static final Interface<Integer> FACE = Interface.of("program", Integer.class);
  private static final Interface<Integer> CALLER = Interface.of("caller", Integer.class);
  private static final String PROMISE = "the result is among those allowed";
  private static final int PROCEDURES = 4;

  /** Who runs the program, and who looks at its result. */
  enum Place {
    HANDLER,
    INVARIANT,
    MONITOR
  }

  record Caller() implements Machine<Integer> {
    @Override
    public void start(Context context) {
      IntStream.range(0, PROCEDURES).forEach(number -> context.send(FACE.at(1), number));
    }

    @Override
    public void receive(Integer message, Context context) {}
  }

  record Idle() implements Machine<Integer> {
    @Override
    public void receive(Integer message, Context context) {}
  }

  static final class Runner implements Machine<Integer>, Monitor {
    final ObjectProgram program = new ObjectProgram();
    final List<List<Instruction>> procedures;

    /** Null if any result is. */
    final List<String> allowed;

    Runner(List<List<Instruction>> procedures, List<String> allowed) {
      this.procedures = procedures;
      this.allowed = allowed;
    }

    @Override
    public void receive(Integer number, Context context) {
      procedures.get(number).forEach(program::run);
      Require.that(allowed == null || allowed.contains(program.result()), PROMISE);
    }

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Delivered delivered) {
        receive((Integer) delivered.message(), null);
      }
    }
  }

  @TempDir Path traces;

  @ParameterizedTest
  @EnumSource
  void theCheckerComesToTheResultsOfPlainObjects(Place place) {
    Trials trials = Trials.run("objects in " + place, 400, seed -> compare(place, seed));

    assertThat(trials.count("same")).isGreaterThan(200);
    assertThat(trials.count("order")).isPositive();
    assertThat(trials.count("iterator")).isPositive();
  }

  private String compare(Place place, long seed) {
    var random = new Random(seed);
    List<List<Instruction>> procedures =
        Stream.generate(() -> ObjectProgram.procedure(random)).limit(PROCEDURES).toList();
    var results = new TreeSet<String>();
    addResults(procedures, List.of(), results);
    List<String> all = List.copyOf(results);
    Options options = Options.standard().threads(1).traces(traces.resolve("seed-" + seed));

    Check lenient = check(place, procedures, all);
    Result result = Trials.run(lenient, options, seed);
    if (uses(procedures, Operation.KEEP_AN_ITERATOR)
        && result.report().contains("ObjectProgram.iterator holds")) {
      return "iterator";
    } else if (uses(procedures, Operation.SHOW_THE_ORDER) && result.violation().isPresent()) {
      // A hash set promises no order, so the checker's own is as real as the JDK's.
      Violation violation = result.violation().get();
      assertThat(
              violation.kind() == Violation.Kind.NONDETERMINISM
                  || violation.promise().contains(PROMISE))
          .as(result.report())
          .isTrue();
      return "order";
    }
    assertThat(result.verdict())
        .as("%s%n%s", procedures, result.report())
        .isEqualTo(Verdict.EXHAUSTED);
    if (!uses(procedures, Operation.SHOW_THE_ORDER)) {
      Result sampled =
          Trials.run(lenient.search(Search.deep(Bounds.standard(), 20, 10)), options, seed);
      assertThat(sampled.verdict())
          .as("%s%n%s", procedures, sampled.report())
          .isEqualTo(Verdict.SAMPLED);
    }

    if (results.size() > 1) {
      results.remove(new ObjectProgram().result()); // Only an invariant sees the first state.
    }
    String forbidden = List.copyOf(results).get(random.nextInt(results.size()));
    List<String> others = all.stream().filter(it -> !it.equals(forbidden)).toList();
    Result strict = Trials.run(check(place, procedures, others), options, seed);
    assertThat(strict.violation().map(Violation::promise).orElse(""))
        .as("%s can come to %s%n%s", procedures, forbidden, strict.report())
        .contains(PROMISE);
    return "same";
  }

  private static boolean uses(List<List<Instruction>> procedures, Operation operation) {
    return procedures.stream().flatMap(List::stream).anyMatch(it -> it.operation() == operation);
  }

  private static void addResults(
      List<List<Instruction>> procedures, List<Integer> order, Set<String> results) {
    var program = new ObjectProgram();
    order.forEach(number -> procedures.get(number).forEach(program::run));
    results.add(program.result());
    for (int next = 0; next < PROCEDURES; next++) {
      if (!order.contains(next)) {
        addResults(procedures, Stream.concat(order.stream(), Stream.of(next)).toList(), results);
      }
    }
  }

  private static Check check(
      Place place, List<List<Instruction>> procedures, List<String> allowed) {
    Piece system =
        Piece.real("program")
            .bind(
                _ ->
                    place == Place.MONITOR
                        ? new Idle()
                        : new Runner(procedures, place == Place.HANDLER ? allowed : null),
                FACE)
            .bind(_ -> new Caller(), CALLER)
            .start(CALLER.at(0), FACE.at(1));
    Check check = Check.named("generated").faults(Faults.reordering());
    return switch (place) {
      case HANDLER -> check.of(system);
      case INVARIANT ->
          check
              .of(system)
              .invariant(
                  PROMISE, view -> allowed.contains(view.only(Runner.class).program.result()));
      case MONITOR -> check.of(system.watchedBy("runner", () -> new Runner(procedures, allowed)));
    };
  }
}
