package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ReplyShape;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;

/** The jobs that read entries. A shard lists those only for a request that does nothing else. */
final class StreamJobs {
  private static final RespReply TXN = RespReply.bulk("txn");
  private static final RespReply TEXT = RespReply.bulk("text");
  private static final RespReply BALANCE = RespReply.bulk("balance");

  private static final RespReply TOO_LARGE =
      RespReply.error("the entries would take more than 8 MiB; read them in pages, with COUNT");

  private StreamJobs() {}

  /** Pages through a range. It leaves out the entries that are made after the first page. */
  static final class Read implements ConnectionJob {
    private final Bytes key;
    private final List<RespReply> entries = new ArrayList<>();

    /** What is left to read. Null once it has its reply. */
    private EntryRange range;

    /** Of the stream that it reads, or 0 until that is known. A later one has other entries. */
    private long created;

    private long bytes;

    /** {@code heldBytes} are those of the same reply's earlier parts. */
    Read(Bytes key, EntryRange range, long heldBytes) {
      this.key = key;
      this.range = range;
      bytes = heldBytes;
    }

    @Override
    public Command request() {
      return new Command.Run(List.of(new Op.ReadEntries(key, range)));
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      EntryRange asked = range;
      range = null;
      if (!(commandResult instanceof CommandResult.Committed(List<OpResult> results))) {
        return List.of(failure(commandResult));
      }
      var found = (OpResult.Entries) results.getFirst();
      if (created != 0 && found.created() != created) {
        return List.of(new RespReply.Array(List.copyOf(entries)));
      }
      created = found.created();
      for (StreamEntry entry : found.page()) {
        entries.add(replyFor(entry));
        bytes += RespReply.weight(entries.getLast());
      }
      if (bytes > OpEvaluator.MAX_READ_BYTES) {
        return List.of(TOO_LARGE);
      } else if (!found.hasMore()) {
        return List.of(new RespReply.Array(List.copyOf(entries)));
      }
      range =
          asked.after(found.page()).withNumbersBelow(Math.min(asked.numbersBelow(), found.next()));
      return List.of();
    }

    @Override
    public boolean goesOn() {
      return range != null;
    }

    @Override
    public long heldBytes() {
      return bytes;
    }
  }

  /**
   * Finds the last entry that is to go, and then deletes up to that one. If an entry that comes
   * meanwhile could be below the id too, it deletes all instead, on the condition that all are. If
   * one is not, the next search finds the last for good, since ids never fall.
   */
  static final class Trim implements ConnectionJob {
    private final Bytes key;
    private final EntryId minId;

    /** Null once it has its reply. */
    private List<Op> next;

    Trim(Call.TrimStream call) {
      key = call.key();
      minId = call.minId();
      next = search();
    }

    private List<Op> search() {
      return List.of(new Op.ReadEntries(key, EntryRange.of(EntryId.LEAST, minId, 1, true)));
    }

    private List<Op> deletionAfter(OpResult.Entries found) {
      EntryId beyond = found.page().getFirst().id().successor();
      return beyond.number() == found.next() && beyond.isBelow(minId)
          ? List.of(
              new Op.IfEntriesBelow(key, minId),
              new Op.TrimEntries(key, new EntryId(minId.millis(), Long.MAX_VALUE)))
          : List.of(new Op.IfStream(key, found.created()), new Op.TrimEntries(key, beyond));
    }

    @Override
    public Command request() {
      return new Command.Run(next);
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      Op asked = next.getFirst();
      next = null;
      if (asked instanceof Op.IfStream && commandResult instanceof CommandResult.Declined) {
        // The stream was erased meanwhile, and just then there was nothing to delete.
        return List.of(new RespReply.Count(0));
      } else if (asked instanceof Op.IfEntriesBelow
          && commandResult instanceof CommandResult.Declined) {
        next = search();
        return List.of();
      } else if (!(commandResult instanceof CommandResult.Committed(List<OpResult> results))) {
        return List.of(failure(commandResult));
      } else if (!(results.getFirst() instanceof OpResult.Entries found)) {
        return List.of(ReplyShape.SUM.of(List.of(results.getLast())));
      } else if (found.page().isEmpty()) {
        return List.of(new RespReply.Count(0));
      } else {
        next = deletionAfter(found);
        return List.of();
      }
    }

    @Override
    public boolean goesOn() {
      return next != null;
    }
  }

  /**
   * An EXEC with reads of entries. The transaction only counts each stream. Entries never change,
   * so those that it has counted are read afterwards.
   */
  static final class Exec implements ConnectionJob {
    private final ExecJob transaction;
    private final List<Call> calls;

    /** Null until the transaction has committed. */
    private List<RespReply> replies;

    /** Null unless the entries for the call at {@code position} are being read. */
    private Read reading;

    private int position = -1;

    /** {@code transaction} runs the calls {@link #asCounts}. */
    Exec(ExecJob transaction, List<Call> calls) {
      this.transaction = transaction;
      this.calls = calls;
    }

    static List<Call> asCounts(List<Call> calls) {
      return calls.stream()
          .map(
              call ->
                  call instanceof Call.ReadStream read
                      ? new Call.Data(
                          List.of(new Op.CountEntries(read.key())), ReplyShape.STREAM_END)
                      : call)
          .toList();
    }

    @Override
    public Command request() {
      return reading == null ? transaction.request() : reading.request();
    }

    /** The transaction stands, so a read that fails has its error in its own place. */
    @Override
    public List<RespReply> take(CommandResult commandResult) {
      List<RespReply> settled = (reading == null ? transaction : reading).take(commandResult);
      if (reading != null && !settled.isEmpty()) {
        replies.set(position, settled.getFirst());
      } else if (!settled.isEmpty() && settled.getFirst() instanceof RespReply.Array(var items)) {
        replies = new ArrayList<>(items);
      } else {
        return settled;
      }
      while (++position < calls.size()) {
        if (calls.get(position) instanceof Call.ReadStream(Bytes key, EntryRange range)) {
          long end = counted(1);
          reading = new Read(key, range.withNumbersBelow(end), heldBytes());
          reading.created = counted(0);
          return List.of();
        }
      }
      reading = null;
      return List.of(new RespReply.Array(List.copyOf(replies)));
    }

    /** See {@link ReplyShape#STREAM_END}. */
    private long counted(int index) {
      var counts = (RespReply.Array) replies.get(position);
      return ((RespReply.Count) counts.items().get(index)).number();
    }

    @Override
    public boolean goesOn() {
      return reading != null || transaction.goesOn();
    }

    @Override
    public long heldBytes() {
      return reading == null ? 0 : reading.heldBytes();
    }
  }

  private static RespReply replyFor(StreamEntry entry) {
    var fields =
        new ArrayList<>(
            List.of(TXN, new RespReply.Bulk(entry.txn()), TEXT, new RespReply.Bulk(entry.text())));
    entry
        .balance()
        .ifPresent(it -> fields.addAll(List.of(BALANCE, new RespReply.Bulk(Decimal.format(it)))));
    return RespReply.array(
        RespReply.bulk(entry.id().toString()), new RespReply.Array(List.copyOf(fields)));
  }

  private static RespReply failure(CommandResult commandResult) {
    return commandResult instanceof CommandResult.Declined declined
        ? ErrorReplies.of(declined.why())
        : ResultReplies.unsettled(commandResult);
  }
}
