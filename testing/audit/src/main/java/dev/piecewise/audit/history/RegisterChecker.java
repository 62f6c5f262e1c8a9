package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_VALUE;
import static java.util.Comparator.comparingLong;

import dev.piecewise.store.client.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks what {@link RegisterClient}s did. A slate has one writer, who waits for each answer, so
 * its states are known and in order, and each read has only to be given its place among them.
 */
final class RegisterChecker {
  private static final Reply ABSENT = new Reply.Nil();

  private record Sighting(Exchange by, Reply value) {}

  /** An exchange, and how many writes had happened by its end. */
  private record Placed(Exchange by, int writes) {}

  private static final class Slate {
    final List<Exchange> writes = new ArrayList<>();
    final List<Sighting> sightings = new ArrayList<>();

    Reply valueAfter(int count) {
      return count == 0 || writes.get(count - 1).verb().equals("DEL")
          ? ABSENT
          : new Reply.Bulk(writes.get(count - 1).command().getLast());
    }
  }

  /** By their first keys. */
  private final Map<String, Slate> slates = new LinkedHashMap<>();

  private final Findings findings;

  RegisterChecker(Findings findings) {
    this.findings = findings;
  }

  static boolean concerns(Exchange exchange) {
    return !exchange.arguments().isEmpty() && Names.isSlate(exchange.arguments().getFirst());
  }

  void add(Exchange exchange) {
    List<String> keys = exchange.arguments();
    if (exchange.isRefused()) {
      return;
    }
    if (!exchange.verb().equals("MGET")) {
      slate(keys.getFirst()).writes.add(exchange);
    } else if (exchange.reply() instanceof Reply.Sequence(var all) && all.size() == keys.size()) {
      for (int at = 0; at < keys.size(); at += 2) {
        slate(keys.get(at)).sightings.add(new Sighting(exchange, all.get(at)));
        if (!all.get(at).equals(all.get(at + 1))) {
          String both = keys.get(at) + " and " + keys.get(at + 1);
          findings.add(WRONG_VALUE, both + " are only written together", List.of(exchange));
        }
      }
    } else if (!exchange.inDoubt()) {
      findings.add(WRONG_REPLY, "this is not a reply that it can get", List.of(exchange));
    }
  }

  void check() {
    slates.forEach(
        (key, slate) -> {
          slate.writes.sort(comparingLong(Exchange::sentNanos));
          slate.sightings.sort(comparingLong(sighting -> sighting.by().sentNanos()));
          checkWrites(key, slate);
          checkReads(key, slate);
        });
  }

  private void checkWrites(String key, Slate slate) {
    for (int at = 0; at < slate.writes.size(); at++) {
      Exchange write = slate.writes.get(at);
      Reply due =
          write.verb().equals("DEL")
              ? new Reply.Numeral(slate.valueAfter(at).equals(ABSENT) ? 0 : 2)
              : new Reply.Status("OK");
      if (!write.inDoubt() && !write.reply().equals(due)) {
        List<Exchange> lastTwo = slate.writes.subList(Math.max(0, at - 1), at + 1);
        findings.add(WRONG_VALUE, "the last reply does not fit what " + key + " held", lastTwo);
      }
    }
  }

  /** The earliest place that fits a read leaves most room for those that follow it. */
  private void checkReads(String key, Slate slate) {
    var placed = new ArrayList<Placed>();
    for (Sighting sighting : slate.sightings) {
      Exchange read = sighting.by();
      Placed floor = new Placed(read, 0);
      for (int count = 1; count <= slate.writes.size(); count++) {
        Exchange write = slate.writes.get(count - 1);
        if (!write.inDoubt() && write.answeredNanos() < read.sentNanos()) {
          floor = new Placed(write, count);
        }
      }
      for (Placed earlier : placed) {
        if (earlier.by().answeredNanos() < read.sentNanos() && earlier.writes > floor.writes) {
          floor = earlier;
        }
      }
      long begun = slate.writes.stream().filter(w -> w.sentNanos() <= read.answeredNanos()).count();
      int place = floor.writes();
      while (place <= begun && !slate.valueAfter(place).equals(sighting.value())) {
        place++;
      }
      if (place <= begun) {
        placed.add(new Placed(read, place));
      } else {
        List<Exchange> evidence = floor.writes() == 0 ? List.of(read) : List.of(floor.by(), read);
        findings.add(WRONG_VALUE, "the last is not what " + key + " held by then", evidence);
      }
    }
  }

  private Slate slate(String firstKey) {
    return slates.computeIfAbsent(firstKey, _ -> new Slate());
  }
}
