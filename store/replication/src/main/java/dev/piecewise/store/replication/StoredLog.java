package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.replication.RaftEntry.Command;
import dev.piecewise.store.replication.RaftEntry.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A replica's entries, and how many of them are durable and committed. Memory holds only the marks,
 * which give the term, position and members at every index, and some of the last commands.
 */
final class StoredLog {
  private static final byte COMMANDS = 'c';
  private static final byte MARKS = 'm';
  static final Bytes BASE = Bytes.of("base");
  private static final Bytes FLOOR = Bytes.of("floor");
  private static final Bytes REFILLING = Bytes.of("refilling");
  private static final Bytes PLACE = Bytes.of("place");
  private static final Bytes ROLLED_BACK = Bytes.of("rolled back");
  private static final Bytes COMMITTED_ORIGIN = Bytes.of("origin");

  /** The place of a replica whose disk is never copied. */
  static final long ANYWHERE = 0;

  /** By index. The first is the base: it stands for all entries up to its own, all committed. */
  private final TreeMap<Long, Configuration> marks = new TreeMap<>();

  /** The first and last of the marks, which nearly every step asks for. */
  private Configuration base;

  private Configuration lastMark;

  /** The index of the last mark's last origin, or 0 if that is the founding. */
  private long lastOrigin;

  /** The last entries, in order. */
  private final List<RaftEntry> recent = new ArrayList<>();

  private final EntrySizes sizes;
  private final LogDependencies logDependencies;

  /**
   * What each unfinished sync will make durable, oldest first. Overwriting entries lowers these, or
   * a sync of the old entries would be taken for a sync of the new.
   */
  private final LongQueue syncing = new LongQueue();

  /** Where this log ended when it was last erased, or null if it never was. */
  private final Configuration floor;

  /**
   * Whether this log began with nothing, and may still lack what an earlier one held. It is stored
   * with the first entries, so that a restart does not make half a log pass for a whole one.
   */
  private boolean refilling;

  private final long place;

  /**
   * Whether this log was last cleared at another place, or its disk has gone back since. The
   * original may have gone on, or may still be running, so a copy proves no more than a log that is
   * refilling.
   */
  private boolean copied;

  /** The index of the last origin that was noted as committed, or 0. */
  private long committedOrigin;

  private boolean refillEnding;
  private long last;
  private long durable;
  private long commit;

  StoredLog(long place, Disk disk) {
    this.place = place;
    base = disk.get(BASE) instanceof Configuration stored ? stored : origin(Membership.UNKNOWN);
    marks.put(base.index(), base);
    for (var row : disk.scan(key(MARKS, 0), key(MARKS, Long.MAX_VALUE), Integer.MAX_VALUE)) {
      var configuration = (Configuration) row.value();
      marks.put(configuration.index(), configuration);
    }
    noteLastMark();
    last = lastCommandAfter(lastMark.index(), disk);
    sizes = new EntrySizes(disk);
    logDependencies =
        new LogDependencies(
            lastMark, last, index -> (Command) disk.get(key(COMMANDS, index)), disk);
    floor = (Configuration) disk.get(FLOOR);
    refilling = isBlank() || disk.get(REFILLING) != null;
    if (disk.get(PLACE) instanceof Long before) {
      copied = before != place && !isBlank();
    }
    if (!copied && place != ANYWHERE) {
      disk.put(PLACE, place);
    }
    copied |= disk.get(ROLLED_BACK) != null;
    committedOrigin = disk.get(COMMITTED_ORIGIN) instanceof Long index ? index : 0;
    durable = last;
    commit = base.index();
  }

  /** Commands have no gaps, so a search finds the end, and no append has to store it. */
  private static long lastCommandAfter(long index, Disk disk) {
    long step = 1;
    while (disk.get(key(COMMANDS, index + step)) != null) {
      step *= 2;
    }
    long end = index + step / 2;
    for (step /= 4; step > 0; step /= 2) {
      end += disk.get(key(COMMANDS, end + step)) != null ? step : 0;
    }
    return end;
  }

  static Map<Bytes, Object> foundingRows(List<Integer> members) {
    return Map.of(BASE, origin(Membership.of(members)));
  }

