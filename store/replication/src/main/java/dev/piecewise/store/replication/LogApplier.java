package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.RaftEntry.Command;
import java.time.Duration;
import java.util.List;

/**
 * What the client has been told, and what it holds. It turns indexes into positions and
 * leaderships.
 */
final class LogApplier {
  /** Commands of this size are worth forgetting, however few they are. */
  private static final int STEP_BYTES = 256 << 10;

  /**
   * A replay reads so many commands in a step. All of a node's replicas replay at once, and its
   * loops take in no messages until they have worked off the commands that wait.
   */
  private static final int MOST_READS = 24;

  private static final Duration READ_PAUSE = Duration.ofMillis(1);

  private final ReplicationSettings settings;
  private final StoredLog log;
  private final LogBudget budget;

  /** False at the start and during a fetch, when the client must be told nothing. */
  private boolean open;

  /** After a fetch, or with a log on an older disk, this may be ahead of the log. */
  private long applied;

  private long taken;

  /** The stated sizes of the commands after {@code taken}, oldest first, and their sum. */
  private final LongQueue untaken = new LongQueue();

  private long untakenBytes;

  /** Whether the node's pool counts any bytes as this replica's. */
  private boolean holdsMemory;

  private long saved;
  private int hint = NOBODY;
  private long leaderships;
  private boolean leading;

  LogApplier(ReplicationSettings settings, StoredLog log) {
    this.settings = settings;
    this.log = log;
    budget = new LogBudget(settings, log);
  }

  LogBudget budget() {
    return budget;
  }

  void onOpen(long position) {
    Require.ofSender(!open, "Open answers a start or a Fetch, once");
    open = true;
    applied = position;
    taken = position;
    saved = position;
    untaken.clear();
    untakenBytes = 0;
  }

  void onTaken(long position) {
    Require.ofSender(position <= applied, "a client takes only what it was given");
    taken = position;
    untakenBytes -= untaken.removeFirst((int) Math.max(0, untaken.size() - (applied - position)));
  }

  void onSaved(long position) {
    Require.ofSender(position <= applied, "a client saves only what it has applied");
    saved = Math.max(saved, position);
  }

  long applied() {
    return applied;
  }

  boolean isLeading() {
    return leading;
  }

  boolean isIn(long leadership) {
    return leading && leadership == leaderships;
  }

  boolean hasSaved(long position) {
    return open && saved >= position;
  }

  /** If so, the log keeps commands that only followers can need. */
  boolean hasSavedBeyondBase() {
    return saved > log.base().position();
  }

  /** Whether the client and the log together hold every command, with no gap between them. */
  boolean isWhole() {
    return open && applied >= log.base().position();
  }

  /**
   * Whether the client is whole, and holds nothing that the log lacks. A copy may have come from a
   * forced restart that this log has yet to hear of.
   */
  boolean isBackedByLog() {
    return isWhole() && applied <= log.positionAt(log.lastIndex());
  }

  /** Whether the client is whole, and near enough to the commit index to lead at short notice. */
  boolean hasCaughtUp() {
    return isBackedByLog()
        && log.positionAt(log.commitIndex()) - taken <= settings.batching().backlog();
  }

  /**
   * Whether more commands wait for the client than a leader would keep for a dead follower. One
   * that needs a copy never counts: its source may be waiting for a commit that needs this replica.
   */
  boolean isSwamped() {
    long tolerated = taken + settings.batching().backlog();
    if (!isWhole() || tolerated >= log.positionAt(log.commitIndex())) {
      return false;
    }
    long after = tolerated > log.base().position() ? log.indexOf(tolerated) : log.base().index();
    return log.sizes().between(after, log.commitIndex()) > budget.bytesForSilent();
  }

  /** Whether the client's disk is older than the log's base, and it has yet to be told. */
  boolean hasGap() {
    return open && !isWhole();
  }

  /** Ends any leadership. */
  void follow(int leader, Context context) {
    if (open && (leading || leader != hint)) {
      leading = false;
      hint = leader;
      tell(new Log.BecameFollower(leader), context);
    }
  }

