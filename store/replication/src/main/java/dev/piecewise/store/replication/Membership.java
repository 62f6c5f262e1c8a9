package dev.piecewise.store.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Who votes, and what makes a quorum of them: a majority that is trusted, or everyone. With at most
 * one damaged disk, any two quorums share a replica that remembers.
 *
 * @param voters the first is the preferred leader
 * @param outgoing the previous voters while a change is under way, when a quorum of each list is
 *     needed (joint consensus, §4.3); otherwise empty
 * @param epoch that of the client's request which named these voters
 * @param requested what that request named, while one of those nodes is demoted to a learner;
 *     otherwise empty
 */
public record Membership(
    List<Integer> voters, List<Integer> outgoing, long epoch, List<Integer> requested) {
  /** What an empty disk knows. It has no quorum, so an empty disk never founds a group. */
  static final Membership UNKNOWN = of(List.of());

  public Membership {
    voters = List.copyOf(voters);
    outgoing = List.copyOf(outgoing);
    requested = requested.equals(voters) ? List.of() : List.copyOf(requested);
  }

  public Membership(List<Integer> voters, List<Integer> outgoing, long epoch) {
    this(voters, outgoing, epoch, List.of());
  }

  static Membership of(List<Integer> voters) {
    return new Membership(voters, List.of(), 0);
  }

  /** An epoch never goes back. */
  Membership since(long later) {
    return new Membership(voters, outgoing, Math.max(epoch, later), requested);
  }

  /** The joint membership on the way to these voters, who are some or all of the assigned nodes. */
  Membership changingTo(List<Integer> next, List<Integer> assigned) {
    return new Membership(next, voters, epoch, assigned);
  }

  /** What a joint membership ends in. */
  Membership changed() {
    return new Membership(voters, List.of(), epoch, requested);
  }

  /** The nodes that the client has named: the voters, and any that is demoted. */
  public List<Integer> assigned() {
    return requested.isEmpty() ? voters : requested;
  }

  /** Whether a node is assigned, but is in no quorum until it has caught up. */
  public boolean isDemoted(int node) {
    return requested.contains(node) && !includes(node);
  }

  /** Whether a node is demoted, or the change that makes it a voter has yet to end. */
  public boolean isLearner(int node) {
    return isDemoted(node) || (isChanging() && !outgoing.contains(node));
  }

  public boolean isChanging() {
    return !outgoing.isEmpty();
  }

  public boolean includes(int node) {
    return voters.contains(node) || outgoing.contains(node);
  }

  /** Every member once, in order of preference as leader. */
  public List<Integer> everyone() {
    if (outgoing.isEmpty()) {
      return List.copyOf(voters);
    }
    var everyone = new ArrayList<>(voters);
    outgoing.stream().filter(node -> !voters.contains(node)).forEach(everyone::add);
    return List.copyOf(everyone);
  }

  public boolean isQuorum(IntPredicate agrees, IntPredicate trusted) {
    return reachedByQuorum(node -> agrees.test(node) ? 1 : 0, trusted) > 0;
  }

  /** Whether some nodes could have committed an entry by themselves, in either list. */
  boolean hasMajority(IntPredicate condition) {
    return Stream.of(voters, outgoing)
        .anyMatch(list -> 2 * list.stream().filter(condition::test).count() > list.size());
  }

  /** The highest number that a quorum has reached, or 0. */
  long reachedByQuorum(IntToLongFunction reached, IntPredicate trusted) {
    long byVoters = reachedAmong(voters, reached, trusted);
    return isChanging() ? Math.min(byVoters, reachedAmong(outgoing, reached, trusted)) : byVoters;
  }

  private static long reachedAmong(
      List<Integer> nodes, IntToLongFunction reached, IntPredicate trusted) {
    if (nodes.isEmpty()) {
      return 0;
    }
    long byEveryone = Long.MAX_VALUE;
    long[] byTrusted = new long[nodes.size()];
    for (int i = 0; i < byTrusted.length; i++) {
      long value = reached.applyAsLong(nodes.get(i));
      byEveryone = Math.min(byEveryone, value);
      byTrusted[i] = trusted.test(nodes.get(i)) ? value : 0;
    }
    return Math.max(byEveryone, reachedByMost(byTrusted));
  }

  /** There are so few that counting is quicker than sorting. */
  private static long reachedByMost(long[] values) {
    long highest = 0;
    for (long value : values) {
      int reaching = 0;
      for (long other : values) {
        reaching += other >= value ? 1 : 0;
      }
      highest = 2 * reaching > values.length ? Math.max(highest, value) : highest;
    }
    return highest;
  }

  @Override
  public String toString() {
    return (isChanging() ? outgoing + "->" : "")
        + voters
        + (requested.isEmpty() ? "" : " of " + requested);
  }
}
