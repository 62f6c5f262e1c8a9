package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.backup.feed.FeedCursor;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.ScanCursors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The reader's side of {@link Backup}, with no I/O. Its driver sends each {@link Call} to the owner
 * of its slot, as often as it takes to get a reply.
 */
public final class BackupProtocol {
  /** In every phase, each shard's change log is read as it grows. */
  public enum Phase {
    /** Until every slot's owner logs its changes. */
    SUBSCRIBING,
    /** The pages are read. Each waits for the attempts that may be missing from a change log. */
    COPYING,
    /** Until the {@link ConsistentCut} has all that the pages reflect, and is closed. */
    CUTTING,
    /** Until the transactions that the cut has in part have committed everywhere. */
    COMPLETING,
    DONE
  }

  /**
   * A request to send.
   *
   * @param idle whether it will probably find nothing new, so that it may as well wait a little
   */
  public record Call(long number, int slot, Backup.Query query, boolean idle) {}

  private static final long UNKNOWN = -1;

  /** A shard, which is known by its first slot. */
  private static final class Source {
    /** Null until the shard has answered. */
    LogDependency origin;

    long lastBatch = UNKNOWN;
    long decidedBy = UNKNOWN;

    /** As in the last read of changes that it has answered. */
    int feedTicks;

    /** The number of that read's call. */
    long lastRead;
  }

  /** The slots that one chain of pages covers: from the first up to the cursor {@code end}. */
  private record Range(int firstSlot, long end) {}

  /** The reads of entries that follow a page of keys, and the cursor of the page after it. */
  private record EntryReads(List<Backup.ReadEntries> left, long nextCursor) {}

  private final int leaseTicks;
  private final int feedTicks;
  private final int pageRows;
  private final int replyBytes;
  private final NavigableMap<Integer, Source> sources = new TreeMap<>();
  private final SortedMap<Long, Call> unanswered = new TreeMap<>();

  /** By the number of the call for the range's next page. */
  private final SortedMap<Long, Range> copying = new TreeMap<>();

  /** The same, for those of the calls that ask for entries. */
  private final SortedMap<Long, EntryReads> copyingEntries = new TreeMap<>();

  /** For each shard that the cut has depended on before it was read, the last call until then. */
  private final SortedMap<Integer, Long> neededAfterCall = new TreeMap<>();

  private final ConsistentCut cut = new ConsistentCut();
  private Phase phase = Phase.SUBSCRIBING;
  private long lastNumber;

  /**
   * Takes the first slots of some shards. It finds the others, but one after another.
   *
   * @param feedTicks above 0 to have the shards keep the feed from the cut on
   */
  public BackupProtocol(
      Collection<Integer> firstSlots, int leaseTicks, int feedTicks, int pageRows, int replyBytes) {
    this.leaseTicks = leaseTicks;
    this.feedTicks = feedTicks;
    this.pageRows = pageRows;
    this.replyBytes = replyBytes;
    discover(0);
    firstSlots.forEach(this::discover);
  }

  public Phase phase() {
    return phase;
  }

  /** The calls that await a reply and are numbered above this, in order. Numbers begin at 1. */
  public List<Call> callsAfter(long number) {
    return new ArrayList<>(unanswered.tailMap(number + 1).values());
  }

  /** The first slot of each shard that is known. */
  public List<Integer> firstSlots() {
    return List.copyOf(sources.keySet());
  }

  /** Where the feed goes on from the finished backup. */
  public FeedCursor cursor() {
    var places = new ArrayList<FeedCursor.Place>();
    sources.forEach(
        (slot, it) ->
            places.add(new FeedCursor.Place(slot, cut.lastBatchOf(it.origin.shard()), 0)));
    return FeedCursor.of(
        places, sources.values().stream().mapToInt(it -> cut.lastAuthorOf(it.origin.shard())));
  }

