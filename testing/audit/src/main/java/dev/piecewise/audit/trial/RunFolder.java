package dev.piecewise.audit.trial;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.audit.operator.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folder of one run. The verdict is reached from {@code history/} and {@code run.json} alone,
 * the first time as any later one, and goes to {@code report.json} and {@code report.html}.
 */
public record RunFolder(Path path) {
  Path history() {
    return path.resolve("history");
  }

  Path backups() {
    return path.resolve("backups");
  }

  Path attic() {
    return path.resolve("attic");
  }

  void save(Run run) throws IOException {
    Files.writeString(path.resolve("run.json"), Json.write(run));
  }

  /**
   * Throws {@link IllegalArgumentException} if this is not the whole record of a run.
   *
   * @param marks faults that came by other means, a line for each: {@code FROM TO KIND [DETAIL]},
   *     with times in Unix seconds
   */
  public Report judge(List<String> marks) throws IOException, InterruptedException {
    if (!Files.exists(path.resolve("run.json")) || !Files.isDirectory(history())) {
      throw new IllegalArgumentException(path + " holds no finished audit");
    }
    Run run = Json.read(Files.readString(path.resolve("run.json")), Run.class);
    List<Event> faults =
        Stream.concat(run.faults().stream(), marked(marks, run))
            .sorted(Comparator.comparing(Event::from))
            .toList();

    long startNanos = System.nanoTime();
    var historyVerifier = new HistoryVerifier(history(), run.seconds(), run.retentionSeconds());
    Report.History history = historyVerifier.summary((System.nanoTime() - startNanos) / 1e9);
    List<Report.Finding> violations =
        Stream.concat(historyVerifier.violations().stream(), run.breaches().stream())
            .map(RunFolder::finding)
            .toList();
    var gaps = new ArrayList<>(historyVerifier.gaps());
    run.missed().forEach(kind -> gaps.add(kind + " found nothing to hit"));

    Path page = path.resolve("report.html").toAbsolutePath();
    var report =
        new Report(
            !violations.isEmpty() ? "fail" : gaps.isEmpty() ? "pass" : "inconclusive",
            run.seed(),
            run.seconds(),
            history.answered() + (run.ledger() == null ? 0 : run.ledger().transfers()),
            violations,
            violations.isEmpty() ? gaps : List.of(),
            run.unavailable(),
            history,
            run.ledger(),
            faults,
            run.changes(),
            page.toString());
    var plot =
        new Plot(
            report,
            historyVerifier.timeline().points(run.seconds(), Plot.POINTS),
            run.ledgerTimeline());
    Files.writeString(path.resolve("report.json"), Json.write(report));
    Files.writeString(page, plot.page());
    return report;
  }

  private static Stream<Event> marked(List<String> marks, Run run) {
    return marks.stream()
        .filter(line -> !line.isBlank())
        .map(line -> mark(line, run))
        .filter(mark -> mark.to() >= 0 && mark.from() <= run.seconds());
  }

  private static Event mark(String line, Run run) {
    String[] fields = line.strip().split("\\s+", 4);
    try {
      double origin = run.beganUnixMillis() / 1e3;
      return new Event(
          fields[2],
          fields.length > 3 ? fields[3] : "",
          Double.parseDouble(fields[0]) - origin,
          Double.parseDouble(fields[1]) - origin,
          null);
    } catch (NumberFormatException | IndexOutOfBoundsException _) {
      throw new IllegalArgumentException("'" + line + "' is not FROM TO KIND [DETAIL]");
    }
  }

  private static Report.Finding finding(Violation violation) {
    return new Report.Finding(violation.kind().name(), violation.sentence(), violation.excerpt());
  }
}
