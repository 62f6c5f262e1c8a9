package dev.piecewise.store.table;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * One replica of a table. It applies the log's commands to its disk, serves its client while the
 * log says that it leads, and copies another replica when the log has forgotten what it needs.
 */
public final class TableReplica implements Machine<Object> {
  /** The interfaces that it serves, the main one first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Table.REPLICA, Log.CLIENT, SnapshotTransfer.PEER);

  /** The types that it stores or hands to the log, besides its client's values. */
  public static final List<Class<?>> VALUE_TYPES = List.of(TableBatch.class);

  /** The pool that a node's replicas divide for the commands that they have not saved. */
  public static final String UNSAVED = "unsaved";

  /** The pool that a node's replicas divide for the chunks that they send to copiers. */
  public static final String CHUNKS = "chunks";

  /**
   * What an operator may want to know.
   *
   * @param exactFrom until it has applied this position, some copied rows are ahead of the rest
   * @param beforeCopy null, unless a forced restart would undo that copy and go back to here
   */
  public record Status(
      long applied,
      long saved,
      boolean leading,
      boolean copying,
      long exactFrom,
      Long beforeCopy) {}

  /**
   * Reminds that the table is durable after a copy or a skip, so the log may rely on its position.
   */
  record ReadyToOpen() {}

  /** Reminds to go on undoing a copy, before a skip to a position. The log is silent meanwhile. */
  record PageUndone(long position, Bytes next) {}

  /** Reminds that the disk has read a chunk. */
  record ChunkCut(int copier, SnapshotTransfer.Chunk chunk) {}

  /** Reminds that no crash brings the image back. */
  record ImageDiscarded() {}

  /** Reminds that a retired replica's rows are durably gone. */
  record Erased() {}

  private final TableSettings settings;
  private final StoredTable table = new StoredTable();
  private final Checkpointer checkpointer;

  /** The copiers for which the disk is reading a chunk. Asking again would only add to its work. */
  private final Set<Integer> cuttingFor = new TreeSet<>();

  /** Null unless this replica believes that it leads. */
  private TableLeader tableLeader;

  /** Null unless chunks are awaited. The log is silent meanwhile. */
  private SnapshotReceiver snapshotReceiver;

  /** Null unless a copy was given up, and the table has not changed since. */
  private SnapshotReceiver.Progress abandoned;

  /** Null, or the position of an image that is discarded but that a crash would bring back. */
  private Long discarding;

  /** From {@link Log.Closing} on, it only waits to be erased. */
  private boolean closing;

  /** The size of the commands that were applied since the last {@link Log.Applied}. */
  private long untakenBytes;

  public TableReplica(TableSettings settings) {
    this.settings = settings;
    this.checkpointer = new Checkpointer(settings);
  }

  public static Blueprint blueprint(TableSettings settings) {
    return new Blueprint(INTERFACES, _ -> new TableReplica(settings));
  }

  public Status status() {
    return new Status(
        table.position(),
        checkpointer.saved(),
        tableLeader != null,
        snapshotReceiver != null,
        table.exactFrom(),
        discarding != null ? discarding : table.positionBeforeCopy());
  }

  @Override
  public void start(Context context) {
    table.recover(context.disk());
    open(context);
  }

