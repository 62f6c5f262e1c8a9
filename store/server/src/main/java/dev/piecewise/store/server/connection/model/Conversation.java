package dev.piecewise.store.server.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One client's unanswered calls, whose turn it is, and the state of its MULTI and WATCH. */
final class Conversation {
  final List<Stage> stages = new ArrayList<>();
  boolean awaitsRoom;

  /** Null outside MULTI. */
  private List<Call> queued;

  private boolean doomed;
  private final TreeMap<Bytes, Long> watched = new TreeMap<>();
  private final TreeSet<Bytes> unprotected = new TreeSet<>();

  /** Gives each call its turn once all before it are done, or if it and they are TXN calls. */
  void advance() {
    boolean alongside = false;
    for (int position = 0; position < stages.size(); position++) {
      if (stages.get(position) instanceof Stage.Waiting(Call call)) {
        if (alongside && !(call instanceof Call.Concurrent)) {
          return;
        }
        stages.set(position, queued == null ? outsideMulti(call) : insideMulti(call));
      }
      switch (stages.get(position)) {
        case Stage.Done _ -> {}
        case Stage.Ready(Call.Concurrent _), Stage.Declining _ -> alongside = true;
        default -> {
          return;
        }
      }
    }
  }

  List<Integer> positionsThatMayTakeEffect() {
    return IntStream.range(0, stages.size())
        .filter(position -> !(stages.get(position) instanceof Stage.Waiting))
        .filter(position -> !(stages.get(position) instanceof Stage.Done))
        .boxed()
        .toList();
  }

  void watch(List<Bytes> keys, ToLongFunction<Bytes> version) {
    keys.forEach(key -> watched.putIfAbsent(key, version.applyAsLong(key)));
    keys.forEach(unprotected::remove);
  }

  private Stage outsideMulti(Call call) {
    return switch (call) {
      case Call.Local(Reply reply) -> new Stage.Done(reply);
      case Call.Failing(Reply.Problem problem) -> new Stage.Done(problem);
      case Call.Refused(Reply.Problem problem) -> new Stage.Done(problem);
      case Call.Control.EXEC -> new Stage.Done(Problems.EXEC_ALONE);
      case Call.Control.DISCARD -> new Stage.Done(Problems.DISCARD_ALONE);
      case Call.Control.UNWATCH -> reset(new Stage.Done(Reply.OK));
      case Call.Control.MULTI -> {
        queued = new ArrayList<>();
        yield new Stage.Done(Reply.OK);
      }
      case Call.Watch(List<Bytes> keys) -> {
        keys.stream().filter(key -> !watched.containsKey(key)).forEach(unprotected::add);
        yield new Stage.Ready(call);
      }
      default -> new Stage.Ready(call);
    };
  }

  private Stage insideMulti(Call call) {
    return switch (call) {
      case Call.Control.MULTI -> new Stage.Done(Problems.NESTED_MULTI);
      case Call.Watch _ -> new Stage.Done(Problems.WATCH_IN_MULTI);
      case Call.Control.DISCARD -> reset(new Stage.Done(Reply.OK));
      case Call.Control.EXEC -> reset(exec());
      case Call.Concurrent _, Call.Keyspace _ -> doom(Problems.NOT_IN_MULTI);
      case Call.Refused(Reply.Problem problem) -> doom(problem);
      default -> {
        queued.add(call == Call.Control.UNWATCH ? new Call.Local(Reply.OK) : call);
        yield new Stage.Done(Reply.QUEUED);
      }
    };
  }

  private Stage exec() {
    if (doomed) {
      return new Stage.Done(Problems.EARLIER_ERRORS);
    }
    if (!unprotected.isEmpty()) {
      return new Stage.Done(Problems.TRY_AGAIN);
    }
    List<Stage.Watch> versions =
        watched.keySet().stream().map(key -> new Stage.Watch(key, watched.get(key))).toList();
    return new Stage.Transaction(versions, List.copyOf(queued));
  }

  private Stage doom(Reply problem) {
    doomed = true;
    return new Stage.Done(problem);
  }

  private Stage reset(Stage next) {
    queued = null;
    doomed = false;
    watched.clear();
    unprotected.clear();
    return next;
  }
}
