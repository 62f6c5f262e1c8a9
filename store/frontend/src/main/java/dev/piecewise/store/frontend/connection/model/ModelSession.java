package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One client's unanswered calls, whose turn it is, and the state of its MULTI and WATCH. */
final class ModelSession {
  final List<CallStage> stages = new ArrayList<>();
  boolean awaitsRoom;

  /** Null outside MULTI. */
  private List<Call> queued;

  private boolean doomed;
  private final TreeMap<Bytes, Long> watched = new TreeMap<>();
  private final TreeSet<Bytes> unprotected = new TreeSet<>();

  /** Gives each call its turn, once every earlier call that it has to follow is done. */
  void advance() {
    var undone = new ArrayList<CallStage>();
    for (int position = 0; position < stages.size(); position++) {
      if (stages.get(position) instanceof CallStage.Waiting(Call call)
          && undone.stream().allMatch(earlier -> mayPass(call, callOf(earlier)))) {
        stages.set(position, queued == null ? outsideMulti(call) : insideMulti(call));
      }
      if (!(stages.get(position) instanceof CallStage.Done)) {
        undone.add(stages.get(position));
      }
    }
  }

  /** The positions, after the first, of the calls whose failure would let a later read go on. */
  List<Integer> positionsAheadOfARead() {
    return positionsThatMayTakeEffect().stream()
        .filter(position -> position > 0 && mayOverlap(callOf(stages.get(position))))
        .filter(
            position ->
                stages.subList(position, stages.size()).stream()
                    .anyMatch(
                        later -> later instanceof CallStage.Waiting(Call call) && isRead(call)))
        .toList();
  }

  /** The only exceptions to the order of a connection. */
  private static boolean mayPass(Call call, Call earlier) {
    return mayOverlap(earlier)
        && (call instanceof Call.Concurrent
            || (isRead(call) && Collections.disjoint(keysOf(call), keysOf(earlier))));
  }

  private static boolean mayOverlap(Call call) {
    return call instanceof Call.Concurrent || isRead(call);
  }

  private static Call callOf(CallStage callStage) {
    return switch (callStage) {
      case CallStage.Waiting waiting -> waiting.call();
      case CallStage.Ready ready -> ready.call();
      case CallStage.Declining declining -> new Call.Concurrent(declining.transaction());
      case CallStage.Transaction _ -> Call.Control.EXEC;
      case CallStage.Done _ ->
          throw new IllegalArgumentException("a call that is done has no order");
    };
  }

  private static boolean isRead(Call call) {
    return call instanceof Call.Data data
        && !data.keepsOrder()
        && data.ops().stream().allMatch(ModelSession::isRead);
  }

  static boolean isRead(Op op) {
    return op instanceof Op.Get
        || op instanceof Op.GetRange
        || op instanceof Op.GetOrNull
        || op instanceof Op.TypeOf
        || op instanceof Op.CountEntries
        || op instanceof Op.Exists
        || op instanceof Op.Length;
  }

  static List<Bytes> keysOf(Call call) {
    List<Op> ops =
        switch (call) {
          case Call.Data data -> data.ops();
          case Call.Concurrent(Command.RunOnce transaction) -> transaction.ops();
          default -> List.of();
        };
    return ops.stream()
        .flatMap(op -> Stream.concat(Stream.of(op.key()), op.otherKeys().stream()))
        .toList();
  }

  List<Integer> positionsThatMayTakeEffect() {
    return IntStream.range(0, stages.size())
        .filter(position -> !(stages.get(position) instanceof CallStage.Waiting))
        .filter(position -> !(stages.get(position) instanceof CallStage.Done))
        .boxed()
        .toList();
  }

  void watch(List<Bytes> keys, ToLongFunction<Bytes> version) {
    keys.forEach(key -> watched.putIfAbsent(key, version.applyAsLong(key)));
    keys.forEach(unprotected::remove);
  }

  private CallStage outsideMulti(Call call) {
    return switch (call) {
      case Call.Local(RespReply respReply) -> new CallStage.Done(respReply);
      case Call.Failing(RespReply.Problem problem) -> new CallStage.Done(problem);
      case Call.Refused(RespReply.Problem problem) -> new CallStage.Done(problem);
      case Call.Control.EXEC -> new CallStage.Done(ErrorReplies.EXEC_ALONE);
      case Call.Control.DISCARD -> new CallStage.Done(ErrorReplies.DISCARD_ALONE);
      case Call.Control.UNWATCH -> reset(new CallStage.Done(RespReply.OK));
      case Call.Control.MULTI -> {
        queued = new ArrayList<>();
        yield new CallStage.Done(RespReply.OK);
      }
      case Call.Watch(List<Bytes> keys) -> {
        keys.stream().filter(key -> !watched.containsKey(key)).forEach(unprotected::add);
        yield new CallStage.Ready(call);
      }
      default -> new CallStage.Ready(call);
    };
  }

  private CallStage insideMulti(Call call) {
    return switch (call) {
      case Call.Control.MULTI -> new CallStage.Done(ErrorReplies.NESTED_MULTI);
      case Call.Watch _ -> new CallStage.Done(ErrorReplies.WATCH_IN_MULTI);
      case Call.Control.DISCARD -> reset(new CallStage.Done(RespReply.OK));
      case Call.Control.EXEC -> reset(exec());
      case Call.Concurrent _, Call.Keyspace _, Call.AllKeys _, Call.Flush _, Call.TrimStream _ ->
          doom(ErrorReplies.NOT_IN_MULTI);
      case Call.Refused(RespReply.Problem problem) -> doom(problem);
      default -> {
        queued.add(call == Call.Control.UNWATCH ? new Call.Local(RespReply.OK) : call);
        yield new CallStage.Done(RespReply.QUEUED);
      }
    };
  }

  private CallStage exec() {
    if (doomed) {
      return new CallStage.Done(ErrorReplies.EARLIER_ERRORS);
    }
    if (!unprotected.isEmpty()) {
      return new CallStage.Done(ErrorReplies.REFUSED);
    }
    List<CallStage.Watch> versions =
        watched.keySet().stream().map(key -> new CallStage.Watch(key, watched.get(key))).toList();
    return new CallStage.Transaction(versions, List.copyOf(queued));
  }

  private CallStage doom(RespReply problem) {
    doomed = true;
    return new CallStage.Done(problem);
  }

  private CallStage reset(CallStage next) {
    queued = null;
    doomed = false;
    watched.clear();
    unprotected.clear();
    return next;
  }
}
