package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Wait;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Times one client's requests, from being parsed to being answered, which they are in order. The
 * client's socket and its coordinator nearly always share a thread, so the lock is not contended.
 */
public final class RequestTracker {
  /**
   * For CLIENT LIST.
   *
   * @param queued the commands that wait for an EXEC, or -1 outside MULTI
   */
  public record Activity(
      long ageSeconds,
      long idleSeconds,
      String lastCommand,
      long answered,
      int unanswered,
      int queued) {}

  private static final class Pending {
    final List<Bytes> words;
    final ParsedRequest request;
    final CommandStats.OfCommand command;
    final long receivedNanos = System.nanoTime();

    /** Null unless it has gone to the coordinator by itself. */
    RequestTrace trace;

    Pending(List<Bytes> words, ParsedRequest request, CommandStats.OfCommand command) {
      this.words = words;
      this.request = request;
      this.command = command;
    }
  }

  private final Monitor monitor;
  private final long openedNanos = System.nanoTime();
  private final ArrayDeque<Pending> pending = new ArrayDeque<>(1);

  /** By the object that a call shares with the coordinator's request for it. */
  private final IdentityHashMap<Object, Pending> byContent = new IdentityHashMap<>(1);

  /** Of a request that stands for several calls, as an EXEC does. Only one is open at a time. */
  private RequestTrace openJob;

  private RequestTrace endedJob;
  private long activeNanos = openedNanos;
  private String lastCommand = "NULL";
  private long answered;
  private int queued = -1;

  private SlowLog.Client client;

  public RequestTracker(Monitor monitor, String address) {
    this.monitor = monitor;
    client = new SlowLog.Client(address, "");
  }

  public synchronized void named(String name) {
    client = new SlowLog.Client(client.address(), name);
  }

  /** Takes no words for a request that could not be read. */
  public synchronized void received(List<Bytes> words, ParsedRequest request) {
    var entry = new Pending(words, request, monitor.commands().of(words));
    pending.add(entry);
    Object content = contentOf(request);
    if (content != null) {
      byContent.put(content, entry);
    }
    lastCommand = entry.command.name();
    activeNanos = entry.receivedNanos;
    // Now, while its keys are in the cache.
    monitor.hotKeys().requested(opsOf(request), activeNanos);
  }

  /** Notes calls that were refused for overload, instead of being received. */
  public void shed(List<Bytes> words, RespReply refusal, int count) {
    monitor.commands().shed(monitor.commands().of(words), refusal, count);
  }

  /** Notes the reply to the oldest request. */
  public synchronized void answered(RespReply reply) {
    Pending entry = pending.removeFirst();
    byContent.remove(contentOf(entry.request));
    answered++;
    activeNanos = System.nanoTime();
    long nanos = activeNanos - entry.receivedNanos;
    monitor.commands().answered(entry.command, reply, nanos);

    if (monitor.slowLog().isSlow(nanos)) {
      monitor
          .slowLog()
          .add(
              entry.command.name(),
              entry.words,
              client,
              entry.receivedNanos,
              activeNanos,
              traceOf(entry));
    }
    if (entry.request == Call.Control.MULTI) {
      queued = Math.max(queued, 0);
    } else if (entry.request == Call.Control.EXEC || entry.request == Call.Control.DISCARD) {
      queued = -1;
    } else if (queued >= 0 && reply.equals(RespReply.QUEUED)) {
      queued++;
    }
  }

  private Optional<RequestTrace> traceOf(Pending entry) {
    boolean mayBeInJob =
        switch (entry.request) {
          case Call.Data _,
              Call.SetAllIfAbsent _,
              Call.Rename _,
              Call.Keyspace _,
              Call.Flush _,
              Call.Watch _ ->
              queued < 0;
          default -> entry.request == Call.Control.EXEC;
        };
    return Optional.ofNullable(entry.trace == null && mayBeInJob ? endedJob : entry.trace)
        .filter(trace -> trace.hasEnded() && trace.beganSince(entry.receivedNanos));
  }

  synchronized void observe(Command command, Object event) {
    Pending entry = byContent.get(command instanceof Command.Run run ? run.ops() : command);
    RequestTrace trace = entry == null ? openJob : entry.trace;
    if (event == Wait.ADMISSION && entry == null) {
      openJob = new RequestTrace(System.nanoTime());
    } else if (event == Wait.ADMISSION) {
      entry.trace = new RequestTrace(System.nanoTime());
    } else if (trace != null && event instanceof Shard.Voted voted) {
      trace.voted(voted.slot());
    } else if (trace != null && event instanceof Wait wait) {
      trace.waitsFor(wait, System.nanoTime());
      endedJob = entry == null && trace.hasEnded() ? trace : endedJob;
    }
  }

  private static Object contentOf(ParsedRequest request) {
    return switch (request) {
      case Call.Data data -> data.ops();
      case Call.Concurrent concurrent -> concurrent.command();
      default -> null;
    };
  }

  private static List<? extends Op> opsOf(ParsedRequest request) {
    return switch (request) {
      case Call.Data data -> data.ops();
      case Call.Concurrent(Command.RunOnce transaction) -> transaction.ops();
      case Call.SetAllIfAbsent all -> all.sets();
      default -> List.of();
    };
  }

  public synchronized Activity activity() {
    long nowNanos = System.nanoTime();
    return new Activity(
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - openedNanos),
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - activeNanos),
        lastCommand,
        answered,
        pending.size(),
        queued);
  }
}
