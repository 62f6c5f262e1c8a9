package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The keys that a connection watches, with the version that each had. The shards keep nothing for a
 * watch, so it outlives their leaders.
 */
final class Watches {
  static final RespReply.Problem TOO_MANY = RespReply.error("cannot watch more than 1000 keys");

  private final TreeMap<Bytes, Long> versions = new TreeMap<>();

  /** Keys whose WATCH has not succeeded. A pipelined EXEC must not run without their protection. */
  private final TreeSet<Bytes> unread = new TreeSet<>();

  /** Why a WATCH was refused for its size, or null if none was. */
  private RespReply.Problem refusal;

  /** The job for a WATCH, or empty if it would watch too many keys. */
  Optional<ConnectionJob> watch(List<Bytes> keys) {
    // A key that is watched already keeps its first version.
    List<Bytes> fresh = keys.stream().filter(key -> !versions.containsKey(key)).distinct().toList();
    long added = fresh.stream().filter(key -> !unread.contains(key)).count();
    if (versions.size() + unread.size() + added > RequestLimits.TRANSACTION_KEYS) {
      refusal = TOO_MANY;
      return Optional.empty();
    }
    unread.addAll(fresh);
    return Optional.of(new Reading(this, fresh));
  }

  /** With its keys, it is like a WATCH that the store has refused. */
  void refused(RespReply.Problem why, List<Bytes> keys) {
    if (keys.isEmpty()) {
      refusal = why;
    } else {
      var _ = watch(keys);
    }
  }

  /** What EXEC must answer without running, because a WATCH failed. */
  Optional<RespReply> failure() {
    if (refusal != null) {
      return Optional.of(ErrorReplies.aborted(refusal));
    }
    return unread.isEmpty() ? Optional.empty() : Optional.of(ErrorReplies.REFUSED);
  }

  /** Conditions that hold only if no watched key was touched. */
  List<Op> conditions() {
    return versions.entrySet().stream()
        .<Op>map(watch -> new Op.IfVersion(watch.getKey(), watch.getValue()))
        .toList();
  }

  void clear() {
    versions.clear();
    unread.clear();
    refusal = null;
  }

  private record Reading(Watches watches, List<Bytes> keys) implements ConnectionJob {
    @Override
    public Command request() {
      return new Command.Run(keys.stream().<Op>map(Op.Version::new).toList());
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      if (!(commandResult instanceof CommandResult.Committed(List<OpResult> results))) {
        return List.of(ErrorReplies.REFUSED);
      }
      for (int index = 0; index < keys.size(); index++) {
        watches.unread.remove(keys.get(index));
        watches.versions.put(keys.get(index), ((OpResult.Count) results.get(index)).number());
      }
      return List.of(RespReply.OK);
    }
  }
}
