package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.Violation.Kind.FORKED_LIST;
import static dev.piecewise.audit.history.Violation.Kind.INVENTED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.REFUSED_WRITE;

import dev.piecewise.audit.history.Transaction.Append;
import dev.piecewise.audit.history.Transaction.Fate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that happened to one list. Its longest read gives the order of its writes. */
final class ListHistory {
  private record Write(Transaction by, Append append) {}

  private record Sighting(Transaction by, String value) {}

  private final String key;
  private final Map<String, Write> unseen = new LinkedHashMap<>(2);
  private final List<Sighting> sightings = new ArrayList<>(2);

  /** The writer of each element that was seen, by the length of the list after it. */
  private final TreeMap<Integer, Transaction> writers = new TreeMap<>();

  private Sighting longest = new Sighting(null, "");

  ListHistory(String key) {
    this.key = key;
  }

  void appended(Transaction by, Append append) {
    if (unseen.put(append.element(), new Write(by, append)) != null) {
      throw new IllegalArgumentException("an element is used twice: " + by.evidence());
    }
  }

  /** What a transaction of unknown fate "read" is only its condition, which proves nothing. */
  void read(Transaction by, String value) {
    var sighting = new Sighting(by, value);
    sightings.add(sighting);
    if (by.fate() == Fate.HAPPENED && value.length() > longest.value().length()) {
      longest = sighting;
    }
  }

  /** Places the writes, once all are known. Those that were seen happened, whatever was told. */
  void settle(DependencyGraph order, Findings findings) {
    String value = longest.value();
    for (int start = 0, end; start < value.length(); start = end) {
      int separator = value.indexOf(Names.SEPARATOR, start);
      end = separator < 0 ? value.length() : separator + 1;
      String element = value.substring(start, end);
      Write write = unseen.remove(element);
      if (write == null) {
        findings.add(INVENTED_WRITE, key + " has a false or second " + element, longest.by());
      } else if (write.by().fate() == Fate.REFUSED) {
        findings.add(REFUSED_WRITE, key + " has " + element, write.by(), longest.by());
      } else {
        if (write.append().length() != Append.UNTOLD && write.append().length() != end) {
          findings.add(FORKED_LIST, element + " has moved in " + key, write.by(), longest.by());
        }
        writers.put(end, write.by());
        order.include(write.by());
      }
    }
  }

  /** Says what must have come before what, once every list is settled. */
  void constrain(DependencyGraph order, Findings findings) {
    List<Transaction> later = happenedUnseen(order);
    writers.forEach(
        (length, writer) -> {
          for (Transaction next : nextAfter(length, later)) {
            order.require(writer, next, "wrote before the next to", key);
          }
        });
    for (Sighting sighting : sightings) {
      if (!order.includes(sighting.by())) {
        continue;
      }
      if (!longest.value().startsWith(sighting.value())) {
        findings.add(
            FORKED_LIST,
            "two reads of " + key + " disagree",
            sighting.by(),
            longest.by() == null ? sighting.by() : longest.by());
        continue;
      }
      int length = sighting.value().length();
      if (writers.containsKey(length)) {
        order.require(writers.get(length), sighting.by(), "wrote what the next read in", key);
      } else if (length > 0 && !sighting.value().endsWith(String.valueOf(Names.SEPARATOR))) {
        findings.add(INVENTED_WRITE, key + " ends in part of an element", sighting.by());
      }
      for (Transaction next : nextAfter(length, later)) {
        order.require(sighting.by(), next, "did not see what the next wrote to", key);
      }
    }
  }

  /** Whether it can have been written between a time and a transaction, once it had this length. */
  boolean mayHaveGrown(int length, long fromNanos, Transaction until, DependencyGraph order) {
    long toNanos = until.latestNanos();
    var candidates = new ArrayList<>(writers.tailMap(length, false).values());
    candidates.addAll(happenedUnseen(order));
    if (sightings.stream().noneMatch(each -> isReadAfter(each.by(), toNanos))) {
      // A run that was cut short never looked again, so any write in doubt may have landed.
      unseen.values().stream()
          .map(Write::by)
          .filter(by -> by.fate() == Fate.UNKNOWN)
          .forEach(candidates::add);
    }
    return candidates.stream()
        .filter(by -> by.earliestNanos() <= toNanos && by.latestNanos() >= fromNanos)
        .anyMatch(by -> !order.requires(until, by));
  }

  private static boolean isReadAfter(Transaction reader, long nanos) {
    return reader.fate() == Fate.HAPPENED && reader.earliestNanos() > nanos;
  }

  private List<Transaction> nextAfter(int length, List<Transaction> later) {
    var next = writers.higherEntry(length);
    return next == null ? later : List.of(next.getValue());
  }

  /** Writers that were acknowledged, or seen in another list. They come after all that was seen. */
  private List<Transaction> happenedUnseen(DependencyGraph order) {
    return unseen.values().stream().map(Write::by).filter(order::includes).toList();
  }
}
