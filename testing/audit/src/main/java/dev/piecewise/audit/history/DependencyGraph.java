package dev.piecewise.audit.history;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * What must have come before what, among the transactions that happened. They are strictly
 * serializable just if this graph has no cycle.
 */
final class DependencyGraph {
  private static final int STARTS_TO_TRY = 20;

  /**
   * A transaction or, with none, a moment. Moments keep real time down to a linear number of edges.
   */
  private static final class Vertex {
    final Transaction transaction;
    final List<Edge> incoming = new ArrayList<>(4);

    /** Successors that have not been peeled off. Above zero at the end, it leads to a cycle. */
    int successors;

    Vertex(Transaction transaction) {
      this.transaction = transaction;
    }
  }

  private record Edge(Vertex from, Vertex to, String reason, String key) {}

  private final List<Vertex> vertices = new ArrayList<>();
  private final IdentityHashMap<Transaction, Vertex> vertexOf = new IdentityHashMap<>();

  void include(Transaction transaction) {
    vertexOf.computeIfAbsent(transaction, this::newVertex);
  }

  boolean includes(Transaction transaction) {
    return vertexOf.containsKey(transaction);
  }

  void require(Transaction first, Transaction second, String reason, String key) {
    link(vertexOf.get(first), vertexOf.get(second), reason, key);
  }

  /** Whether that was required directly, and not by way of a third. */
  boolean requires(Transaction first, Transaction second) {
    return includes(second)
        && vertexOf.get(second).incoming.stream()
            .anyMatch(edge -> edge.from().equals(vertexOf.get(first)));
  }

  void requireRealTime() {
    var byEnd = new ArrayList<>(vertices);
    byEnd.sort(comparingLong(vertex -> vertex.transaction.latestNanos()));
    var moments = new TreeMap<Long, Vertex>();
    Vertex previous = null;
    for (Vertex vertex : byEnd) {
      Vertex moment = newVertex(null);
      link(vertex, moment, "was answered before the next began", "");
      if (previous != null) {
        link(previous, moment, "", "");
      }
      moments.put(vertex.transaction.latestNanos(), moment);
      previous = moment;
    }
    for (Vertex vertex : byEnd) {
      var before = moments.lowerEntry(vertex.transaction.earliestNanos());
      if (before != null) {
        link(before.getValue(), vertex, "", "");
      }
    }
  }

  /** Reports one short cycle, if there is any. */
  void findCycle(Findings findings) {
    peel();
    someCycle().stream()
        .filter(vertex -> vertex.transaction != null)
        .limit(STARTS_TO_TRY)
        .map(DependencyGraph::shortestCycleThrough)
        .min(comparingInt(List::size))
        .ifPresent(cycle -> report(cycle, findings));
  }

  /** Takes away whatever can come last, again and again. */
  private void peel() {
    var last = new ArrayDeque<>(vertices.stream().filter(v -> v.successors == 0).toList());
    while (!last.isEmpty()) {
      for (Edge edge : last.remove().incoming) {
        if (--edge.from().successors == 0) {
          last.add(edge.from());
        }
      }
    }
  }

  /** Whatever is left has a successor that is left, so a walk must come round. */
  private List<Vertex> someCycle() {
    var next = new HashMap<Vertex, Vertex>();
    Vertex at = null;
    for (Vertex vertex : vertices) {
      if (vertex.successors > 0) {
        vertex.incoming.forEach(edge -> next.putIfAbsent(edge.from(), vertex));
        at = vertex;
      }
    }
    var walked = new HashSet<Vertex>();
    while (at != null && walked.add(at)) {
      at = next.get(at);
    }
    var cycle = new ArrayList<Vertex>();
    while (at != null && walked.remove(at)) {
      cycle.add(at);
      at = next.get(at);
    }
    return cycle;
  }

  /** Searches backwards, breadth first. Moments cost nothing, and their edges are left out. */
  private static List<Edge> shortestCycleThrough(Vertex start) {
    var onward = new HashMap<Vertex, Edge>();
    var frontier = new ArrayDeque<>(List.of(start));
    while (!onward.containsKey(start)) {
      for (Edge edge : frontier.removeFirst().incoming) {
        if (onward.putIfAbsent(edge.from(), edge) == null) {
          if (edge.from().transaction == null) {
            frontier.addFirst(edge.from());
          } else {
            frontier.addLast(edge.from());
          }
        }
      }
    }
    var cycle = new ArrayList<Edge>();
    Vertex at = start;
    do {
      Edge edge = onward.get(at);
      if (at.transaction != null) {
        cycle.add(edge);
      }
      at = edge.to();
    } while (!at.equals(start));
    return cycle;
  }

  private static void report(List<Edge> cycle, Findings findings) {
    var reasons = new ArrayList<String>();
    for (Edge edge : cycle) {
      reasons.add("(%d) %s %s".formatted(reasons.size() + 1, edge.reason(), edge.key()).strip());
    }
    findings.add(
        Violation.Kind.CYCLE,
        "each of these must precede the next, and the last the first: "
            + String.join("; ", reasons),
        cycle.stream().map(edge -> edge.from().transaction).toArray(Transaction[]::new));
  }

  private Vertex newVertex(Transaction transaction) {
    var vertex = new Vertex(transaction);
    vertices.add(vertex);
    return vertex;
  }

  private static void link(Vertex from, Vertex to, String reason, String key) {
    if (!from.equals(to)) {
      to.incoming.add(new Edge(from, to, reason, key));
      from.successors++;
    }
  }
}