  /** The entry at an index above the base, or null. */
  static Object entryIn(Function<Bytes, Object> disk, long index) {
    Object mark = disk.apply(key(MARKS, index));
    return mark != null ? mark : disk.apply(key(COMMANDS, index));
  }

  private static Configuration origin(Membership members) {
    return new Configuration(0, 0, 0, members, List.of(), RecoveryHistory.NONE);
  }

  /** Makes a log that has never held anything that of a founder. Returns whether it was such. */
  boolean found(List<Integer> members, Disk disk) {
    if (!isBlank() || floor != null) {
      return false;
    }
    refilling = false;
    base = origin(Membership.of(members));
    put(base);
    disk.put(BASE, base);
    return true;
  }

  private boolean isBlank() {
    return last == 0 && members().equals(Membership.UNKNOWN);
  }

  boolean isRefilling() {
    return refilling || copied;
  }

  boolean isCopied() {
    return copied && !refilling;
  }

  long place() {
    return place;
  }

  /** Makes the log count as a copy. One that is blank, or being cleared, has nothing to doubt. */
  void markRolledBack(Disk disk) {
    if (!isBlank() && !refillEnding) {
      copied = true;
      disk.put(ROLLED_BACK, true);
    }
  }

  /** Starts to note durably that the log lacks nothing, unless that is under way. */
  void endRefill(ReplicaTimer.Refilled done, Disk disk) {
    if (!refillEnding) {
      refillEnding = true;
      disk.write(List.of(new Disk.Delete(REFILLING), new Disk.Delete(ROLLED_BACK)));
      if (copied) {
        disk.put(PLACE, place);
      }
      disk.sync(done);
    }
  }

  void onRefilled() {
    refilling = false;
    copied = false;
  }

  /** The start of any write that adds to the log. */
  private List<Disk.Change> beginWrite() {
    var changes = new ArrayList<Disk.Change>(2);
    if (isBlank()) {
      changes.add(new Disk.Put(REFILLING, true));
    }
    return changes;
  }

  /**
   * Leaves only a note of where the log ended. A member that missed its own removal still counts on
   * the votes of this node, which may be given a replica again.
   */
  void erase(boolean abandoned, Disk disk) {
    disk.write(
        List.of(
            LogDependencies.erasure(),
            new Disk.DeleteRange(key(COMMANDS, 0), key(COMMANDS, Long.MAX_VALUE)),
            new Disk.DeleteRange(key(MARKS, 0), key(MARKS, Long.MAX_VALUE)),
            EntrySizes.erasure(),
            new Disk.Delete(BASE),
            new Disk.Delete(REFILLING),
            new Disk.Delete(ROLLED_BACK),
            new Disk.Delete(COMMITTED_ORIGIN),
            new Disk.Delete(ForcedRestart.TARGET),
            abandoned
                ? new Disk.Delete(FLOOR)
                : new Disk.Put(FLOOR, isBelowItsFloor() ? floor : summaryAt(last))));
  }

  /**
   * The last entry that it holds, or held before it was erased and not yet refilled. A candidate
   * must match this.
   */
  LogId furthest() {
    return isBelowItsFloor() ? floor.point() : pointAt(last);
  }

  private boolean isBelowItsFloor() {
    return refilling && floor != null && floor.point().compareTo(pointAt(last)) > 0;
  }

  /** Whether what it held before it was erased went on in an older history than this one. */
  boolean wasErasedApartFrom(RecoveryHistory offered) {
    return isBelowItsFloor()
        && offered.isYoungerThan(floor.history())
        && floor.history().forkFrom(offered) <= floor.index();
  }

  Configuration base() {
    return base;
  }

  Configuration lastMark() {
    return lastMark;
  }

  /** Members take effect when they are appended, not when they commit (§4.1). */
  Membership members() {
    return lastMark().members();
  }

  RecoveryHistory history() {
    return lastMark.history();
  }

  RecoveryHistory committedHistory() {
    return history().committed(Math.max(base.index(), committedOrigin), positionAt(last));
  }

  /**
   * A log that only serves reads after a restart has no command to show that its origin committed.
   * The note is durable with the disk's next sync.
   */
  void noteCommittedOrigin(Disk disk) {
    if (committedOrigin < lastOrigin && lastOrigin <= commit) {
      committedOrigin = lastOrigin;
      disk.put(COMMITTED_ORIGIN, lastOrigin);
    }
  }