  /** Begins a leadership, once the client has applied all that earlier leaders left. */
  void lead(int group, Context context) {
    if (open && !leading && applied == log.positionAt(log.lastIndex())) {
      leading = true;
      var start =
          new LeadershipStart(
              log.end(group).orElseThrow(),
              log.dependencies(),
              log.history().forcedAt(),
              log.lastMark().unchecked());
      tell(new Log.BecameLeader(++leaderships, start), context);
    }
  }

  /**
   * A leadership's client limits its own proposals, and must hear of them before anyone else does.
   */
  void applyCommitted(Context context) {
    long committed = log.positionAt(log.commitIndex());
    int read = 0;
    while (isWhole()
        && applied < committed
        && (leading || (clientHasRoom(context) && nodeHasRoom(context)))) {
      long index = log.indexOf(applied + 1);
      if (!leading && !log.isInMemory(index) && ++read > MOST_READS) {
        context.setTimer(ReplicaTimer.Plain.ROOM_AWAITED, READ_PAUSE);
        break;
      }
      applied++;
      var command = (Command) log.entryAt(index, context.disk());
      int bytes = command.sizeBytes() - RaftEntry.SMALL_BYTES;
      untaken.add(bytes);
      untakenBytes += bytes;
      tell(new Log.Apply(applied, command.value()), context);
    }
    // Less than this may never be reported as taken, and must not keep other replicas waiting.
    if (holdsMemory || untakenBytes >= Log.PACE_BYTES) {
      holdsMemory = untakenBytes >= Log.PACE_BYTES;
      context.nowHolds(Replication.REPLAY_MEMORY, holdsMemory ? untakenBytes : 0);
    }
  }

  /** The last command may go beyond the limit, or a large one would never be applied. */
  private boolean clientHasRoom(Context context) {
    if (untakenBytes >= Log.PACE_BYTES) {
      budget.refresh(context);
    }
    return applied - taken < settings.batching().backlog() && untakenBytes < budget.backlogBytes();
  }

  /**
   * A command beyond this replica's limit waits its turn, or each replica could hold one. Any room
   * will do, since the command may be larger than the whole pool.
   */
  private boolean nodeHasRoom(Context context) {
    long next = log.indexOf(applied + 1);
    long bytes = log.sizes().between(next - 1, next);
    if (bytes <= budget.backlogBytes()) {
      return true;
    } else if (context.tryToReserve(Replication.REPLAY_MEMORY, Log.PACE_BYTES)) {
      holdsMemory = true;
      return true;
    }
    context.setTimer(ReplicaTimer.Plain.ROOM_AWAITED, settings.timing().gathering());
    return false;
  }

  void fetch(int from, long atLeast, Context context) {
    if (open) {
      Require.that(atLeast > applied && !leading, "only a follower that lags is sent to fetch");
      tell(new Log.FetchSnapshot(from, atLeast), context);
      open = false;
      context.mark("fetch");
    }
  }

  /** The client is told nothing more until it has saved that position. */
  void skipTo(long position, Context context) {
    tell(new Log.SkipTo(position), context);
    open = false;
  }

  void confirmed(long id, Context context) {
    tell(new Log.LeadershipConfirmed(leaderships, id), context);
  }

  void membersChanged(List<Integer> members, long epoch, Context context) {
    tell(new Log.MembersChanged(leaderships, members, epoch), context);
  }

  /** Forgets what the client has saved, but nothing beyond an index that others may need. */
  void forgetSaved(long limit, Context context) {
    long index =
        budget.keepAfter(Math.clamp(limit, log.base().index(), log.commitIndex()), context);
    long position = Math.min(saved, log.positionAt(index));
    if (isWorthForgetting(position)) {
      log.forgetUpTo(position, context.disk());
      context.mark("log truncated");
      if (!hasSavedBeyondBase()) {
        context.nowHolds(Replication.KEPT_LOG, 0);
      }
    }
  }

  private boolean isWorthForgetting(long position) {
    long commands = position - log.base().position();
    return commands >= settings.retention().step()
        || (commands > 0
            && log.sizes().between(log.base().index(), log.indexOf(position)) >= STEP_BYTES);
  }

  private static void tell(Log.Notice notice, Context context) {
    context.send(context.self(Log.CLIENT), notice);
  }
}
