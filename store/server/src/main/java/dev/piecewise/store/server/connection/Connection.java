package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * Runs one client's calls against a coordinator. Requests that are open together take effect in any
 * order, so at any time there is either one {@link Job} or a run of {@link ConcurrentCalls}, and
 * never both.
 *
 * <p>Serves {@link Line#CONNECTION} and {@link Store#CLIENT}.
 */
public final class Connection implements Machine<Object> {
  private static final long JOB_TAG = -1;

  private final Ref<Store.Request> coordinator;
  private final ConnectionSettings settings;
  private final Outbox outbox;

  /** The calls that have not begun. The socket bounds how many there are. */
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();

  private final ConcurrentCalls concurrent;
  private final Watches watches = new Watches();

  /** Null outside MULTI. */
  private Multi multi;

  /** Null when there is none. */
  private Job job;

  private boolean jobAwaitsAnswer;

  public Connection(
      Ref<Line.Output> socket, Ref<Store.Request> coordinator, ConnectionSettings settings) {
    this.coordinator = coordinator;
    this.settings = settings;
    this.outbox = new Outbox(socket, settings.replyBytes());
    this.concurrent = new ConcurrentCalls(settings, outbox);
  }

  /** The weight of the replies that wait here for earlier ones. */
  public long heldBytes() {
    return concurrent.heldBytes();
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Line.Calls(List<Call> calls) -> waiting.addAll(calls);
      case Line.Room _ -> outbox.gotRoom();
      case Store.Reply(long tag, Answer answer) when tag != JOB_TAG ->
          concurrent.finish(tag, answer, context);
      case Store.Reply(_, Answer answer) -> {
        Require.ofSender(jobAwaitsAnswer, "a request is answered once");
        jobAwaitsAnswer = false;
        settle(answer);
        if (job != null) {
          context.mark(
              answer instanceof Answer.Declined
                  ? "went on after a decline"
                  : "went on with a part of a batch");
        }
      }
      default -> throw new UnexpectedInput("a connection takes calls, room and answers");
    }
    while (outbox.hasRoom() && !jobAwaitsAnswer && (job != null || mayBeginNext())) {
      if (job != null) {
        pursueJob(context);
      } else if (multi != null) {
        beginInsideMulti(waiting.removeFirst());
      } else {
        begin(waiting.removeFirst(), context);
      }
    }
    ConcurrentCalls.Request read;
    while (outbox.hasRoom() && (read = concurrent.nextRead()) != null) {
      ask(read.tag(), read.command(), true, context);
    }
    outbox.flush(context);
  }

  private boolean mayBeginNext() {
    return !waiting.isEmpty()
        && concurrent.size() < (waiting.getFirst().mayOverlap() ? settings.concurrentCalls() : 1);
  }

  private void begin(Call call, Context context) {
    switch (call) {
      case Call.Concurrent transaction -> {
        ConcurrentCalls.Request request = concurrent.addTransaction(transaction);
        ask(request.tag(), request.command(), false, context);
      }
      case Call.Data data when data.isRead() -> concurrent.addRead(data);
      case Call.Data data -> job = new Batch(data, waiting, settings);
      case Call.SetAllIfAbsent all -> job = new SingleJobs.SetAllIfAbsent(all);
      case Call.Keyspace keyspace -> job = new SingleJobs.Keyspace(keyspace);
      case Call.Watch(List<Bytes> keys) ->
          watches
              .watch(keys)
              .ifPresentOrElse(next -> job = next, () -> outbox.add(Watches.TOO_MANY));
      case Call.RefusedWatch(Reply.Problem problem) -> {
        watches.refused(problem);
        outbox.add(problem);
      }
      case Call.Control control -> outbox.add(controlOutsideMulti(control));
      case Call.Local(Reply reply) -> outbox.add(reply);
      case Call.Failing(Reply.Problem problem) -> outbox.add(problem);
      case Call.Refused(Reply.Problem problem) -> outbox.add(problem);
    }
  }

  private Reply controlOutsideMulti(Call.Control control) {
    return switch (control) {
      case MULTI -> {
        multi = new Multi();
        yield Reply.OK;
      }
      case UNWATCH -> {
        watches.clear();
        yield Reply.OK;
      }
      case EXEC -> Problems.EXEC_ALONE;
      case DISCARD -> Problems.DISCARD_ALONE;
    };
  }

  private void beginInsideMulti(Call call) {
    if (call != Call.Control.EXEC && call != Call.Control.DISCARD) {
      outbox.add(multi.queue(call));
      return;
    }
    Optional<Reply> failedWatch = watches.failure();
    if (call == Call.Control.DISCARD) {
      outbox.add(Reply.OK);
    } else if (multi.isDoomed()) {
      outbox.add(Problems.EARLIER_ERRORS);
    } else if (failedWatch.isPresent()) {
      outbox.add(failedWatch.get());
    } else {
      job = new Exec(watches.conditions(), multi.calls(), settings.spareGuesses());
    }
    multi = null;
    watches.clear();
  }

  private void pursueJob(Context context) {
    Command request = job.request();
    if (request instanceof Command.Run(List<Op> ops) && ops.isEmpty()) {
      settle(new Answer.Committed(List.of()));
    } else {
      jobAwaitsAnswer = true;
      ask(JOB_TAG, request, true, context);
    }
  }

  private void settle(Answer answer) {
    job.take(answer).forEach(outbox::add);
    if (!job.goesOn()) {
      job = null;
    }
  }

  /**
   * Only TXN calls are not patient, and can have their client shed. Stock clients resend nothing.
   */
  private void ask(long tag, Command command, boolean patient, Context context) {
    context.send(coordinator, new Store.Request(context.self(Store.CLIENT), tag, command, patient));
  }
}
