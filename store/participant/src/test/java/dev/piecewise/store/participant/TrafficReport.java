package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Prints the tables of journal/held-answers.md, in virtual time. It takes minutes, so the suite
 * leaves it out: {@code mvn -q -pl store/participant -am test -Dtest=TrafficReport
 * -DexcludedGroups=}. The properties {@code mix} (a regular expression), {@code rounds} and {@code
 * seeds} choose the rows, and {@code link} is in microseconds.
 */
@Tag("long")
class TrafficReport {
  private static final int SHARDS = 256;
  private static final int SECONDS = 4;

  /** The accounts begin as they would be after so many seconds of transfers. */
  private record Mix(String name, double skew, int agedSeconds, Consumer<Traffic> second) {
    /** The ledger after a minute, with more beside it. */
    static Mix beside(String name, Consumer<Traffic> more) {
      return new Mix(name, Ledger.SKEW, 60, LEDGER.andThen(more));
    }
  }

  private static final Consumer<Traffic> LEDGER = it -> it.ledger(40_000, 10_000);

  private static final List<Mix> MIXES =
      List.of(
          new Mix("uniform keys", 0, 60, LEDGER),
          new Mix("ledger, first seconds", Ledger.SKEW, 0, LEDGER),
          Mix.beside("ledger", _ -> {}),
          new Mix("one key in all", Ledger.SKEW, 60, it -> it.ledgerWithFees(20_000, 5_000)),
          Mix.beside("moving hot spot", it -> it.moveHotSpot(20_000)),
          Mix.beside("heavy reads", it -> it.ledger(0, 70_000)),
          Mix.beside("snapshots", it -> it.snapshots(2_000)),
          Mix.beside("wide adds", it -> it.wide(20, true)),
          Mix.beside("wide reads", it -> it.wide(20, false)),
          Mix.beside("increments", it -> it.increments(1_000)),
          Mix.beside("watch loops", it -> it.watchLoops(1_000)),
          Mix.beside("a node pauses", it -> it.pauseNode(250)));

  private record Run(Mix mix, int roundMillis, int seed) {}

  @Test
  void print() {
    main();
  }

  static void main() {
    var runs = new ArrayList<Run>();
    for (int round : numbers("rounds", "8,15")) {
      for (Mix mix : MIXES) {
        for (int seed : numbers("seeds", "1")) {
          if (mix.name().matches(System.getProperty("mix", ".*"))) {
            runs.add(new Run(mix, round, seed));
          }
        }
      }
    }
    System.out.println(
        "| Round | Seed | Traffic | p50 | p99 | p99.9 | p99: transfers | reads | ten hottest |"
            + " others | Per 100 requests: over 100 ms | wounds | retries | messages | writes |"
            + " confirmations |");
    runs.parallelStream().map(TrafficReport::row).forEachOrdered(System.out::println);
  }

  private static String row(Run run) {
    Mix mix = run.mix();
    Pace pace = Pace.ofRound(run.roundMillis(), Long.getLong("link", 1_000));
    var ledger = new Ledger(run.seed(), SHARDS, pace, mix.skew(), mix.agedSeconds());
    var traffic = new Traffic(ledger);
    traffic.run(SECONDS, mix.second());
    if (Double.isFinite(ledger.waitMillis(1))) {
      assertThat(ledger.money()).isEqualTo(ledger.openingMoney);
    }
    Simulation simulation = ledger.store.simulation;
    var row =
        new StringBuilder("| %d | %d | %s |".formatted(run.roundMillis(), run.seed(), mix.name()));
    Stream.of(0.5, 0.99, 0.999).forEach(it -> row.append(cell(ledger.waitMillis(it))));
    Stream.of(Traffic.TRANSFERS, Traffic.READS, Traffic.HOTTEST, Traffic.OTHERS)
        .map(traffic.waits::get)
        .forEach(it -> row.append(it == null ? " |" : cell(it.millis(0.99))));
    Stream.of(
            ledger.waits.longerThan(100),
            simulation.marked("wounded a younger holder"),
            ledger.store.retries,
            simulation.remoteMessages,
            simulation.sent(Table.Write.class),
            simulation.sent(Table.ConfirmLeadership.class))
        .forEach(count -> row.append(cell(100.0 * count / ledger.offered)));
    return row.toString();
  }

  private static String cell(double number) {
    return Double.isFinite(number) ? " %.1f |".formatted(number) : " refused |";
  }

  private static int[] numbers(String property, String otherwise) {
    return Arrays.stream(System.getProperty(property, otherwise).split(","))
        .mapToInt(Integer::parseInt)
        .toArray();
  }
}
