package dev.piecewise.store.table;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Serves the client while this replica believes that it leads.
 *
 * <p>Queries wait until the log has shown once that the leadership is real. A replica that was
 * deposed before it heard of its election may be anywhere in the log, with copied rows that are
 * ahead of the rest, and would answer from a table that never existed.
 */
final class TableLeader {
  /** Reminds that a query will not hold up the other machines of this thread. */
  record Prefetched(Table.Query read) {}

  /** The id of the leadership's own confirmation. The client's come after it. */
  private static final long PROOF = 1;

  private final long number;
  private final long stamp;
  private boolean proven;
  private long proposed;
  private long written;
  private Table.ChangeMembers wanted;

  /** No longer than the client's window of unanswered queries. */
  private final List<Table.Query> waiting = new ArrayList<>();

  /** Those of them whose rows are being brought into memory, or cleared of deleted ones. */
  private final List<Table.Query> prefetching = new ArrayList<>();

  /** Whether the first that waits is a scan that has been put off, which happens only once. */
  private boolean firstWasPutOff;

  TableLeader(long number, LeadershipStart start, Context context) {
    this.number = number;
    // Incarnations are random. The factors keep leaderships apart where they are small numbers too.
    stamp = (context.incarnation() * 101 + context.self().node()) * 101 + number;
    reply(new Table.BecameLeader(number, start), context);
    if (context.disk().get(Table.TORN) != null) {
      reply(new Table.Torn(number), context);
    }
    ask(new Log.ConfirmLeadership(number, PROOF), context);
  }

  void serve(Table.Request request, StoredTable table, Context context) {
    if (request.leadership() != number) {
      return;
    }
    switch (request) {
      case Table.Write write -> {
        Require.ofSender(write.number() == ++proposed, "writes are numbered from 1 without gaps");
        ask(
            new Log.Propose(
                number,
                TableBatch.packed(
                    write.changes(),
                    stamp,
                    write.dependencies(),
                    (int) (proposed - written),
                    context.disk())),
            context);
      }

      case Table.Query query -> {
        if (query instanceof Table.Read read
            && context.disk().prefetch(read.keys(), new Prefetched(read))) {
          context.mark("cold read");
          prefetching.add(read);
        }
        waiting.add(query);
        answerInOrder(table, context);
      }
      case Table.Closed _ -> throw new UnexpectedInput("Closed answers Closing");
      case Table.ConfirmLeadership confirmLeadership ->
          ask(new Log.ConfirmLeadership(number, PROOF + confirmLeadership.number()), context);
      case Table.KeepLeadership(_, boolean keep) ->
          ask(new Log.KeepLeadership(number, keep), context);
      case Table.ChangeMembers change -> {
        wanted = change;
        ask(new Log.ChangeMembers(number, change.members(), change.epoch()), context);
      }
    }
  }

  /** The leadership's next proposal has committed, and is in the table. */
  void applied(Context context) {
    Require.ofSender(written < proposed, "only a leadership's own proposals are applied during it");
    reply(new Table.Written(number, ++written), context);
  }

  void confirmed(Log.LeadershipConfirmed leadershipConfirmed, StoredTable table, Context context) {
    Require.ofSender(
        leadershipConfirmed.leadership() == number, "only the current leadership is confirmed");
    proven = true;
    answerInOrder(table, context);
    if (leadershipConfirmed.id() > PROOF) {
      reply(new Table.LeadershipConfirmed(number, leadershipConfirmed.id() - PROOF), context);
    }
  }

  /** A chunk that is not full ends its copy, so the log need not hear of it. */
  void sent(SnapshotTransfer.Chunk chunk, int copier, Context context) {
    if (chunk.sizeBytes() >= TableSettings.LEAST_CHUNK_BYTES) {
      ask(new Log.SnapshotChunkSent(number, copier, chunk.from(), chunk.position()), context);
    }
  }

  void membersChanged(List<Integer> members, long epoch, Context context) {
    // A later request may have crossed this answer.
    if (new Table.ChangeMembers(number, members, epoch).equals(wanted)) {
      wanted = null;
      reply(new Table.MembersChanged(number, members, epoch), context);
    }
  }

  void prefetched(Table.Query read, StoredTable table, Context context) {
    prefetching.remove(read);
    answerInOrder(table, context);
  }

  private void answerInOrder(StoredTable table, Context context) {
    while (proven && !waiting.isEmpty() && !prefetching.contains(waiting.getFirst())) {
      Table.Query query = waiting.getFirst();
      Optional<List<Disk.Row>> rows =
          query instanceof Table.Scan scan && !firstWasPutOff
              ? table.tryToAnswer(scan, new Prefetched(scan), context.disk())
              : Optional.of(table.answer(query, context.disk()));
      firstWasPutOff = rows.isEmpty();
      if (firstWasPutOff) {
        prefetching.add(query);
      } else {
        waiting.removeFirst();
        reply(new Table.Rows(number, query.id(), rows.get()), context);
      }
    }
  }

  private static void ask(Log.Request request, Context context) {
    context.send(context.self(Log.REPLICA), request);
  }

  private static void reply(Table.Reply reply, Context context) {
    context.send(context.self(Table.CLIENT), reply);
  }
}
