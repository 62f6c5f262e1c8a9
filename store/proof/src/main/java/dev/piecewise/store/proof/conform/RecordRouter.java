package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.RecordedStep;
import dev.piecewise.checker.conform.TraceValidator;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.record.RecordKind;
import dev.piecewise.runtime.record.RecordedAction;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.table.TableBatch;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Hands each record to the model that has to explain it, and each commit to the guide above. */
final class RecordRouter {
  /** One group's log, and whatever is built on that log. */
  private static final class Stack {
    int group;
    TraceValidator log;
    TraceValidator client;
    long committed;
  }

  private final ValidatorFactory validatorFactory;
  private final int lineages;
  private final Encoder encoder;
  private final BiPredicate<TraceValidator, RecordedStep> sink;
  private final MessageDigest sha256;
  private final Map<String, Stack> stacks = new HashMap<>();
  private final Map<Integer, TraceValidator> clients = new HashMap<>();

  /** The store's models take a stop for a crash, so a later crash is no news of these. */
  private final Set<Ref<?>> stopped = new HashSet<>();

  RecordRouter(
      ValidatorFactory validatorFactory,
      int lineages,
      Encoder encoder,
      BiPredicate<TraceValidator, RecordedStep> sink) {
    this.validatorFactory = validatorFactory;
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
  boolean route(RecordedAction next) {
    if (next.kind() == RecordKind.STOPPED) {
      stopped.add(next.machine());
    } else if (next.kind() == RecordKind.STARTED) {
      stopped.remove(next.machine());
    } else if (next.kind() == RecordKind.CRASHED && stopped.remove(next.machine())) {
      return true;
    }
    Stack stack = stacks.computeIfAbsent(next.subject(), this::stackOf);
    if (stack == null) {
      return true;
    }
    var face = next.machine().face();
    if (!face.equals(Log.REPLICA)) {
      return sink.test(stack.client, entry(next, next.message()));
    }
    boolean more = sink.test(stack.log, entry(next, withDigest(next.message())));
    if (next.message() instanceof Log.Apply(long position, TableBatch tableBatch)
        && position > stack.committed) {
      stack.committed = position;
      more &=
          sink.test(
              stack.client,
              entry(next, new CommitHint(stack.group, position, tableBatch.changes())));
    }
    return more;
  }

  private Stack stackOf(String name) {
    var stack = new Stack();
    stack.group = ReplicaGroup.idOf(name);
    if (!validatorFactory.isAlive(stack.group)) {
      return null;
    }
    stack.log = validatorFactory.log(stack.group);
    stack.client =
        clients.computeIfAbsent(
            stack.group == ReplicaGroup.DIRECTORY ? ReplicaGroup.DIRECTORY : stack.group % lineages,
            founder ->
                founder < 0 ? validatorFactory.placement() : validatorFactory.lineage(founder));
    try {
      stack.committed = validatorFactory.startingLength(stack.group);
    } catch (ValidationInconclusive _) {
      // Its followers have said so.
    }
    return stack;
  }

  /** A log does not look into its commands, so its model can keep something smaller. */
  private Object withDigest(Object message) {
    return switch (message) {
      case Log.Propose(long leadership, Object command) ->
          new Log.Propose(leadership, digestOf(command));
      case Log.Apply(long position, Object command) -> new Log.Apply(position, digestOf(command));
      case null, default -> message;
    };
  }

  private Bytes digestOf(Object command) {
    int length = encoder.encode(command);
    sha256.update(encoder.array(), 0, length);
    return Bytes.wrap(sha256.digest()).slice(0, 2 * Long.BYTES);
  }

  private static RecordedStep entry(RecordedAction next, Object message) {
    RecordedStep.Kind kind =
        switch (next.kind()) {
          case STARTED -> RecordedStep.Kind.STARTED;
          case TOOK -> RecordedStep.Kind.TOOK;
          case SENT -> RecordedStep.Kind.SENT;
          case SENT_TOO -> RecordedStep.Kind.SENT_TOO;
          case NOTED -> RecordedStep.Kind.NOTED;
          case STOPPED -> RecordedStep.Kind.STOPPED;
          case CRASHED -> RecordedStep.Kind.CRASHED;
          case MET, ROW -> throw new IllegalArgumentException("no machine does " + next);
        };
    return new RecordedStep(next.stamp(), next.machine(), kind, next.to(), message, next.bytes());
  }
}