  List<LogDependency> dependencies() {
    return logDependencies.all();
  }

  /** Its last place, as that of this shard. It has none before its first election. */
  Optional<LogDependency> end(int shard) {
    return history()
        .last()
        .map(
            it ->
                new LogDependency(
                    shard, it.index(), it.incarnation(), lastMark.term(), positionAt(last)));
  }

  /** How far this log came under each of its origins, if it ends at this place. */
  LogExtent extentTo(LogDependency end) {
    return history().reachTo(end, origin -> reachSince(origin).orElseThrow());
  }

  LogDependencies dependencyState() {
    return logDependencies;
  }

  /**
   * The last place that this log reached after an origin, before it next went on from disks alone.
   * An operator who has forced a restart since has given up whatever it lacks.
   */
  Optional<LogDependency> reachSince(LogDependency origin) {
    if (history().hasForgotten(origin.originIndex())) {
      return Optional.of(origin.at(Long.MAX_VALUE, Long.MAX_VALUE));
    }
    long end = last;
    long reached = positionAt(last);
    for (RecoveryPoint next : history().origins().reversed()) {
      if (next.index() == origin.originIndex() && next.incarnation() == origin.originName()) {
        return Optional.of(origin.at(markAt(Math.max(end, base.index())).term(), reached));
      } else if (next.forced()) {
        return Optional.of(origin.at(Long.MAX_VALUE, next.position()));
      }
      end = next.index() - 1;
      reached = next.position();
    }
    return Optional.empty();
  }

  EntrySizes sizes() {
    return sizes;
  }

  long lastIndex() {
    return last;
  }

  long durableIndex() {
    return durable;
  }

  long commitIndex() {
    return commit;
  }

  LogId pointAt(long index) {
    return new LogId(index, markAt(index).term());
  }

  long positionAt(long index) {
    Configuration configuration = markAt(index);
    return configuration.position() + index - configuration.index();
  }

  /** The index of the command at a position above the base's. */
  long indexOf(long position) {
    Configuration configuration = lastMark();
    while (configuration.position() >= position) {
      configuration = markAt(configuration.index() - 1);
    }
    return configuration.index() + position - configuration.position();
  }

  /** Whether this log has an entry of some leader's log. What is forgotten, every leader has. */
  boolean holds(LogId logId) {
    return logId.index() < base().index()
        || (logId.index() <= last && pointAt(logId.index()).equals(logId));
  }

  /** The highest index at which this log could match one that ends at {@code limit}. */
  long lastCandidateMatch(LogId limit) {
    long index = Math.min(limit.index(), last);
    while (index >= base().index() && markAt(index).term() > limit.term()) {
      index = markAt(index).index() - 1;
    }
    return index;
  }

  boolean isInMemory(long index) {
    return last - index < recent.size();
  }

  RaftEntry entryAt(long index, Disk disk) {
    Require.that(index > base().index() && index <= last, "only stored entries are read");
    if (isInMemory(index)) {
      return recent.get(recent.size() - 1 - (int) (last - index));
    }
    return markAt(index).index() == index
        ? markAt(index)
        : (Command) disk.get(key(COMMANDS, index));
  }

  /** Puts entries after an index, in place of any that are there. */
  void appendAfter(long index, List<? extends RaftEntry> entries, Disk disk) {
    var changes = beginWrite();
    if (index < last) {
      dropAfter(index, changes);
    }
    for (int i = 0; i < entries.size(); i++) {
      RaftEntry raftEntry = entries.get(i);
      last++;
      recent.add(raftEntry);
      sizes.append(last, raftEntry, changes);
      logDependencies.append(last, raftEntry, changes);
      switch (raftEntry) {
        case Command command -> changes.add(new Disk.Put(key(COMMANDS, last), command));
        case Configuration configuration -> {
          Require.that(configuration.index() == last, "a mark is stored at its own index");
          put(configuration);
          changes.add(new Disk.Put(key(MARKS, last), configuration));
        }
      }
    }
    disk.write(changes);
  }

