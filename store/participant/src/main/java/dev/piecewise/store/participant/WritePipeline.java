package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.log.PositionsByShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leadership's writes, and the messages that wait for them. A leader may be deposed without
 * knowing it, and then its last writes never happened. So nothing leaves until all the writes
 * before it are committed, and no answer about the present leaves until the leadership is known to
 * have lasted.
 */
final class WritePipeline {

  private final long leadership;
  private final int batchBytes;

  private final Deque<Round> sent = new ArrayDeque<>();
  private final Deque<Answer> answers = new ArrayDeque<>();
  private final ChangeLog changeLog = new ChangeLog(this);
  private final CommitHistory commitHistory = new CommitHistory(this);
  private final WriteBatch batch = new WriteBatch();

  /** What the next round will have. */
  private List<Outgoing<?>> openMessages = List.of();

  private boolean needsProof;
  private long openBytes;
  private boolean hasUnsentChanges;
  private boolean urgent;
  private long writesSent;
  private long writesDone;
  private long confirmsSent;
  private long confirmsDone;
  private int messages;

  /** The last write whose loss would make a read's answer wrong. */
  private long writeForReads;

  private long confirmForReads;

  private long bytes;

  /** Where the leadership's writes begin in the log. */
  private final LogDependency start;

  /** What the whole table depends on, and so does a child that takes some of its rows. */
  private final PositionsByShard allDependencies = new PositionsByShard();

  /** A change to one of these rows is marked in the same write: see {@link SplitCheckpoint}. */
  private List<RowKeys.Range> marked = List.of();

  private record Outgoing<M>(Ref<M> to, M message) {
    void send(Context context) {
      context.send(to, message);
    }
  }

  /** A read's answer, with the write and the confirmation that it waits for. */
  private record Answer(Outgoing<?> outgoing, int bytes, long write, long confirm) {}

  /** One trip to the table, with what is sent after it. */
  private record Round(
      List<Disk.Change> changes,
      List<Outgoing<?>> messages,
      long bytes,
      long write,
      long confirm) {}

  WritePipeline(long leadership, LeadershipStart leadershipStart, int batchBytes) {
    this.leadership = leadership;
    this.batchBytes = batchBytes;
    start = leadershipStart.position();
    leadershipStart.dependencies().forEach(allDependencies::put);
  }

  ChangeLog changeLog() {
    return changeLog;
  }

  CommitHistory commitHistory() {
    return commitHistory;
  }

  void put(Bytes row, ShardRow value) {
    change(new Disk.Put(row, value));
  }

  /** The same, after all the open write's other changes, even if the row has one already. */
  void putLast(Bytes row, ShardRow value) {
    batch.remove(row);
    put(row, value);
  }

  void delete(Bytes row) {
    change(new Disk.Delete(row));
  }

  /** The same, as {@link #putLast} does. */
  void deleteLast(Bytes row) {
    batch.remove(row);
    delete(row);
  }

  /** Deletes a range of rows, which must not be written again before the next {@link #flush}. */
  void deleteRange(Bytes from, Bytes to) {
    change(new Disk.DeleteRange(from, to));
  }

  void change(Disk.Change change) {
    batch.put(RowKeys.of(change), change);
    hasUnsentChanges = true;
    weigh(SizeEstimates.of(change));
    if (!marked.isEmpty()) {
      markIfWatched(change);
    }
  }

  /** It holds for the changes that are yet to be committed, too. */
  void markChangesTo(List<RowKeys.Range> rows) {
    List<RowKeys.Range> before = marked;
    marked = rows;
    uncommitted().stream()
        .filter(change -> !RowKeys.isIn(before, RowKeys.of(change)))
        .forEach(this::markIfWatched);
  }

  private void markIfWatched(Disk.Change change) {
    if (RowKeys.isIn(marked, RowKeys.of(change)) && !(change instanceof Disk.DeleteRange)) {
      put(RowKeys.markOf(RowKeys.of(change)), new ShardRow.DirtyMarker(SizeEstimates.of(change)));
    }
  }

  /** Notes that the changes from now on may depend on this. */
  void dependOn(LogDependency position) {
    if (position.shard() != start.shard()) {
      batch.dependOn(position);
      allDependencies.merge(position);
    }
  }

  LogDependency recoveryPoint() {
    return start.origin();
  }

  /** Where the changes so far commit. Only a message that waits for them may name it. */
  LogDependency position() {
    return start.after(hasUnsentChanges() ? nextWrite() : writesSent);
  }

  /** For a {@link #position} of this leadership. */
  boolean isCommitted(LogDependency position) {
    return position.position() <= start.position() + writesDone;
  }

  LogDependency committedPosition() {
    return start.after(writesDone);
  }

  List<LogDependency> positionAndDependencies() {
    return Stream.concat(Stream.of(position()), allDependencies.values().stream()).toList();
  }

  boolean dependsOnMoreThan(LogExtent end) {
    return allDependencies.containsKey(end.shard()) && end.lacks(allDependencies.get(end.shard()));
  }

  /** The changes that the table has yet to acknowledge, in order. */
  List<Disk.Change> uncommitted() {
    var changes = new ArrayList<Disk.Change>();
    for (Round round : sent) {
      if (round.write > writesDone) {
        changes.addAll(round.changes);
      }
    }
    changes.addAll(batch.changes());
    return changes;
  }

