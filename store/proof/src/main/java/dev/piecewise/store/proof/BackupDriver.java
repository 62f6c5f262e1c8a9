package dev.piecewise.store.proof;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.backup.BackupProtocol;
import dev.piecewise.store.backup.BackupSink;
import dev.piecewise.store.backup.PageMerger;
import dev.piecewise.store.backup.RowChange;
import dev.piecewise.store.backup.SubscriptionLost;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Stands for the backup verb's sockets and files. It runs the real {@link BackupProtocol} and
 * {@link PageMerger} in memory, one backup after another, and sends each call whenever it likes.
 */
final class BackupDriver implements Machine<Object>, Spontaneous, BackupSink {
  /** Shows a backup's contents to the {@link BackupModel}. */
  static final Interface<Finished> RESULTS = Interface.of("backup results", Finished.class);

  record Finished(long subscriber, List<Entry> entries) {}

  record Entry(Bytes name, Backup.Content content) {}

  private record Pages(Backup.Section section, int firstSlot) {}

  private record PlacedPage(Pages of, Backup.Page page) {}

  private record PlacedEntries(Pages of, Backup.Entries page) {}

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final String RESEND = "resend";

  /** Every range that a shard may ever own. */
  private final List<ShardMap.Range> ranges;

  private final int leaseTicks;
  private final int feedTicks;
  private final List<PlacedPage> pages = new ArrayList<>();
  private final List<PlacedEntries> entryPages = new ArrayList<>();
  private final SortedMap<Bytes, RowChange> changes = new TreeMap<>();
  private final Set<Long> sent = new TreeSet<>();

  /** Null between backups. */
  private BackupProtocol protocol;

  private long subscriber;
  private int backupsLeft;

  /** Whether this backup reads no changes before its last page, which makes its cut the least. */
  private boolean lags;

  BackupDriver(List<ShardMap.Range> ranges, int backups, int leaseTicks, int feedTicks) {
    this.feedTicks = feedTicks;
    this.ranges = ranges;
    this.leaseTicks = leaseTicks;
    backupsLeft = backups;
  }

  boolean isIdle() {
    return protocol == null;
  }

  /** Whether it has read the first shard before that split here, and has other pages to read. */
  boolean hasMissedASplitAt(int slot) {
    return protocol != null
        && protocol.phase() == BackupProtocol.Phase.COPYING
        && !protocol.firstSlots().contains(slot)
        && protocol.callsAfter(0).stream()
            .noneMatch(it -> it.query() instanceof Backup.ReadPage && it.slot() < slot);
  }

  @Override
  public void offer(Actions actions) {
    if (protocol == null) {
      if (backupsLeft > 0) {
        actions.may("begin a backup", this::begin);
      }
      return;
    }
    for (BackupProtocol.Call call : protocol.callsAfter(0)) {
      if (!sent.contains(call.number()) && !isPutOff(call)) {
        String kind = call.query().getClass().getSimpleName();
        String section = call.query() instanceof Backup.ReadPage it ? " of " + it.section() : "";
        actions.will(kind + section + " at slot " + call.slot(), context -> send(call, context));
      }
    }
  }

  private boolean isPutOff(BackupProtocol.Call call) {
    return lags
        && call.query() instanceof Backup.ReadChanges
        && protocol.phase().compareTo(BackupProtocol.Phase.CUTTING) < 0;
  }

  private void begin(ModelContext context) {
    backupsLeft--;
    subscriber++;
    protocol =
        new BackupProtocol(
            List.of(), leaseTicks, feedTicks, 2, context.choose(List.of(1, Backup.MOST_BYTES)));
    lags = context.choose(List.of(true, false));
    context.setTimer(RESEND, PATIENCE);
  }

  private void send(BackupProtocol.Call call, Context context) {
    sent.add(call.number());
    // A reply comes over the socket of its request, so it never reaches a later backup.
    long number = (subscriber << Integer.SIZE) + call.number();
    var request =
        new Backup.Request(
            subscriber, number, call.slot(), call.query(), context.self(Backup.READER));
    sendToAnyOwner(request, ranges, context);
  }

  static void sendToAnyOwner(Backup.Request request, List<ShardMap.Range> ranges, Context context) {
    for (ShardMap.Range range : ranges) {
      if (range.slots().contains(request.slot())) {
        for (int node : range.owner().nodes()) {
          context.send(Backup.at(node, range.owner().shard()), request);
        }
      }
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    sent.clear();
    context.setTimer(RESEND, PATIENCE);
  }

  @Override
  public void receive(Object message, Context context) {
    if (!(message instanceof Backup.Reply(long number, var slots, var position, var answer))
        || protocol == null
        || number >> Integer.SIZE != subscriber) {
      return;
    }
    BackupProtocol.Phase phase = protocol.phase();
    int changesBefore = changes.size();
    try {
      protocol.accept(new Backup.Reply((int) number, slots, position, answer), this);
    } catch (SubscriptionLost _) {
      context.mark("gave a backup up");
      end(context);
      return;
    }
    if (answer instanceof Backup.Page page
        && page.rows().stream().anyMatch(row -> row.sequence() > page.sequence())) {
      context.mark("read a large value after a later batch");
    }
    if (changes.size() > changesBefore) {
      context.mark("took a commit while " + phase);
    }
    if (protocol.phase() == BackupProtocol.Phase.DONE) {
      context.mark("finished a backup");
      if (changes.values().stream().anyMatch(it -> it.role() == RowChange.Role.LATE_ENTRY)) {
        context.mark("took an entry from beyond the cut");
      }
      if (entryPages.size() > 1) {
        context.mark("read entries in several pages");
      }
      context.send(context.self(RESULTS), new Finished(subscriber, merge()));
      if (feedTicks > 0) {
        context.send(FeedDriver.CURSORS.at(FeedDriver.NODE), protocol.cursor());
      }
      end(context);
    }
  }

  @Override
  public void page(Backup.Section section, int firstSlot, Backup.Page page) {
    pages.add(new PlacedPage(new Pages(section, firstSlot), page));
  }

  @Override
  public void entries(int firstSlot, Backup.Entries entries) {
    entryPages.add(new PlacedEntries(new Pages(Backup.Section.KEYS, firstSlot), entries));
  }

  @Override
  public void change(RowChange change) {
    changes.put(change.order(changes.size()), change);
  }

  private List<Entry> merge() {
    var entries = new ArrayList<Entry>();
    for (Pages range : pages.stream().map(PlacedPage::of).distinct().toList()) {
      List<Backup.Page> chain =
          pages.stream().filter(it -> it.of().equals(range)).map(PlacedPage::page).toList();
      List<Backup.EntryRow> entryRows =
          entryPages.stream()
              .filter(it -> it.of().equals(range))
              .flatMap(it -> it.page().rows().stream())
              .toList();
      var merger =
          new PageMerger(
              chain.iterator(),
              entryRows.iterator(),
              (name, content) -> entries.add(new Entry(name, content)));
      changes.values().stream()
          .filter(it -> it.section() == range.section())
          .filter(it -> it.cursor() >= ScanCursors.startOf(range.firstSlot()))
          .filter(it -> it.cursor() < chain.getLast().next())
          .forEach(merger::apply);
      merger.finish();
    }
    return List.copyOf(entries);
  }

  /** It never unsubscribes, and so is like a backup that was killed. */
  private void end(Context context) {
    protocol = null;
    pages.clear();
    entryPages.clear();
    changes.clear();
    sent.clear();
    context.cancel(RESEND);
  }
}