  @Override
  public void receive(Object message, Context context) {
    if (closing || message instanceof Log.Closing) {
      close(message, context);
      return;
    }
    switch (message) {
      case Table.Request request -> {
        if (tableLeader != null) {
          tableLeader.serve(request, table, context);
        }
      }
      case Log.Notice notice -> heed(notice, context);
      case SnapshotTransfer.ChunkRequest chunkRequest -> cutChunk(chunkRequest, context);
      case SnapshotTransfer.KeepCopy() -> keepCopy(context);
      // The copy goes on once there is room. Meanwhile the node serves its other shards.
      case SnapshotTransfer.Chunk _ when context.isDiskFull() -> {}
      case SnapshotTransfer.Chunk chunk -> {
        if (snapshotReceiver != null && snapshotReceiver.take(chunk, table, context)) {
          context.mark("table copied");
          endCopy(context);
        }
      }
      default -> throw new UnexpectedInput("a table does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (closing) {
      close(reminder, context);
      return;
    }
    switch (reminder) {
      case Checkpointer.Reminder saving -> checkpointer.remind(saving, table.position(), context);
      case SnapshotReceiver.Overdue() when snapshotReceiver.isHopeless() -> {
        context.mark("table copy given up");
        abandoned = snapshotReceiver.progress();
        endCopy(context);
      }
      case SnapshotReceiver.Overdue() -> snapshotReceiver.ask(context);
      case SnapshotReceiver.BurstDue() -> snapshotReceiver.onBurstDue(context);
      case ChunkCut(int copier, var chunk) -> sendChunk(copier, chunk, context);
      case ImageDiscarded() -> discarding = null;
      case ReadyToOpen() -> open(context);
      case PageUndone(long position, Bytes next) -> restartAt(position, next, context);
      case TableLeader.Prefetched(var read) -> {
        if (tableLeader != null) {
          tableLeader.prefetched(read, table, context);
        }
      }
      default -> Machine.super.remind(reminder, context);
    }
  }

  private void heed(Log.Notice notice, Context context) {
    Require.ofSender(snapshotReceiver == null, "the log is silent from a Fetch to the next Open");
    switch (notice) {
      case Log.Apply(long position, Object command) ->
          apply(position, (TableBatch) command, context);
      case Log.BecameLeader(long number, var start) -> {
        context.disk().expectReads(true);
        tableLeader = new TableLeader(number, start, context);
      }
      case Log.BecameFollower(int leader) -> {
        context.disk().expectReads(false);
        tableLeader = null;
        int hint = leader == Log.NOBODY ? Table.NO_LEADER : leader;
        context.send(context.self(Table.CLIENT), new Table.BecameFollower(hint));
      }
      case Log.LeadershipConfirmed leadershipConfirmed ->
          tableLeader.confirmed(leadershipConfirmed, table, context);
      case Log.MembersChanged changed ->
          tableLeader.membersChanged(changed.members(), changed.epoch(), context);
      case Log.Closing _ -> throw new BrokenPromise("a table that is closing heeds nothing");
      case Log.SkipTo(long position) -> {
        abandoned = null;
        restartAt(position, Bytes.EMPTY, context);
      }
      case Log.FetchSnapshot(int source, long atLeast) -> {
        Require.ofSender(tableLeader == null, "a leader has nothing to fetch");
        snapshotReceiver =
            new SnapshotReceiver(settings, source, Math.max(atLeast, table.position()));
        snapshotReceiver.resume(abandoned, context);
        abandoned = null;
        snapshotReceiver.ask(context);
      }
    }
  }

  private void keepCopy(Context context) {
    if (table.positionBeforeCopy() != null) {
      discarding = table.positionBeforeCopy();
      table.discardImage(context.disk());
      context.disk().sync(new ImageDiscarded());
    }
  }

  private void restartAt(long position, Bytes undoneTo, Context context) {
    Optional<Bytes> next = table.restartAt(position, undoneTo, context.disk());
    if (next.isPresent()) {
      context.setTimer(new PageUndone(position, next.get()), BeforeImage.PAGE_INTERVAL);
    } else {
      context.disk().sync(new ReadyToOpen());
    }
  }

  private void apply(long position, TableBatch tableBatch, Context context) {
    abandoned = null;
    table.apply(position, tableBatch, context.disk());
    if (tableLeader != null) {
      tableLeader.applied(context);
    }
    checkpointer.applied(position, tableBatch, context);
    untakenBytes += tableBatch.sizeBytes();
    if (position % Log.PACE == 0 || untakenBytes >= Log.PACE_BYTES) {
      untakenBytes = 0;
      context.send(context.self(Log.REPLICA), new Log.Applied(position));
    }
  }

  private void cutChunk(SnapshotTransfer.ChunkRequest chunkRequest, Context context) {
    int copier = chunkRequest.copier();
    if (table.position() >= chunkRequest.atLeast() && cuttingFor.add(copier)) {
      table
          .tryToCutChunk(
              chunkRequest.from(),
              settings.chunkBytesAt(context),
              chunk -> new ChunkCut(copier, chunk),
              context.disk())
          .ifPresent(chunk -> sendChunk(copier, chunk, context));
    }
  }

  private void sendChunk(int copier, SnapshotTransfer.Chunk chunk, Context context) {
    cuttingFor.remove(copier);
    context.send(context.self(SnapshotTransfer.PEER).on(copier), chunk);
    if (tableLeader != null) {
      tableLeader.sent(chunk, copier, context);
    }
  }

  private void endCopy(Context context) {
    snapshotReceiver = null;
    context.cancel(new SnapshotReceiver.BurstDue());
    context.disk().sync(new ReadyToOpen());
  }

  private void close(Object input, Context context) {
    if (!closing) {
      closing = true;
      context.send(context.self(Table.CLIENT), new Table.Closing());
    } else if (input instanceof Table.Closed) {
      table.erase(context.disk());
      context.disk().sync(new Erased());
    } else if (input instanceof Erased) {
      context.send(context.self(Log.REPLICA), new Log.Closed());
      context.stop();
    }
  }

  private void open(Context context) {
    untakenBytes = 0;
    checkpointer.opened(table.position(), context);
    context.send(context.self(Log.REPLICA), new Log.Open(table.position(), table.stamp()));
  }
}
