package dev.piecewise.store.proof;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.model.KnownEntries;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a backup may contain: the keys and outcomes that some of the transactions leave if they run
 * one at a time on an empty store. Among those are all that were answered before it began. Each has
 * the outcome that its client is told, before or after.
 *
 * <p>Adds to one account may be applied in any order, so a stream's entries are judged apart: they
 * keep the contract of {@link KnownEntries}, and are those of the backup's own commits.
 *
 * <p>Every write of the workload must have an id.
 */
final class BackupModel implements Monitor {
  /** Keys, and the outcomes of ids as in {@link RecordedOutcome#declinedAt}. */
  record Contents(Map<Bytes, VersionedValue> keys, Map<Bytes, Integer> outcomes) {}

  private final Map<Long, Bytes> idsByTag = new TreeMap<>();
  private final Map<Bytes, List<Op>> transactions = new TreeMap<>();
  private final Map<Bytes, Integer> answered = new TreeMap<>();
  private final Map<Bytes, Integer> backedUp = new TreeMap<>();
  private final Map<Long, List<Bytes>> answeredBeforeBackup = new TreeMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(_, Store.Request request)
          when request.command() instanceof Command.RunOnce once -> {
        idsByTag.put(request.tag(), once.id());
        transactions.put(once.id(), once.ops());
      }
      case Event.Sent(_, Store.Reply(long tag, CommandResult.Committed _), _) ->
          answer(idsByTag.get(tag), RecordedOutcome.COMMITTED);
      case Event.Sent(_, Store.Reply(long tag, CommandResult.Declined declined), _) ->
          answer(idsByTag.get(tag), declined.index());
      case Event.Sent(_, Backup.Request request, _) ->
          answeredBeforeBackup.putIfAbsent(request.subscriber(), List.copyOf(answered.keySet()));
      case Event.Sent(_, BackupDriver.Finished finished, _) -> judge(finished);
      default -> {}
    }
  }

  private void answer(Bytes id, int outcome) {
    answered.put(id, outcome);
    Require.that(
        backedUp.getOrDefault(id, outcome) == outcome,
        "a backup has the outcomes that clients get");
  }

  static Contents contentsOf(BackupDriver.Finished finished) {
    var backup = new Contents(new TreeMap<>(), new TreeMap<>());
    for (BackupDriver.Entry entry : finished.entries()) {
      Object earlier =
          switch (entry.content()) {
            case Backup.Value value -> backup.keys().put(entry.name(), plain(value.cell()));
            case Backup.Head(StreamHead head) ->
                backup.keys().put(entry.name(), plain(VersionedValue.ABSENT.holding(head)));
            case Backup.Entry _ -> null;
            case Backup.Outcome(var it) -> backup.outcomes().put(entry.name(), it.declinedAt());
          };
      Require.that(earlier == null, "a backup has each key and id once");
    }
    return backup;
  }

  private void judge(BackupDriver.Finished finished) {
    Contents backup = contentsOf(finished);
    Require.that(
        backup.outcomes().keySet().containsAll(answeredBeforeBackup.get(finished.subscriber())),
        "a backup has all that was answered before it began");
    backedUp.putAll(backup.outcomes());
    new TreeMap<>(answered).forEach(this::answer);
    Require.that(
        leadsTo(new Contents(Map.of(), Map.of()), backup, new HashSet<>()),
        "a backup is the state at one point of a serial order");
    judgeEntries(finished, backup);
  }

  private void judgeEntries(BackupDriver.Finished finished, Contents backup) {
    var entries = new KnownEntries(Map.of());
    backup.outcomes().keySet().stream()
        .filter(id -> backup.outcomes().get(id) == RecordedOutcome.COMMITTED)
        .forEach(id -> entries.propose(transactions.get(id)));
    long uncounted = 0;
    for (BackupDriver.Entry row : finished.entries()) {
      if (row.content() instanceof Backup.Entry(StreamEntry entry, _)) {
        entries.see(row.name(), entry);
        uncounted++;
      }
    }
    for (BackupDriver.Entry row : finished.entries()) {
      if (row.content() instanceof Backup.Head(StreamHead head)) {
        List<StreamEntry> own = entries.of(row.name());
        Require.that(
            own.stream()
                    .map(StreamEntry::number)
                    .toList()
                    .equals(LongStream.range(head.first(), head.next()).boxed().toList())
                && own.stream().allMatch(it -> it.id().millis() <= head.lastMillis()),
            "a backup has the entries that each stream counts");
        uncounted -= own.size();
      }
    }
    Require.that(uncounted == 0, "a backup has no other entry, and none twice");
  }

  /** Without what depends on versions or clocks. Null if the key is absent. */
  private static VersionedValue plain(VersionedValue cell) {
    if (cell.isStream()) {
      StreamHead head = cell.stream();
      return cell.holding(new StreamHead(0, head.first(), head.next(), 0)).withVersion(0);
    }
    return cell.isPresent() ? cell.withVersion(0) : null;
  }

  private boolean leadsTo(Contents now, Contents backup, Set<Contents> tried) {
    return now.equals(backup)
        || (tried.add(now)
            && Stream.concat(
                    afterEnds(now),
                    backup.outcomes().keySet().stream()
                        .filter(id -> !now.outcomes().containsKey(id))
                        .map(id -> after(now, id, transactions.get(id))))
                .filter(it -> backup.outcomes().entrySet().containsAll(it.outcomes().entrySet()))
                .anyMatch(next -> leadsTo(next, backup, tried)));
  }

  /** A key with an expiry may end at any point. */
  private static Stream<Contents> afterEnds(Contents before) {
    Function<Bytes, VersionedValue> cells =
        key -> before.keys().getOrDefault(key, VersionedValue.ABSENT);
    return before.keys().keySet().stream()
        .filter(key -> cells.apply(key).expiry().isPresent())
        .filter(key -> Expiry.awaitedBy(key, cells).isEmpty())
        .map(key -> after(before, key, Expiry.endOf(key, cells)))
        .map(ended -> new Contents(ended.keys(), before.outcomes()));
  }

  static Contents after(Contents before, Bytes id, List<Op> ops) {
    var next = new Contents(new TreeMap<>(before.keys()), new TreeMap<>(before.outcomes()));
    switch (OpEvaluator.run(ops, key -> before.keys().getOrDefault(key, VersionedValue.ABSENT))) {
      case OpEvaluator.FailedAt failed -> next.outcomes().put(id, failed.index());
      case OpEvaluator.AllHeld held -> {
        next.outcomes().put(id, RecordedOutcome.COMMITTED);
        held.writes().forEach((key, it) -> next.keys().compute(key, (_, _) -> plain(it)));
      }
    }
    return next;
  }
}