  /** Whether this message is still waiting to leave. */
  boolean isHolding(Object message) {
    return Stream.concat(
            sent.stream().flatMap(round -> round.messages.stream()), openMessages.stream())
        .anyMatch(outgoing -> outgoing.message().equals(message));
  }

  /** The number of the write that takes the changes made now. */
  long nextWrite() {
    return writesSent + 1;
  }

  /** For a message that is true for ever once the changes so far are committed, such as a vote. */
  <M> void sendOnceDurable(Ref<M> to, M message) {
    openMessages = openMessages.isEmpty() ? new ArrayList<>() : openMessages;
    openMessages.add(new Outgoing<>(to, message));
    urgent = true;
    messages++;
    if (message instanceof Shard.Voted voted) {
      weigh(voted.vote().resultBytes());
    }
  }

  /** For a message that tells how things are now, which a deposed leader cannot know. */
  <M> void sendOnceConfirmed(Ref<M> to, M message) {
    needsProof = true;
    sendOnceDurable(to, message);
  }

  /**
   * For a read of rows. It need not wait for the votes that it has passed, nor for the decisions
   * that it shows, which any later leader would find again. So it seldom waits for a sync.
   */
  void answerRead(Ref<Shard.Reply> to, Shard.Voted answer) {
    boolean provedByWrite = writeForReads > writesSent;
    urgent |= provedByWrite;
    int weight = answer.vote().resultBytes();
    long confirm = provedByWrite ? 0 : confirmsSent + 1;
    answers.add(new Answer(new Outgoing<>(to, answer), weight, writeForReads, confirm));
    confirmForReads = Math.max(confirmForReads, confirm);
    bytes += weight;
  }

  /** Notes that the changes so far show in reads, and would be lost with this leadership. */
  void keepReadsBehind() {
    writeForReads = hasUnsentChanges() ? nextWrite() : writesSent;
  }

  boolean owesConfirm() {
    return confirmForReads > confirmsSent;
  }

  void confirmReads(Context context) {
    if (owesConfirm()) {
      context.send(
          context.self(Table.REPLICA), new Table.ConfirmLeadership(leadership, ++confirmsSent));
    }
  }

  /** Notes that someone waits for the changes so far, with results of this weight. */
  void hurry(int resultBytes) {
    weigh(resultBytes);
    urgent = true;
  }

  /** Whether someone waits for the next round. Changes alone can wait for company. */
  boolean isUrgent() {
    return urgent;
  }

  boolean awaitsWrite() {
    return writesDone < writesSent;
  }

  boolean hasUnsentChanges() {
    return hasUnsentChanges;
  }

  int heldMessages() {
    return messages + answers.size();
  }

  long heldBytes() {
    return bytes;
  }

  /** Marks a point where a write may end: changes between two such points land together. */
  void endOfStep(Context context) {
    if (openBytes >= batchBytes) {
      flush(context);
    }
  }

  void flush(Context context) {
    Ref<Table.Request> table = context.self(Table.REPLICA);
    List<Disk.Change> changes = List.of();
    long write = 0;
    long confirm = 0;
    if (hasUnsentChanges()) {
      commitHistory.store(context);
      List<LogDependency> dependencies = batch.dependencies();
      changeLog.beforeWrite(dependencies, context);
      changes = batch.changes();
      batch.clear();
      write = ++writesSent;

      // A committed write proves the leadership just as well as a confirmation.
      context.send(table, new Table.Write(leadership, write, changes, dependencies));
    } else if (needsProof) {
      confirm = ++confirmsSent;
      context.send(table, new Table.ConfirmLeadership(leadership, confirm));
    }
    sent.add(new Round(changes, openMessages, openBytes, write, confirm));
    hasUnsentChanges = false;
    urgent = false;
    openMessages = List.of();
    needsProof = false;
    openBytes = 0;
    release(context);
  }

  /** Returns the changes of the write that is now committed. */
  List<Disk.Change> written(long number, Context context) {
    Require.ofSender(number == writesDone + 1, "writes are acknowledged in order");
    writesDone = number;
    for (Round round : sent) {
      if (round.write == number) {
        release(context);
        return round.changes;
      }
    }
    throw new UnexpectedInput("only writes that were sent are acknowledged");
  }

  void confirmed(long number, Context context) {
    Require.ofSender(number <= confirmsSent, "only what was asked is confirmed");
    confirmsDone = Math.max(confirmsDone, number);
    release(context);
  }

  /** Counts bytes towards the next write, which ends once it is large enough. */
  void weigh(int moreBytes) {
    openBytes += moreBytes;
    bytes += moreBytes;
  }

  private void release(Context context) {
    while (!sent.isEmpty() && isDone(sent.getFirst())) {
      Round round = sent.removeFirst();
      for (int index = 0; index < round.messages.size(); index++) {
        round.messages.get(index).send(context);
      }
      messages -= round.messages.size();
      bytes -= round.bytes;
    }
    while (!answers.isEmpty()
        && answers.getFirst().write() <= writesDone
        && answers.getFirst().confirm() <= confirmsDone) {
      Answer answer = answers.removeFirst();
      answer.outgoing().send(context);
      bytes -= answer.bytes();
    }
    Require.that(messages >= 0 && bytes >= 0, "what is released was counted");
  }

  private boolean isDone(Round round) {
    return round.write <= writesDone && round.confirm <= confirmsDone;
  }
}
