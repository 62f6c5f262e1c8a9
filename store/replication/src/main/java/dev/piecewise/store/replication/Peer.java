package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A leader's view of another replica: which start of it answers, and whether its word counts. */
final class Peer {
  /**
   * What every message from the leader carries.
   *
   * @param awaited whether the round still needs answers, each of which costs a message
   */
  record News(long forgettable, long round, boolean awaited) {}

  private final ReplicationSettings settings;
  private final Standing self;
  private final StoredLog log;
  private final int node;
  private final Pipeline pipeline;

  /**
   * Who answered last, or null. A late answer can bring back a dead incarnation, and another
   * process with the same id a live one. The log's registration decides whether it counts.
   */
  private Witness witness;

  /** Whether this log held that incarnation's floor when it first heard of it. */
  private boolean holdsItsFloor = true;

  /** Whether that incarnation has said that it holds another history. */
  private boolean foreign;

  /** Whether that incarnation took part in this leader's election. */
  private boolean voted;

  /** Whether it has been told since its last answer to give that history up. */
  private boolean disowned;

  /** The registration by which this leader has cleared that incarnation, until it knows. */
  private Registration cleared;

  /** Null unless that incarnation has copied from this leader, and has yet to catch up. */
  private Repair repair;

  private long roundSent;
  private long roundAnswered;
  private int silentBeats;

  Peer(ReplicationSettings settings, Standing self, StoredLog log, int node) {
    this.settings = settings;
    this.self = self;
    this.log = log;
    this.node = node;
    pipeline = new Pipeline(settings.batching(), log);
  }

  int node() {
    return node;
  }

  long matched() {
    return pipeline.matched();
  }

  long unsent() {
    return pipeline.unsent();
  }

  long roundAnswered() {
    return roundAnswered;
  }

  boolean isTrusted() {
    return witness != null && (cleared != null || knowsItIsTrusted());
  }

  boolean isFenced() {
    return witness != null && cleared == null && log.lastMark().fences(witness);
  }

  boolean knowsItIsTrusted() {
    return witness != null && log.lastMark().trusts(witness);
  }

  /** Whether it may be a former member on an old disk, so that no quorum may include it. */
  boolean isUnlisted() {
    return witness != null && !witness.listed() && !isTrusted();
  }

  /** Whether it knows of a commit that this log lacks, so that no quorum may include it. */
  boolean objects() {
    return witness != null
        && (foreign || !(holdsItsFloor && witness.floor().isReachedByMembersOf(log)));
  }

  /**
   * Whether it may have forgotten a move, and that move's other nodes were not asked about it. A
   * leader that is not listed cannot rule one out.
   */
  boolean awaitsGuests() {
    return witness != null
        && !voted
        && !isTrusted()
        && !(self.isListed()
            && Stream.concat(witness.hosts().stream(), self.hosts().stream())
                .allMatch(log.members()::includes));
  }

  boolean awaitsElection() {
    return witness != null && !voted && !isTrusted() && self.needsElectionToCountSuspects();
  }

  void meetVoter(Witness voter, Disk disk) {
    meet(voter, disk);
    voted = true;
  }

  boolean isForeign() {
    return foreign;
  }

  /** Whether it holds commands that this log lacks, and this log has an entry that registers it. */
  boolean mayBeDisowned() {
    return witness != null
        && !disowned
        && (foreign || !holdsItsFloor)
        && witness.floor().isReachedByMembersOf(log)
        && log.lastMark().registers(witness);
  }

  void disown(Context context) {
    disowned = true;
    context.mark("replica disowned");
    self.send(node, new Raft.Disown(self.term(), witness.incarnation()), context);
  }

  boolean isRefilling() {
    return witness != null && witness.refilling() && !isTrusted();
  }

  boolean isReachable() {
    return silentBeats < settings.timing().silentBeats();
  }

  /** Whether it has been unreachable for too long to be taken for paused or restarting. */
  boolean isPresumedDead() {
    return silentBeats >= settings.timing().silentBeats() + settings.retention().graceBeats();
  }

  /** Whether it says itself that it is trusted, and is within a window of an index. */
  boolean keepsUpWith(long index) {
    return knowsItIsTrusted() && isReachable() && pipeline.hasSent(index);
  }

