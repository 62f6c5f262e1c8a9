package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import java.util.List;

/** A fault that does not end: see {@link Check#finishesDespite}. */
public record Outage(List<Integer> stoppedNodes, List<Link> cutLinks, List<Integer> hungDisks) {
  public static final Outage NONE = new Outage(List.of(), List.of(), List.of());

  /** One direction between two nodes. */
  public record Link(int from, int to) {}

  /**
   * The node takes no step any more, as if it were dead or paused. Predicates still see its
   * machines as they were.
   */
  public static Outage stoppedNode(int node) {
    return new Outage(List.of(node), List.of(), List.of());
  }

  /** Nothing arrives between two nodes, either way. */
  public static Outage cutLink(int one, int other) {
    return cutOneWay(one, other).and(cutOneWay(other, one));
  }

  public static Outage cutOneWay(int from, int to) {
    return new Outage(List.of(), List.of(new Link(from, to)), List.of());
  }

  /** No sync on the node ends, and its machines are told that the disk hangs if they ask. */
  public static Outage hungDisk(int node) {
    return new Outage(List.of(), List.of(), List.of(node));
  }

  /** Both at once. */
  public Outage and(Outage other) {
    return new Outage(
        ImmutableLists.concat(stoppedNodes, other.stoppedNodes),
        ImmutableLists.concat(cutLinks, other.cutLinks),
        ImmutableLists.concat(hungDisks, other.hungDisks));
  }
}
