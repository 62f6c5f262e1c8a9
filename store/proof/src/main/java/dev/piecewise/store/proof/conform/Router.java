package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Entry;
import dev.piecewise.checker.conform.Follower;
import dev.piecewise.checker.conform.Lost;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.record.Recorded;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.table.Batch;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/** Hands each record to the model that has to explain it, and each commit to the guide above. */
final class Router {
  /** One group's log, and whatever is built on that log. */
  private static final class Stack {
    int group;
    Follower log;
    Follower client;
    long committed;
  }

  private final Followers followers;
  private final int lineages;
  private final Encoder encoder;
  private final BiPredicate<Follower, Entry> sink;
  private final MessageDigest sha256;
  private final Map<String, Stack> stacks = new HashMap<>();
  private final Map<Integer, Follower> clients = new HashMap<>();

  Router(Followers followers, int lineages, Encoder encoder, BiPredicate<Follower, Entry> sink) {
    this.followers = followers;
    this.lineages = lineages;
    this.encoder = encoder;
    this.sink = sink;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** Returns whether more is wanted. */
  boolean route(Recorded next) {
    Stack stack = stacks.computeIfAbsent(next.subject(), this::stackOf);
    if (stack == null) {
      return true;
    }
    var face = next.machine().face();
    if (!face.equals(Log.REPLICA)) {
      return sink.test(stack.client, entry(next, withoutCitations(next.message())));
    }
    boolean more = sink.test(stack.log, entry(next, withDigest(next.message())));
    if (next.message() instanceof Log.Apply(long position, Batch batch)
        && position > stack.committed) {
      stack.committed = position;
      more &= sink.test(stack.client, entry(next, new Committed(stack.group, batch.changes())));
    }
    return more;
  }

  private Stack stackOf(String name) {
    var stack = new Stack();
    stack.group = Group.idOf(name);
    if (!followers.isAlive(stack.group)) {
      return null;
    }
    stack.log = followers.log(stack.group);
    stack.client =
        clients.computeIfAbsent(
            stack.group == Group.DIRECTORY ? Group.DIRECTORY : stack.group % lineages,
            founder -> founder < 0 ? followers.placement() : followers.lineage(founder));
    try {
      stack.committed = followers.startingLength(stack.group);
    } catch (Lost _) {
      // Its followers have said so.
    }
    return stack;
  }

  private static Object withoutCitations(Object message) {
    return switch (message) {
      case Shard.CitableVote it -> it.voted();
      case Shard.CitingDecide it -> it.decide();
      case Fellow.CitableStance it -> it.resolved();
      case null, default -> message;
    };
  }

  /** A log does not look into its commands, so its model can keep something smaller. */
  private Object withDigest(Object message) {
    return switch (message) {
      case Log.Propose(long reign, Object command) -> new Log.Propose(reign, digestOf(command));
      case Log.Apply(long position, Object command) -> new Log.Apply(position, digestOf(command));
      case null, default -> message;
    };
  }

  private Bytes digestOf(Object command) {
    int length = encoder.encode(command);
    sha256.update(encoder.array(), 0, length);
    return Bytes.wrap(sha256.digest()).slice(0, 2 * Long.BYTES);
  }

  private static Entry entry(Recorded next, Object message) {
    Entry.Kind kind =
        switch (next.kind()) {
          case STARTED -> Entry.Kind.STARTED;
          case TOOK -> Entry.Kind.TOOK;
          case SENT -> Entry.Kind.SENT;
          case SENT_TOO -> Entry.Kind.SENT_TOO;
          case NOTED -> Entry.Kind.NOTED;
          case STOPPED -> Entry.Kind.STOPPED;
          case CRASHED -> Entry.Kind.CRASHED;
          case MET, ROW -> throw new IllegalArgumentException("no machine does " + next);
        };
    return new Entry(next.stamp(), next.machine(), kind, next.to(), message, next.bytes());
  }
}
