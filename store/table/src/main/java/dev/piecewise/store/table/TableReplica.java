package dev.piecewise.store.table;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/**
 * One replica of a table. It applies the log's commands to its disk, serves its client while the
 * log says that it leads, and copies another replica when the log has forgotten what it needs.
 */
public final class TableReplica implements Machine<Object> {
  /** The interfaces that it serves, the main one first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Table.REPLICA, Log.CLIENT, Copying.PEER);

  /** The types that it stores or hands to the log, besides its client's values. */
  public static final List<Class<?>> VALUE_TYPES = List.of(Batch.class);

  /** The pool that a node's replicas divide for the commands that they have not saved. */
  public static final String UNSAVED = "unsaved";

  /** The pool that a node's replicas divide for the chunks that they send to copiers. */
  public static final String CHUNKS = "chunks";

  /**
   * What an operator may want to know.
   *
   * @param exactFrom until it has applied this position, some copied rows are ahead of the rest
   */
  public record Status(
      long applied, long saved, boolean leading, boolean copying, long exactFrom) {}

  /**
   * Reminds that the table is durable after a copy or a skip, so the log may rely on its position.
   */
  record ReadyToOpen() {}

  /** Reminds that a retired replica's rows are durably gone. */
  record Erased() {}

  private final TableSettings settings;
  private final StoredTable table = new StoredTable();
  private final Saver saver;

  /** Null unless this replica believes that it leads. */
  private Reign reign;

  /** Null unless chunks are awaited. The log is silent meanwhile. */
  private Copy copy;

  /** Null unless a copy was given up, and the table has not changed since. */
  private Copy.Progress abandoned;

  /** From {@link Log.Closing} on, it only waits to be erased. */
  private boolean closing;

  /** The size of the commands that were applied since the last {@link Log.Taken}. */
  private long untakenBytes;

  public TableReplica(TableSettings settings) {
    this.settings = settings;
    this.saver = new Saver(settings);
  }

  public Status status() {
    return new Status(
        table.position(), saver.saved(), reign != null, copy != null, table.exactFrom());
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
        if (reign != null) {
          reign.serve(request, table, context);
        }
      }
      case Log.Notice notice -> heed(notice, context);
      case Copying.Want want -> sendChunk(want, context);
      case Copying.Chunk chunk -> {
        if (copy != null && copy.take(chunk, table, context)) {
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
      case Saver.Reminder saving -> saver.remind(saving, table.position(), context);
      case Copy.Overdue() when copy.isHopeless() -> {
        context.mark("table copy given up");
        abandoned = copy.progress();
        endCopy(context);
      }
      case Copy.Overdue() -> copy.ask(context);
      case Copy.BurstDue() -> copy.onBurstDue(context);
      case ReadyToOpen() -> open(context);
      default -> Machine.super.remind(reminder, context);
    }
  }

  private void heed(Log.Notice notice, Context context) {
    Require.ofSender(copy == null, "the log is silent from a Fetch to the next Open");
    switch (notice) {
      case Log.Apply(long position, Object command) -> apply(position, (Batch) command, context);
      case Log.Lead(long number) -> reign = new Reign(number, context);
      case Log.Begins(var place, var cited, long forcedAt) ->
          context.send(context.self(Table.CLIENT), new Table.Begins(place, cited, forcedAt));
      case Log.Follow(int leader) -> {
        reign = null;
        int hint = leader == Log.NOBODY ? Table.NO_LEADER : leader;
        context.send(context.self(Table.CLIENT), new Table.Follow(hint));
      }
      case Log.Confirmed confirmed -> reign.confirmed(confirmed, table, context);
      case Log.MembersChanged changed ->
          reign.membersChanged(changed.members(), changed.epoch(), context);
      case Log.Closing _ -> throw new BrokenPromise("a table that is closing heeds nothing");
      case Log.SkipTo(long position) -> {
        abandoned = null;
        table.restartAt(position, context.disk());
        context.disk().sync(new ReadyToOpen());
      }
      case Log.Fetch(int source, long atLeast) -> {
        Require.ofSender(reign == null, "a leader has nothing to fetch");
        copy = new Copy(settings, source, Math.max(atLeast, table.position()));
        copy.resume(abandoned, context);
        abandoned = null;
        copy.ask(context);
      }
    }
  }

  private void apply(long position, Batch batch, Context context) {
    abandoned = null;
    table.apply(position, batch, context.disk());
    if (reign != null) {
      reign.applied(context);
    }
    saver.applied(position, batch, context);
    untakenBytes += batch.sizeBytes();
    if (position % Log.PACE == 0 || untakenBytes >= Log.PACE_BYTES) {
      untakenBytes = 0;
      context.send(context.self(Log.REPLICA), new Log.Taken(position));
    }
  }

  private void sendChunk(Copying.Want want, Context context) {
    if (table.position() >= want.atLeast()) {
      var chunk = table.chunk(want.from(), settings.chunkBytesAt(context), context.disk());
      context.send(context.self(Copying.PEER).on(want.copier()), chunk);
      if (reign != null) {
        reign.sent(chunk, want.copier(), context);
      }
    }
  }

  private void endCopy(Context context) {
    copy = null;
    context.cancel(new Copy.BurstDue());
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
    saver.opened(table.position(), context);
    context.send(context.self(Log.REPLICA), new Log.Open(table.position(), table.stamp()));
  }
}