  /** Starts to make every entry durable, unless that is under way. */
  void sync(Disk disk) {
    if (last > (syncing.isEmpty() ? durable : syncing.getLast())) {
      syncing.add(last);
      if (members().everyone().size() == 1) {
        disk.markSoleCopy();
      }
      disk.sync(ReplicaTimer.Plain.ENTRIES_SYNCED);
    }
  }

  void onSynced() {
    durable = syncing.removeFirst();
  }

  void commitUpTo(long index) {
    Require.that(index <= last, "only stored entries commit");
    commit = Math.max(commit, index);
  }

  /**
   * Drops committed entries from memory, apart from so many last ones. A follower that needs others
   * is served from disk.
   */
  void releaseCommitted(long kept) {
    long surplus = recent.size() - Math.max(kept, last - commit);
    release(surplus);
  }

  /**
   * Drops all but so many bytes of entries from memory, committed or not. After a restart of all
   * members, a follower may have to take its leader's whole log before any of it commits.
   */
  void releaseBeyond(long bytes) {
    long before = last - recent.size();
    release(sizes.startOfLast(bytes, before, last) - before);
  }

  private void release(long count) {
    if (count == recent.size()) {
      recent.clear();
    } else if (count > 0) {
      recent.subList(0, (int) count).clear();
    }
  }

  /** Forgets the commands up to a position, which the client has saved. */
  void forgetUpTo(long position, Disk disk) {
    long index = indexOf(position);
    Require.that(index <= commit, "only committed entries are forgotten");
    rebase(summaryAt(index), new ArrayList<>(), disk);
  }

  private Configuration summaryAt(long index) {
    Configuration before = markAt(index);
    return new Configuration(
        index,
        before.term(),
        positionAt(index),
        before.members(),
        before.registrations(),
        before.history(),
        dependencies(),
        before.unchecked());
  }

  /** Gives up this log for an empty one after a committed base, which the client has saved. */
  void restartFrom(Configuration base, Disk disk) {
    var changes = beginWrite();
    dropAfter(commit, changes);
    last = base.index();
    commit = last;
    recent.clear();
    logDependencies.append(last, base, changes);
    rebase(base, changes, disk);
  }

  private void rebase(Configuration newBase, List<Disk.Change> changes, Disk disk) {
    base = newBase;
    marks.headMap(base.index()).clear();
    put(base);
    sizes.dropUpTo(base.index(), changes);
    changes.add(new Disk.DeleteRange(key(COMMANDS, 0), key(COMMANDS, base.index() + 1)));
    changes.add(new Disk.DeleteRange(key(MARKS, 0), key(MARKS, base.index() + 1)));
    changes.add(new Disk.Put(BASE, base));
    disk.write(changes);
  }

  private void dropAfter(long index, List<Disk.Change> changes) {
    Require.that(index >= commit, "committed entries are never overwritten");
    recent.subList((int) Math.max(0, recent.size() - (last - index)), recent.size()).clear();
    changes.add(LogDependencies.erasure());
    sizes.dropAfter(index, changes);
    last = index;
    durable = Math.min(durable, index);
    syncing.lowerAllTo(index);
    marks.tailMap(index, false).clear();
    noteLastMark();
    changes.add(new Disk.DeleteRange(key(COMMANDS, index + 1), key(COMMANDS, Long.MAX_VALUE)));
    changes.add(new Disk.DeleteRange(key(MARKS, index + 1), key(MARKS, Long.MAX_VALUE)));
  }

  private void put(Configuration configuration) {
    marks.put(configuration.index(), configuration);
    noteLastMark();
  }

  private void noteLastMark() {
    lastMark = marks.get(marks.lastKey());
    List<RecoveryPoint> origins = history().origins();
    lastOrigin = origins.size() > 1 ? origins.getLast().index() : 0;
  }

  private Configuration markAt(long index) {
    return index >= lastMark.index() ? lastMark : marks.floorEntry(index).getValue();
  }

  private static Bytes key(byte kind, long index) {
    byte[] key = new byte[1 + Long.BYTES];
    key[0] = kind;
    for (int at = 1; at < key.length; at++) {
      key[at] = (byte) (index >>> (Long.SIZE - Byte.SIZE * at));
    }
    return Bytes.wrap(key);
  }
}
