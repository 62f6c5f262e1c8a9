package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * A run of TXN calls and reads that are under way together, and the replies that wait for earlier
 * ones. A TXN starts at once. A read starts once every earlier call on its keys has its answer.
 *
 * <p>Equal reads that may start together share one request, or those of a hot key would take a
 * round trip each. An answer to a read that there is no room to keep is dropped, and asked for
 * again. That is safe, because nothing that has to follow the read has started.
 *
 * <p>A TXN that voids a hold is answered only after a read of that hold. The read waits for the
 * hold's end, so the client finds its money back.
 */
final class ConcurrentCalls {
  private static final int FIRST_READ_WINDOW = 16;

  /** A call that has not been replied to. */
  private static final class Pending {
    final long tag;
    final Call call;

    /** A queue for each of its keys. */
    final ArrayList<KeyQueue> queues = new ArrayList<>(3);

    /** For a read that has been requested: the calls that the answer is for, this one first. */
    List<Pending> sharers = List.of();

    /** Null until it has its answer. */
    RespReply respReply;

    /** For a TXN: reads of the holds that it voids. */
    List<Op> voided = List.of();

    /** Null unless it has committed, and those are being read. */
    CommandResult outcome;

    /** Whether its answer was once too large to wait for earlier replies. */
    boolean large;

    Pending(long tag, Call call) {
      this.tag = tag;
      this.call = call;
    }
  }

  /** The calls on a key that have no answer yet, in the order in which they were sent. */
  private static final class KeyQueue {
    final Bytes key;
    final ArrayList<Pending> calls = new ArrayList<>(2);

    KeyQueue(Bytes key) {
      this.key = key;
    }
  }

  /** What to ask of the store. */
  record Request(long tag, Command command) {}

  private final ConnectionSettings settings;
  private final ReplyQueue replyQueue;
  private final Map<Long, Pending> byTag = new HashMap<>();

  private final Map<Bytes, KeyQueue> byKey = new HashMap<>();

  /** The tags of the reads that have come first in the queue of some key, and are not requested. */
  private final TreeSet<Long> candidates = new TreeSet<>();

  /** The tags of the TXN calls whose voided holds have yet to be read. */
  private final TreeSet<Long> voiding = new TreeSet<>();

  /** The tags from {@code first} up to but not including {@code next} are not yet replied to. */
  private long first;

  private long next;
  private int openReads;

  /** How many requests for reads may be open. It is small while their answers are large. */
  private int readWindow;

  /** The weight of the replies to reads that wait for earlier replies. */
  private long heldBytes;

  ConcurrentCalls(ConnectionSettings settings, ReplyQueue replyQueue) {
    this.settings = settings;
    this.replyQueue = replyQueue;
    readWindow = Math.min(FIRST_READ_WINDOW, settings.concurrentReads());
  }

  long size() {
    return next - first;
  }

  /** How many calls before the one with this tag have no reply. */
  long placeOf(long tag) {
    return tag - first;
  }

  long tagAt(long place) {
    return first + place;
  }

  long heldBytes() {
    return heldBytes;
  }

  Request addTransaction(Call.Concurrent call) {
    return new Request(add(call), call.command());
  }

  /** Its request comes from {@link #nextRead}, now or later. */
  void addRead(Call.Data read) {
    candidates.add(add(read));
  }

  /** The request for the oldest read that may start now, or null. */
  Request nextRead() {
    if (!voiding.isEmpty()) {
      Pending transaction = byTag.get(voiding.removeFirst());
      return new Request(transaction.tag, new Command.Run(transaction.voided));
    }
    // The oldest call's time is running, so it does not wait for later reads to end.
    while (!candidates.isEmpty() && (openReads < readWindow || candidates.first() == first)) {
      // While replies pile up, only the read that they are waiting for would be kept.
      if (candidates.first() != first
          && (heldBytes >= settings.replyBytes() || byTag.get(candidates.first()).large)) {
        return null;
      }
      Pending read = byTag.get(candidates.removeFirst());
      if (isInEveryQueueAt(0, read)) {
        read.sharers = equalReadsFrom(read);
        openReads++;
        return new Request(read.tag, new Command.Run(opsOf(read)));
      }
    }
    return null;
  }

  /** Takes an answer, and passes on every reply that it was holding up. */
  void finish(long tag, CommandResult commandResult, Context context) {
    Pending asked = byTag.get(tag);
    Require.ofSender(
        asked != null
            && asked.respReply == null
            && (asked.call instanceof Call.Concurrent || !asked.sharers.isEmpty()),
        "a request is answered once");
    if (asked.call instanceof Call.Concurrent) {
      finishTransaction(asked, commandResult, context);
    } else {
      finishRead(asked, commandResult, context);
    }
    if (first == next) {
      // Starting over makes idle connections alike, whatever they did before.
      first = 0;
      next = 0;
    }
  }

