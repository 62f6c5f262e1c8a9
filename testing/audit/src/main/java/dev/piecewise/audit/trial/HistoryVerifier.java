package dev.piecewise.audit.trial;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.piecewise.audit.history.Exchange;
import dev.piecewise.audit.history.HistoryChecker;
import dev.piecewise.audit.history.HistoryFile;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Checks a saved history, several rounds at a time, and counts what is in it. */
final class HistoryVerifier {
  private static final long MEMORY_FOR_A_ROUND_BYTES = 600L << 20;
  private static final int MOST_THREADS = 8;
  private static final int SHOWN_OF_EACH_KIND = 3;

  /** A pass means little unless each of these was seen at least so often under the faults. */
  private static final Map<String, Integer> ENOUGH =
      Map.of(
          "APPEND answered",
          500,
          "MGET answered",
          500,
          "EXEC answered",
          500,
          "EXEC null",
          10,
          "DEL answered",
          10,
          "EXEC EXECABORT",
          10,
          "TXN COMMITTED",
          200,
          "TXN DECLINED",
          20,
          "TXN IDREUSED",
          10);

  private final long loadEndNanos;
  private final Integer retentionSeconds;
  private final Timeline timeline = new Timeline();
  private final List<Violation> violations = new ArrayList<>();
  private final SortedMap<String, Long> replies = new TreeMap<>();
  private long exchanges;
  private long answered;
  private long refused;
  private long inDoubt;
  private long readBack;

  /** What was sent after {@code loadSeconds} is the reading back. The retention may be null. */
  HistoryVerifier(Path history, double loadSeconds, Integer retentionSeconds)
      throws IOException, InterruptedException {
    this.retentionSeconds = retentionSeconds;
    loadEndNanos = (long) (loadSeconds * 1e9);
    Runtime runtime = Runtime.getRuntime();
    long room =
        Math.min(runtime.maxMemory() / MEMORY_FOR_A_ROUND_BYTES, runtime.availableProcessors());
    try (var threads = Executors.newFixedThreadPool(Math.clamp(room, 1, MOST_THREADS))) {
      List<Path> rounds = HistoryFile.allIn(history);
      List<Future<List<Violation>>> checks =
          rounds.stream().map(round -> threads.submit(() -> check(round))).toList();
      for (int at = 0; at < rounds.size(); at++) {
        try {
          violations.addAll(checks.get(at).get());
        } catch (ExecutionException failure) {
          threads.shutdownNow();
          throw new IllegalArgumentException(
              rounds.get(at) + " cannot be checked: " + failure.getCause(), failure);
        }
      }
    }
  }

  private List<Violation> check(Path round) throws IOException {
    List<Exchange> history = HistoryFile.read(round);
    count(history);
    return HistoryChecker.check(withoutForgetting(history));
  }

  /** A dated id may be forgotten once the retention time has passed since it was first sent. */
  private List<Exchange> withoutForgetting(List<Exchange> history) {
    if (retentionSeconds == null) {
      return history;
    }
    Map<String, Long> firstSentNanos =
        history.stream()
            .filter(Exchange::hasDatedId)
            .collect(toMap(each -> each.command().get(1), Exchange::sentNanos, Math::min));
    long keptNanos = TimeUnit.SECONDS.toNanos(retentionSeconds);
    return history.stream()
        .filter(
            each ->
                !each.missesDatedId()
                    || each.answeredNanos() - firstSentNanos.get(each.command().get(1))
                        <= keptNanos)
        .toList();
  }

  private synchronized void count(List<Exchange> history) {
    exchanges += history.size();
    for (Exchange each : history) {
      if (!each.isOperation()) {
        continue;
      }
      boolean hasOutcome = !each.inDoubt() && !each.isRefused();
      if (each.sentNanos() > loadEndNanos) {
        readBack += hasOutcome ? 1 : 0;
        continue;
      }
      replies.merge(each.verb() + " " + gist(each), 1L, Long::sum);
      answered += hasOutcome ? 1 : 0;
      refused += each.isRefused() ? 1 : 0;
      inDoubt += each.inDoubt() ? 1 : 0;
      long endNanos = each.reply() == null ? each.sentNanos() : each.answeredNanos();
      timeline.add(endNanos, endNanos - each.sentNanos(), hasOutcome);
    }
  }

  private static String gist(Exchange exchange) {
    if (exchange.inDoubt()) {
      return "in doubt";
    }
    return switch (exchange.reply()) {
      case Reply.Status(String text) -> text.split(" ", 2)[0];
      case Reply.Failure(String text) -> text.split(" ", 2)[0];
      case Reply.Nil _ -> "null";
      default -> "answered";
    };
  }

  /** Of each kind, those with the fewest exchanges to read. */
  List<Violation> violations() {
    return violations.stream()
        .sorted(Comparator.comparingInt(violation -> violation.evidence().size()))
        .collect(groupingBy(Violation::kind, TreeMap::new, toList()))
        .values()
        .stream()
        .flatMap(alike -> alike.stream().limit(SHOWN_OF_EACH_KIND))
        .toList();
  }

  /** What the history has too little of. */
  List<String> gaps() {
    return ENOUGH.keySet().stream()
        .filter(what -> replies.getOrDefault(what, 0L) < ENOUGH.get(what))
        .map(what -> "there are fewer than %d of %s".formatted(ENOUGH.get(what), what))
        .sorted()
        .toList();
  }

  Report.History summary(double seconds) {
    return new Report.History(answered, refused, inDoubt, readBack, exchanges, seconds, replies);
  }

  Timeline timeline() {
    return timeline;
  }
}
