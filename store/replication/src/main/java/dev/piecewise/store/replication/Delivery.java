package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.Entry.Command;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What the client has been told, and what it holds. It turns indexes into positions and reigns. */
final class Delivery {
  private record Delivered(long position, int sizeBytes) {}

  private final ReplicationSettings settings;
  private final StoredLog log;

  /** False at the start and during a fetch, when the client must be told nothing. */
  private boolean open;

  /** After a fetch, or with a log on an older disk, this may be ahead of the log. */
  private long applied;

  private long taken;

  /** The commands after {@code taken} that state a size, oldest first, and the sum of the sizes. */
  private final Deque<Delivered> untaken = new ArrayDeque<>();

  private long untakenBytes;
  private long saved;
  private int hint = NOBODY;
  private long reigns;
  private boolean reigning;

  Delivery(ReplicationSettings settings, StoredLog log) {
    this.settings = settings;
    this.log = log;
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
    while (!untaken.isEmpty() && untaken.getFirst().position() <= position) {
      untakenBytes -= untaken.removeFirst().sizeBytes();
    }
  }

  void onSaved(long position) {
    Require.ofSender(position <= applied, "a client saves only what it has applied");
    saved = Math.max(saved, position);
  }

  long applied() {
    return applied;
  }

  boolean isReigning() {
    return reigning;
  }

  boolean isIn(long reign) {
    return reigning && reign == reigns;
  }

  boolean hasSaved(long position) {
    return open && saved >= position;
  }

  /** Whether the client and the log together hold every command, with no gap between them. */
  boolean isWhole() {
    return open && applied >= log.base().position();
  }

  /** Whether the client is whole, and near enough to the commit index to lead at short notice. */
  boolean hasCaughtUp() {
    return isWhole() && log.positionAt(log.commitIndex()) - taken <= settings.batching().backlog();
  }

  /**
   * Whether more commands wait for the client than a leader would keep for a dead follower. One
   * that needs a copy never counts: its source may be waiting for a commit that needs this replica.
   */
  boolean isSwamped(EntrySizes sizes) {
    long waiting = log.positionAt(log.commitIndex()) - taken - settings.batching().backlog();
    return isWhole() && waiting > sizes.entriesIn(settings.retention().bytesForSilent());
  }

  /** Whether the client's disk is older than the log's base, and it has yet to be told. */
  boolean hasGap() {
    return open && !isWhole();
  }

  /** Ends any reign. */
  void follow(int leader, Context context) {
    if (open && (reigning || leader != hint)) {
      reigning = false;
      hint = leader;
      tell(new Log.Follow(leader), context);
    }
  }

  /** Begins a reign, once the client has applied all that earlier leaders left. */
  void lead(Context context) {
    if (open && !reigning && applied == log.positionAt(log.lastIndex())) {
      reigning = true;
      tell(new Log.Lead(++reigns), context);
    }
  }

  /** A reign's client limits its own proposals, and must hear of them before anyone else does. */
  void applyCommitted(Context context) {
    if (!isWhole()) {
      return;
    }
    long committed = log.positionAt(log.commitIndex());
    while (applied < committed && (reigning || clientHasRoom())) {
      var command = (Command) log.entryAt(log.indexOf(++applied), context.disk());
      if (command.value() instanceof Log.Sized sized) {
        untaken.add(new Delivered(applied, sized.sizeBytes()));
        untakenBytes += sized.sizeBytes();
      }
      tell(new Log.Apply(applied, command.value()), context);
    }
  }

  /** A command's size is unknown until it is read, so the last one may go beyond the limit. */
  private boolean clientHasRoom() {
    return applied - taken < settings.batching().backlog()
        && untakenBytes < settings.batching().backlogBytes();
  }

  void fetch(int from, long atLeast, Context context) {
    if (open) {
      Require.that(atLeast > applied && !reigning, "only a follower that lags is sent to fetch");
      tell(new Log.Fetch(from, atLeast), context);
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
    tell(new Log.Confirmed(reigns, id), context);
  }

  void membersChanged(List<Integer> members, long epoch, Context context) {
    tell(new Log.MembersChanged(reigns, members, epoch), context);
  }

  /** Whether the client has saved enough for {@link #forgetSaved} to be worth a try. */
  boolean hasSavedMore() {
    return saved - log.base().position() >= settings.retention().step();
  }

  /** Forgets what the client has saved, but nothing beyond an index that others may need. */
  void forgetSaved(long limit, Context context) {
    long index = Math.clamp(limit, log.base().index(), log.commitIndex());
    long position = Math.min(saved, log.positionAt(index));
    if (position - log.base().position() >= settings.retention().step()) {
      log.forgetUpTo(position, context.disk());
      context.mark("log truncated");
    }
  }

  private static void tell(Log.Notice notice, Context context) {
    context.send(context.self(Log.CLIENT), notice);
  }
}
