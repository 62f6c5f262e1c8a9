package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Trial;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;
import java.util.Optional;

/** A request that has no answer yet, as {@link AdmissionControl} sees it. */
final class OpenRequest {
  private static final int OPS_IN_A_UNIT = 4;
  private static final int BYTES_IN_A_UNIT = 4 << 10;

  /** That of about 30 keys, or 30 KiB. */
  private static final int HEAVY_WEIGHT = 8;

  /** What a request, and each of its operations, takes beyond its keys and values. */
  private static final int OVERHEAD_BYTES = 128;

  /** Where the answer to a forwarded request goes, and the advice that goes with it. */
  record Origin(Forwarding.Request request, Optional<Forwarding.HotShard> advice) {}

  private enum Kind {
    WITH_AN_ID,
    READ_OF_ONE_KEY,
    BATCH,
    SWEEP,
    OTHER
  }

  final Store.Request request;

  /** Kept here, since the command has left the cache by the time that the votes come. */
  private final Kind kind;

  /** Null unless this coordinator is its delegate. */
  Origin origin;

  /** Null unless it is to be forwarded. */
  HotShards.Route route;

  /** The memory that it takes: one unit for a small request, and more for a wide or heavy one. */
  final int weight;

  /** The same in bytes. It counts until the request ends, though its weight may be released. */
  final long memoryBytes;

  /** By the count of the queue in which it waits. */
  int queuedAtTick;

  final Deadline deadline;

  /** For the {@link DeadlineTracker}, which keeps it until all earlier ones are answered too. */
  boolean answered;

  /** Whether that answer was its outcome, and no call to send it again. */
  boolean hasOutcome;

  /** For how long it has been open while its client was known to resend. */
  int ticksOfAResender;

  /**
   * Whether the outcome of a later request waits for this one's reply, and will soon be asked for
   * again. It is only set for a request that is safe to repeat.
   */
  boolean holdsUpAnswers;

  /** The windows in which it has permits. Null before it is admitted, and once released. */
  List<AdmissionWindow> permits;

  boolean hasHadAVote;
  boolean wasACopy;
  long offeredMillis;
  long outcomeMillis;
  long admittedMillis;

  /** Whether it has let a small request have its turn. */
  boolean hasYielded;

  /** Whether its keys are among the {@link StalledKeys}. */
  boolean hasStalled;

  /** Whether it was its client's oldest when it was admitted, and needed no stalled key. */
  boolean admittedAsOldest;

  /** Whether it is a read that found its shard swamped, and so passes that shard's window. */
  boolean metASwampedShard;

  OpenRequest(Store.Request request, CoordinatorSettings coordinatorSettings) {
    this.request = request;
    kind = kindOf(request.command());
    List<Op> ops = ops();
    long bytes = 0;
    for (Op op : ops) {
      bytes += op.bytes();
    }
    weight = 1 + ops.size() / OPS_IN_A_UNIT + (int) (bytes / BYTES_IN_A_UNIT);
    memoryBytes = bytes + (1L + ops.size()) * OVERHEAD_BYTES;
    deadline = new Deadline(request, coordinatorSettings);
  }

  private static Kind kindOf(Command command) {
    return switch (command) {
      case Command.RunOnce _ -> Kind.WITH_AN_ID;
      case Command.Run(List<Op> ops) ->
          ops.size() == 1 && !OpEvaluator.mayWrite(ops.getFirst())
              ? Kind.READ_OF_ONE_KEY
              : Kind.OTHER;
      case Command.Batch _ -> Kind.BATCH;
      case Command.Status _ -> Kind.OTHER;
      case Command.Scan _, Command.CountKeys _ -> Kind.SWEEP;
    };
  }

  boolean isReadOfOneKey() {
    return kind == Kind.READ_OF_ONE_KEY;
  }

  boolean isHeavy() {
    return weight >= HEAVY_WEIGHT;
  }

  boolean hasId() {
    return kind == Kind.WITH_AN_ID;
  }

  boolean isSafeToRepeat() {
    return hasId() || isReadOfOneKey();
  }

  void reply(CommandResult result, Context context) {
    hasOutcome =
        !(result instanceof CommandResult.TryAgain || result instanceof CommandResult.InDoubt);
    long ms = context.elapsedMillis() - offeredMillis;
    outcomeMillis = ms;
    if (hasOutcome) {
      (hasId() ? Trial.Count.txns : Trial.Count.reads).add(1);
      (hasId() ? Trial.Count.txnMs : Trial.Count.readMs).add(ms);
      (hasId() ? Trial.Count.txnLate : Trial.Count.readLate).add(ms > 80 ? 1 : 0);
    }
    if (origin == null) {
      context.send(request.client(), new Store.Reply(request.tag(), result));
    } else {
      context.send(
          origin.request().origin(),
          new Forwarding.Reply(origin.request().name(), result, origin.advice()));
    }
  }

  boolean isBatch() {
    return kind == Kind.BATCH;
  }

  boolean isSweep() {
    return kind == Kind.SWEEP;
  }

  List<Op> ops() {
    return switch (request.command()) {
      case Command.Run run -> run.ops();
      case Command.Batch batch -> batch.ops();
      case Command.RunOnce once -> once.ops();
      default -> List.of();
    };
  }
}