  private void finishTransaction(Pending asked, CommandResult result, Context context) {
    boolean isDone = result instanceof CommandResult.Committed;
    if (asked.outcome != null) {
      settle(asked, isDone ? ResultReplies.ofTransaction(asked.outcome) : ErrorReplies.IN_DOUBT);
    } else if (isDone && !asked.voided.isEmpty()) {
      context.mark("read a voided hold");
      asked.outcome = result;
      voiding.add(asked.tag);
    } else {
      settle(asked, ResultReplies.ofTransaction(result));
    }
  }

  private void finishRead(Pending asked, CommandResult commandResult, Context context) {
    List<Pending> sharers = asked.sharers;
    asked.sharers = List.of();
    openReads--;
    for (Pending read : sharers) {
      RespReply respReply = replyTo((Call.Data) read.call, commandResult);
      long weight = RespReply.weight(respReply);
      read.large = heldBytes + weight > settings.replyBytes() && read.tag != first;
      if (!replyQueue.hasRoom() || read.large) {
        context.mark(
            replyQueue.hasRoom() ? "dropped an early answer" : "dropped an answer for room");
        candidates.add(read.tag);
        return;
      }
      if (read.tag != asked.tag) {
        context.mark("shared an answer");
      }
      candidates.remove(read.tag);
      int widest = Math.min(readWindow + 1, settings.concurrentReads());
      readWindow = Math.clamp(settings.replyBytes() / weight, 1, widest);
      heldBytes += weight;
      settle(read, respReply);
    }
  }

  private static RespReply replyTo(Call.Data read, CommandResult commandResult) {
    return switch (commandResult) {
      case CommandResult.Committed(List<OpResult> results) -> read.shape().of(results);
      case CommandResult.Declined declined -> ErrorReplies.of(declined.why());
      default -> ResultReplies.unsettled(commandResult);
    };
  }

  private long add(Call call) {
    var pending = new Pending(next++, call);
    byTag.put(pending.tag, pending);
    for (Op op : opsOf(pending)) {
      if (mayVoid(op)) {
        pending.voided = pending.voided.isEmpty() ? new ArrayList<>() : pending.voided;
        pending.voided.add(new Op.Exists(op.key()));
      }
      enqueue(pending, op.key());
      for (Bytes key : op.otherKeys()) {
        enqueue(pending, key);
      }
    }
    return pending.tag;
  }

  private void enqueue(Pending pending, Bytes key) {
    KeyQueue queue = byKey.computeIfAbsent(key, KeyQueue::new);
    if (queue.calls.isEmpty() || queue.calls.getLast().tag != pending.tag) {
      queue.calls.add(pending);
      pending.queues.add(queue);
    }
  }

  private static boolean mayVoid(Op op) {
    return (op instanceof Op.ReturnAt hold && hold.expiry().atMillis() == Expiry.AT_ONCE)
        || (op instanceof Op.ExpireAt expire && expire.atMillis() == Expiry.AT_ONCE);
  }

  private void settle(Pending answered, RespReply respReply) {
    answered.respReply = respReply;
    for (KeyQueue queue : answered.queues) {
      int place = queue.calls.indexOf(answered);
      queue.calls.remove(place);
      if (queue.calls.isEmpty()) {
        byKey.remove(queue.key);
      } else if (place == 0 && queue.calls.getFirst().call instanceof Call.Data) {
        candidates.add(queue.calls.getFirst().tag);
      }
    }
    answered.queues.clear();
    while (first < next && byTag.get(first).respReply != null) {
      Pending oldest = byTag.remove(first++);
      heldBytes -= oldest.call instanceof Call.Data ? RespReply.weight(oldest.respReply) : 0;
      replyQueue.add(oldest.respReply);
    }
  }

  /** A read that is first on all its keys, and the equal reads that are directly behind it. */
  private List<Pending> equalReadsFrom(Pending read) {
    List<Pending> queue = read.queues.getFirst().calls;
    int count = 1;
    while (count < queue.size()
        && queue.get(count).call instanceof Call.Data other
        && other.ops().equals(opsOf(read))
        && isInEveryQueueAt(count, queue.get(count))) {
      candidates.remove(queue.get(count++).tag);
    }
    return new ArrayList<>(queue.subList(0, count));
  }

  private boolean isInEveryQueueAt(int place, Pending read) {
    for (KeyQueue queue : read.queues) {
      if (queue.calls.get(place).tag != read.tag) {
        return false;
      }
    }
    return true;
  }

  private static List<Op> opsOf(Pending pending) {
    return switch (pending.call) {
      case Call.Data read -> read.ops();
      case Call.Concurrent(Command.RunOnce transaction) -> transaction.ops();
      default -> List.of();
    };
  }
}
