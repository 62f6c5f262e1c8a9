package dev.piecewise.store.contracts.log.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * What a client may rely on, stated without the model: one order of commands, leaderships that
 * apply only their own proposals, and no confirmation of a leadership that has been overtaken.
 */
public final class LogSafetyMonitor implements Monitor {
  /** What one replica has told its client since the node started. */
  private static final class Stream {
    long applied;
    long leadership;
    final List<Object> proposed = new ArrayList<>();

    /** The first request to confirm that came after another leadership had applied something. */
    long firstStale = Long.MAX_VALUE;
  }

  private final List<Object> order = new ArrayList<>();
  private final TreeMap<Integer, Stream> streams = new TreeMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var to, Log.Closed _) -> streams.remove(to.node());
      case Event.Delivered(var to, Log.Request request) -> onRequest(at(to.node()), request);
      case Event.Sent(var to, Log.Notice notice, _) -> onNotice(at(to.node()), notice);
      case Event.Crashed(int node, _) -> streams.remove(node);
      default -> {}
    }
  }

  private void onRequest(Stream stream, Log.Request request) {
    switch (request) {
      case Log.Open(long applied, _) -> stream.applied = applied;
      case Log.Propose(long leadership, Object command) when leadership == stream.leadership ->
          stream.proposed.add(command);
      case Log.ConfirmLeadership(long leadership, long id)
          when leadership == stream.leadership && isOvertaken(stream) ->
          stream.firstStale = Math.min(stream.firstStale, id);
      default -> {}
    }
  }

  private void onNotice(Stream stream, Log.Notice notice) {
    switch (notice) {
      case Log.Apply(long position, Object command) -> onApply(stream, position, command);
      case Log.BecameLeader(long leadership, LeadershipStart start) ->
          onLeading(stream, leadership, start);
      case Log.BecameFollower _ -> {
        stream.leadership = 0;
        stream.proposed.clear();
        stream.firstStale = Long.MAX_VALUE;
      }
      case Log.LeadershipConfirmed(_, long id) ->
          Require.that(id < stream.firstStale, "a confirmed leadership has missed no command");
      case Log.FetchSnapshot _, Log.SkipTo _, Log.MembersChanged _, Log.Closing _ -> {}
    }
  }

  private void onLeading(Stream stream, long leadership, LeadershipStart start) {
    stream.leadership = leadership;
    Require.that(
        start.position().position() == stream.applied, "a leader starts where its client is");
    for (Object command : order.subList(0, (int) Math.min(stream.applied, order.size()))) {
      if (command instanceof Log.HasDependencies dependent) {
        Require.that(
            dependent.dependencies().stream().allMatch(it -> it.isImpliedBy(start.dependencies())),
            "a leader knows all that its log depends on");
      }
    }
  }

  private void onApply(Stream stream, long position, Object command) {
    Require.that(position == ++stream.applied, "commands are applied without gaps");
    if (position > order.size()) {
      order.add(command);
    }
    Require.that(
        order.get((int) position - 1).equals(command), "every replica applies the same commands");
    Require.that(
        stream.leadership == 0
            || (!stream.proposed.isEmpty() && stream.proposed.removeFirst().equals(command)),
        "a leadership applies only its own proposals, in order");
  }

  private boolean isOvertaken(Stream stream) {
    List<Object> unseen = order.subList((int) stream.applied, order.size());
    return unseen.size() > stream.proposed.size()
        || !unseen.equals(stream.proposed.subList(0, unseen.size()));
  }

  private Stream at(int node) {
    return streams.computeIfAbsent(node, _ -> new Stream());
  }
}
