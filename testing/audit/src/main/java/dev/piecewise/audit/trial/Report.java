package dev.piecewise.audit.trial;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.ledger.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The result of a run, as {@code audit --json} prints it.
 *
 * @param verdict {@code pass}, {@code fail} or {@code inconclusive}
 * @param operations those that got an outcome under load: the history's, and the ledger's transfers
 * @param gaps why a run without violations is inconclusive
 * @param unavailable the kinds of fault that were left out, each with what it would take
 * @param changes the splits, moves and changes of membership that ran behind the faults
 * @param ledger null if the run was cut short
 */
public record Report(
    String verdict,
    long seed,
    double seconds,
    long operations,
    List<Finding> violations,
    List<String> gaps,
    Map<String, String> unavailable,
    History history,
    Verdict ledger,
    List<Event> faults,
    List<Event> changes,
    String page) {

  public record Finding(String kind, String sentence, List<String> evidence) {}

  /**
   * The recorded clients' operations. The first three counts are of those under load.
   *
   * @param exchanges all commands, each line of a MULTI among them
   * @param replies under load, by command and gist
   */
  public record History(
      long answered,
      long refused,
      long inDoubt,
      long readBack,
      long exchanges,
      double secondsToCheck,
      Map<String, Long> replies) {}

  /** For people. */
  public List<String> lines() {
    var lines = new ArrayList<String>();
    lines.add(
        "%s: %,d operations and %d faults in %.0f s, with %d changes of placement behind them (seed %d)"
            .formatted(verdict, operations, faults.size(), seconds, changes.size(), seed));
    lines.add(
        "  history: %,d answered, %,d refused, %,d in doubt, %,d to read back; checked in %.1f s"
            .formatted(
                history.answered,
                history.refused,
                history.inDoubt,
                history.readBack,
                history.secondsToCheck));
    if (ledger != null) {
      lines.add(
          "  ledger: %,d transfers, %,d committed; %,d accounts hold %,d and opened with %,d"
              .formatted(
                  ledger.transfers(),
                  ledger.committed(),
                  ledger.accounts(),
                  ledger.money(),
                  ledger.openingMoney()));
    }
    lines.addAll(stalls());
    unavailable.forEach((kind, need) -> lines.add("NOT TRIED: " + kind + " takes " + need + "."));
    gaps.forEach(gap -> lines.add("inconclusive: " + gap));
    for (Finding violation : violations) {
      lines.add(violation.kind + ": " + violation.sentence);
      violation.evidence.forEach(exchange -> lines.add("    " + exchange));
    }
    return lines;
  }

  private List<String> stalls() {
    var lines = new ArrayList<String>();
    faults.stream()
        .filter(fault -> fault.stallMs() != null)
        .collect(groupingBy(Event::kind, TreeMap::new, toList()))
        .forEach(
            (kind, alike) -> {
              double[] stalls = alike.stream().mapToDouble(Event::stallMs).sorted().toArray();
              lines.add(
                  "  %-22s %5d %,9.0f ms %,9.0f ms"
                      .formatted(
                          kind,
                          stalls.length,
                          stalls[stalls.length / 2],
                          stalls[stalls.length - 1]));
            });
    if (!lines.isEmpty()) {
      lines.addFirst("  %-22s %5s %12s %12s".formatted("fault", "times", "median stall", "worst"));
    }
    return lines;
  }
}