  /**
   * Takes any reply, late copies included.
   *
   * @throws SubscriptionLost if the backup cannot be finished
   */
  public void accept(Backup.Reply reply, BackupSink sink) {
    Call call = unanswered.remove(reply.number());
    if (call == null) {
      return;
    }
    Source source = sourceOf(reply);
    int shard = reply.position().shard();
    switch (reply.answer()) {
      case Backup.NotSubscribed() ->
          throw call.query() instanceof Backup.Subscribe
              ? new SubscriptionLost(shard, "serves too many other backups")
              : ended(shard);
      case Backup.Subscribed(long sequence) -> {
        source.lastBatch = sequence;
        call(call.slot(), changesAfter(sequence), false);
      }
      case Backup.Changes changes -> {
        if (source.lastBatch != UNKNOWN && source.lastBatch != changes.after()) {
          throw ended(shard);
        }
        source.lastBatch =
            changes.batches().isEmpty() ? changes.after() : changes.batches().getLast().sequence();
        source.feedTicks = ((Backup.ReadChanges) call.query()).feedTicks();
        source.lastRead = call.number();
        cut.add(changes, reply.position(), sink);
        call(call.slot(), changesAfter(source.lastBatch), changes.atEnd());
      }
      case Backup.FeedChanges _ -> throw new UnexpectedInput("an answer fits its query");
      case Backup.Page page -> takePage(call, reply, page, sink);
      case Backup.Entries entries -> takeEntries(call, reply, entries, sink);
      case Backup.Decided(long sequence) -> source.decidedBy = sequence;
    }
    advance(sink);
  }

  private Source sourceOf(Backup.Reply reply) {
    discover(reply.slots().first());
    discover(reply.slots().last() + 1);
    Source source = sources.get(reply.slots().first());
    LogDependency origin = reply.position().origin();
    if (source.origin != null && !source.origin.equals(origin)) {
      throw ended(origin.shard());
    }
    source.origin = origin;
    return source;
  }

  /** Once all slots are subscribed, a shard that is new can only be a child that has inherited. */
  private void discover(int firstSlot) {
    if (firstSlot == Slots.COUNT || sources.containsKey(firstSlot)) {
      return;
    }
    sources.put(firstSlot, new Source());
    call(
        firstSlot,
        phase == Phase.SUBSCRIBING ? new Backup.Subscribe(leaseTicks) : changesAfter(0),
        false);
    if (phase == Phase.COMPLETING) {
      call(firstSlot, new Backup.AwaitDecisions(), false);
    }
  }

  private void takePage(Call call, Backup.Reply reply, Backup.Page page, BackupSink sink) {
    Backup.Section section = ((Backup.ReadPage) call.query()).section();
    Range range = copying.remove(call.number());
    cut.require(reply.position());
    sink.page(section, range.firstSlot(), page);
    int beyond = reply.slots().last() + 1;
    if (ScanCursors.startOf(beyond) < range.end()) {
      copy(section, new Range(beyond, range.end()), ScanCursors.startOf(beyond));
      range = new Range(range.firstSlot(), ScanCursors.startOf(beyond));
    }
    goOn(section, range, new EntryReads(entryReadsFor(page), page.next()));
  }

  /** One for each slot in which the page shows entries. Any later ones are in the change log. */
  private List<Backup.ReadEntries> entryReadsFor(Backup.Page page) {
    var reads = new ArrayList<Backup.ReadEntries>();
    for (Backup.Row row : page.rows()) {
      if (row.content().orElse(null) instanceof Backup.Head(var head)
          && head.first() < head.next()) {
        boolean joins =
            !reads.isEmpty()
                && ScanCursors.slotOf(reads.getLast().firstCursor())
                    == ScanCursors.slotOf(row.cursor());
        long first = joins ? reads.removeLast().firstCursor() : row.cursor();
        reads.add(new Backup.ReadEntries(first, row.cursor(), Bytes.EMPTY, pageRows, replyBytes));
      }
    }
    return reads;
  }