  void meet(Witness from, Disk disk) {
    boolean isNew = witness == null || witness.incarnation() != from.incarnation();
    if (isNew || (from.listed() && !witness.listed())) {
      holdsItsFloor = from.floor().isHeldBy(log, disk);
    }
    if (!isNew) {
      if (!from.isSuspect()) {
        witness = from;
        cleared = knowsItIsTrusted() ? null : cleared;
      } else if (from.listed() && witness.isSuspect()) {
        witness = from;
      }
      return;
    }
    witness = from;
    pipeline.onRestart();
    roundAnswered = 0;
    foreign = false;
    voted = false;
    cleared = null;
    repair = null;
  }

  void onCopied(Log.Copied piece) {
    if (repair == null) {
      repair = new Repair(piece, log, settings.retention().graceBeats());
    } else {
      repair.onCopied(piece);
    }
  }

  long bytesPerBeat() {
    return repair != null && isReachable() ? repair.bytesPerBeat() : Repair.UNLIMITED;
  }

  /** Clears a suspect that holds its entry, once that has committed. Returns whether it did. */
  boolean tryToClear() {
    if (witness == null || isTrusted() || objects() || !log.lastMark().registers(witness)) {
      return false;
    }
    if (Math.min(matched(), log.commitIndex()) < log.lastMark().epochOf(node)) {
      return false;
    }
    cleared = log.lastMark().registrationOf(node);
    return true;
  }

  void onReply(Raft.Reply reply, News news, Context context) {
    if (!isReachable()) {
      watch(context);
    }
    silentBeats = 0;
    disowned = false;
    switch (reply) {
      case Raft.Appended appended -> {
        Require.that(
            appended.matched() <= log.lastIndex() && appended.round() <= news.round(),
            "a follower acknowledges only what this leader has sent");
        pipeline.onAppended(appended.matched());
        roundAnswered = Math.max(roundAnswered, appended.round());
      }
      case Raft.Foreign _ -> {
        foreign = true;
        pipeline.startProbing();
      }
      case Raft.Rejected rejected -> {
        if (pipeline.onRejected(rejected)) {
          ping(news, context);
        }
      }
    }
  }

  void watch(Context context) {
    context.onSuspicion(node, new Reminder.FollowerSuspected(node));
  }

  void unwatch(Context context) {
    context.cancel(new Reminder.FollowerSuspected(node));
  }

  void onSuspected() {
    silentBeats = Math.max(silentBeats, settings.timing().silentBeats());
  }

  void beat(News news, Context context) {
    if (!isPresumedDead()) {
      silentBeats++;
    }
    if (isPresumedDead() || pipeline.hasSent(log.commitIndex())) {
      repair = null;
    } else if (repair != null) {
      repair.beat(matched());
    }
    ping(news, context);
  }

  /** Sends the entries that fit in the window, and any new round. */
  void pump(News news, Context context) {
    if (pipeline.isProbing()) {
      return;
    }
    if (pipeline.needsSnapshot()) {
      ping(news, context);
      return;
    }
    while (pipeline.hasBatch()) {
      append(pipeline.previous(), pipeline.takeBatch(context.disk()), news, context);
    }
    if (news.awaited() && roundSent < news.round() && isReachable()) {
      ping(news, context);
    }
  }

  /** Sends a message without entries, which is always answered. */
  void ping(News news, Context context) {
    if (pipeline.needsSnapshot()) {
      pipeline.startProbing();
      self.send(
          node, new Raft.Install(self.term(), self.node(), log.base(), log.history()), context);
    } else {
      append(pipeline.previous(), List.of(), news, context);
    }
  }

  private void append(Point previous, List<Entry> entries, News news, Context context) {
    roundSent = news.awaited() ? news.round() : roundSent;
    var append =
        new Raft.Append(
            self.term(),
            self.node(),
            previous,
            entries,
            log.commitIndex(),
            news.forgettable(),
            roundSent,
            Optional.ofNullable(cleared),
            log.history().forHolderOf(matched()));
    self.send(node, append, context);
  }
}
