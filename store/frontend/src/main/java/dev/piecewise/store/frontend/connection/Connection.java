package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * Runs one client's calls against a coordinator. Requests that are open together take effect in any
 * order, so at any time there is either one {@link ConnectionJob} or a run of {@link
 * ConcurrentCalls}, and never both.
 *
 * <p>Serves {@link SocketProtocol#CONNECTION} and {@link Store#CLIENT}.
 */
public final class Connection implements Machine<Object> {
  /** The pool for the values that a node's connections build for their transactions. */
  public static final String MEMORY = "built values";

  private static final long JOB_TAG = -1;

  private final Ref<Store.Request> coordinator;
  private final ConnectionSettings settings;
  private final CallDeadlines deadlines;
  private final ReplyQueue replyQueue;

  /** The calls that have not begun. The socket bounds how many there are. */
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();

  private final ConcurrentCalls concurrent;
  private final Watches watches = new Watches();

  /** Null outside MULTI. */
  private MultiQueue multiQueue;

  /** Null when there is none. */
  private ConnectionJob connectionJob;

  private boolean jobAwaitsAnswer;
  private boolean jobHoldsMemory;

  public Connection(
      Ref<SocketProtocol.Output> socket,
      Ref<Store.Request> coordinator,
      ConnectionSettings settings) {
    this.coordinator = coordinator;
    this.settings = settings;
    this.deadlines = new CallDeadlines(settings);
    this.replyQueue = new ReplyQueue(socket, settings.replyBytes(), deadlines);
    this.concurrent = new ConcurrentCalls(settings, replyQueue);
  }

  /** The weight of the replies that wait here for earlier ones. */
  public long heldBytes() {
    return concurrent.heldBytes() + (connectionJob == null ? 0 : connectionJob.heldBytes());
  }

  /** What the coordinator has yet to hear of the requests that were open when a call failed. */
  public Optional<Store.EarlierDeadlines> takeEarlierDeadlines(Context context) {
    long firstTag = concurrent.tagAt(deadlines.broughtForward());
    List<Long> earlier = deadlines.bringForward(concurrent.size());
    return earlier.isEmpty()
        ? Optional.empty()
        : Optional.of(new Store.EarlierDeadlines(context.self(Store.CLIENT), firstTag, earlier));
  }

  @Override
  public void receive(Object message, Context context) {
    deadlines.advanceTo(context.elapsedMillis());
    switch (message) {
      case SocketProtocol.Calls(List<Call> calls, long arrivedMillis, long dueMillis) -> {
        waiting.addAll(calls);
        deadlines.arrived(calls, arrivedMillis, dueMillis);
      }
      case SocketProtocol.Paused(long untilMillis) -> deadlines.paused(untilMillis);
      case SocketProtocol.Room _ -> {
        // The wait for a client that does not read is its own.
        replyQueue.gotRoom();
        deadlines.restart();
      }
      case Store.Reply(long tag, CommandResult commandResult) when tag != JOB_TAG ->
          concurrent.finish(tag, commandResult, context);
      case Store.Reply(_, CommandResult commandResult) -> {
        Require.ofSender(jobAwaitsAnswer, "a request is answered once");
        jobAwaitsAnswer = false;
        settle(commandResult, context);
        if (connectionJob instanceof SingleCallJobs.AllKeys) {
          // Its work grows with the cluster, so each page has a time of its own.
          deadlines.restart();
        } else if (connectionJob instanceof FlushJob) {
          deadlines.renew();
        } else if (connectionJob != null) {
          context.mark(
              commandResult instanceof CommandResult.Declined
                  ? "went on after a decline"
                  : "went on with a part of a batch");
        }
        // The coordinator would refuse these too, but a round trip for each is too slow.
        while (commandResult instanceof CommandResult.TryAgain
            && connectionJob instanceof PipelineBatch
            && replyQueue.hasRoom()
            && deadlines.isJobOverdue()) {
          settle(commandResult, context);
        }
      }
      default -> throw new UnexpectedInput("a connection takes calls, pauses, room and answers");
    }
    while (replyQueue.hasRoom() && !jobAwaitsAnswer && (connectionJob != null || mayBeginNext())) {
      if (connectionJob != null) {
        pursueJob(context);
      } else if (multiQueue != null) {
        beginInsideMulti(waiting.removeFirst(), context);
      } else {
        begin(waiting.removeFirst(), context);
      }
    }
    ConcurrentCalls.Request read;
    while (replyQueue.hasRoom() && (read = concurrent.nextRead()) != null) {
      ask(read.tag(), read.command(), true, context);
    }
    replyQueue.flush(context);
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
      case Call.Data data -> connectionJob = new PipelineBatch(data, waiting, settings);
      case Call.SetAllIfAbsent all -> connectionJob = new SingleCallJobs.SetAllIfAbsent(all);
      case Call.ReadStream read -> connectionJob = new StreamJobs.Read(read.key(), read.range(), 0);
      case Call.TrimStream trim -> connectionJob = new StreamJobs.Trim(trim);
      case Call.Keyspace scan when scan.type().isPresent() ->
          connectionJob = new SingleCallJobs.TypedScan(scan);
      case Call.Keyspace keyspace -> connectionJob = new SingleCallJobs.Keyspace(keyspace);
      case Call.Watch(List<Bytes> keys) ->
          watches
              .watch(keys)
              .ifPresentOrElse(
                  next -> connectionJob = next, () -> replyQueue.add(Watches.TOO_MANY));
      case Call.AllKeys keys -> connectionJob = new SingleCallJobs.AllKeys(keys);
      case Call.Flush _ -> connectionJob = new FlushJob();
      case Call.Rename rename -> connectionJob = ExecJob.alone(rename);
      case Call.RefusedWatch(RespReply.Problem problem, List<Bytes> keys) -> {
        watches.refused(problem, keys);
        replyQueue.add(problem);
      }
      case Call.Control control -> replyQueue.add(controlOutsideMulti(control));
      case Call.Local(RespReply respReply) -> replyQueue.add(respReply);
      case Call.Failing(RespReply.Problem problem) -> replyQueue.add(problem);
      case Call.Refused(RespReply.Problem problem) -> replyQueue.add(problem);
    }
  }

  private RespReply controlOutsideMulti(Call.Control control) {
    return switch (control) {
      case MULTI -> {
        multiQueue = new MultiQueue();
        yield RespReply.OK;
      }
      case UNWATCH -> {
        watches.clear();
        yield RespReply.OK;
      }
      case EXEC -> ErrorReplies.EXEC_ALONE;
      case DISCARD -> ErrorReplies.DISCARD_ALONE;
    };
  }

  private void beginInsideMulti(Call call, Context context) {
    if (call != Call.Control.EXEC && call != Call.Control.DISCARD) {
      replyQueue.add(multiQueue.queue(call));
      return;
    }
    Optional<RespReply> failedWatch = watches.failure();
    if (call == Call.Control.DISCARD) {
      replyQueue.add(RespReply.OK);
    } else if (multiQueue.isDoomed()) {
      replyQueue.add(ErrorReplies.EARLIER_ERRORS);
    } else if (failedWatch.isPresent()) {
      replyQueue.add(failedWatch.get());
    } else if (multiQueue.isRefused()) {
      replyQueue.add(ErrorReplies.REFUSED);
    } else {
      beginIfThereIsRoom(multiQueue.calls(), context);
    }
    multiQueue = null;
    watches.clear();
  }

  private void beginIfThereIsRoom(List<Call> queued, Context context) {
    boolean readsEntries = queued.stream().anyMatch(Call.ReadStream.class::isInstance);
    List<Call> calls = readsEntries ? StreamJobs.Exec.asCounts(queued) : queued;
    var job = new ExecJob(watches.conditions(), calls, settings.spareGuesses());
    long bytes = job.builtBytes();
    if (bytes > 0 && !context.tryToReserve(MEMORY, bytes)) {
      replyQueue.add(ErrorReplies.REFUSED);
    } else {
      connectionJob = readsEntries ? new StreamJobs.Exec(job, queued) : job;
      jobHoldsMemory = bytes > 0;
    }
  }

  private void pursueJob(Context context) {
    Command request = connectionJob.request();
    if (request instanceof Command.Run(List<Op> ops) && ops.isEmpty()) {
      settle(new CommandResult.Committed(List.of()), context);
    } else {
      jobAwaitsAnswer = true;
      ask(JOB_TAG, request, true, context);
    }
  }

  private void settle(CommandResult commandResult, Context context) {
    connectionJob.take(commandResult).forEach(replyQueue::add);
    if (!connectionJob.goesOn()) {
      connectionJob = null;
      if (jobHoldsMemory) {
        jobHoldsMemory = false;
        context.nowHolds(MEMORY, 0);
      }
    }
  }

  /**
   * Only TXN calls are not patient, and can have their client shed. Stock clients resend nothing.
   */
  private void ask(long tag, Command command, boolean patient, Context context) {
    long deadline = tag == JOB_TAG ? deadlines.ofJob() : deadlines.behind(concurrent.placeOf(tag));
    context.send(
        coordinator,
        new Store.Request(context.self(Store.CLIENT), tag, command, patient, deadline));
  }
}