  /**
   * The cut needs the position, since a trim may have deleted entries that the page had counted.
   */
  private void takeEntries(Call call, Backup.Reply reply, Backup.Entries entries, BackupSink sink) {
    Range range = copying.remove(call.number());
    EntryReads reads = copyingEntries.remove(call.number());
    cut.require(reply.position());
    sink.entries(range.firstSlot(), entries);
    var left = new ArrayList<>(reads.left());
    Backup.ReadEntries asked = left.removeFirst();
    if (entries.last().length() > 0) {
      left.addFirst(asked.after(entries.last()));
    }
    goOn(Backup.Section.KEYS, range, new EntryReads(left, reads.nextCursor()));
  }

  private void goOn(Backup.Section section, Range range, EntryReads reads) {
    if (!reads.left().isEmpty()) {
      Backup.ReadEntries next = reads.left().getFirst();
      call(ScanCursors.slotOf(next.firstCursor()), next, false);
      copying.put(lastNumber, range);
      copyingEntries.put(lastNumber, new EntryReads(List.copyOf(reads.left()), reads.nextCursor()));
    } else if (reads.nextCursor() < range.end()) {
      copy(section, range, reads.nextCursor());
    } else if (section == Backup.Section.KEYS) {
      copy(Backup.Section.IDS, range, ScanCursors.startOf(range.firstSlot()));
    }
  }

  private void advance(BackupSink sink) {
    if (phase == Phase.SUBSCRIBING
        && sources.values().stream().allMatch(it -> it.lastBatch != UNKNOWN)) {
      phase = Phase.COPYING;
      for (int first : sources.keySet()) {
        int beyond = Objects.requireNonNullElse(sources.higherKey(first), Slots.COUNT);
        copy(
            Backup.Section.KEYS,
            new Range(first, ScanCursors.startOf(beyond)),
            ScanCursors.startOf(first));
      }
    }
    if (phase == Phase.COPYING && copying.isEmpty()) {
      phase = Phase.CUTTING;
      cut.limit();
    }
    if (phase == Phase.CUTTING && cut.tryToClose(sink, this::isGone)) {
      phase = Phase.COMPLETING;
      sources.keySet().forEach(first -> call(first, new Backup.AwaitDecisions(), false));
    }
    if (phase == Phase.COMPLETING
        && sources.values().stream()
            .allMatch(
                it ->
                    it.decidedBy != UNKNOWN
                        && it.lastBatch >= it.decidedBy
                        && it.feedTicks == feedTicks)) {
      phase = Phase.DONE;
      unanswered.clear();
    }
  }

  /** A forced recovery may have dropped a shard. Calls since its dependency would have found it. */
  private boolean isGone(int shard) {
    long needed = neededAfterCall.computeIfAbsent(shard, _ -> lastNumber);
    return sources.values().stream().allMatch(it -> it.lastRead > needed);
  }

  /** The feed begins only now, so that a backup which dies sooner leaves nothing behind. */
  private Backup.Query changesAfter(long batch) {
    return new Backup.ReadChanges(
        batch, replyBytes, phase.compareTo(Phase.CUTTING) < 0 ? 0 : feedTicks);
  }

  private void copy(Backup.Section section, Range range, long cursor) {
    call(
        ScanCursors.slotOf(cursor),
        new Backup.ReadPage(section, cursor, pageRows, replyBytes),
        false);
    copying.put(lastNumber, range);
  }

  private void call(int slot, Backup.Query query, boolean idle) {
    lastNumber++;
    unanswered.put(lastNumber, new Call(lastNumber, slot, query, idle));
  }

  private static SubscriptionLost ended(int shard) {
    return new SubscriptionLost(
        shard,
        "stopped logging changes for the backup, because most of its replicas restarted or the"
            + " backup fell too far behind");
  }
}
