package dev.piecewise.store.proof;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.backup.feed.CursorExpired;
import dev.piecewise.store.backup.feed.FeedCursor;
import dev.piecewise.store.backup.feed.FeedEntry;
import dev.piecewise.store.backup.feed.FeedProtocol;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stands for the feed verb, run again and again. It drives the real {@link FeedProtocol}, and each
 * run goes on from the last line that the one before it took.
 */
final class FeedDriver implements Machine<Object>, Spontaneous {
  static final int NODE = 98;
  static final Interface<FeedCursor> CURSORS = Interface.of("feed cursors", FeedCursor.class);

  /** Shows the runs to the {@link FeedModel}. */
  static final Interface<Output> OUTPUT = Interface.of("feed output", Output.class);

  sealed interface Output {}

  record Line(Bytes id, List<Op> ops) implements Output {}

  enum Run implements Output {
    BEGAN,
    FOUND_ITS_BEGINNING,
    CAUGHT_UP,
    EXPIRED
  }

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final String RESEND = "resend";

  private final List<ShardMap.Range> ranges;
  private final int feedTicks;
  private final Set<Long> sent = new TreeSet<>();
  private Optional<FeedCursor> cursor = Optional.empty();
  private boolean mayBegin;
  private boolean expired;
  private boolean mayFillADisk;

  /** Null between runs. */
  private FeedProtocol protocol;

  private long run;
  private int lines;

  /** Until this run is killed. */
  private int linesLeft;

  private boolean caughtUp;

  FeedDriver(
      List<ShardMap.Range> ranges, int feedTicks, boolean awaitsBackup, boolean mayFillADisk) {
    this.mayFillADisk = mayFillADisk;
    this.ranges = ranges;
    this.feedTicks = feedTicks;
    mayBegin = !awaitsBackup;
  }

  boolean hasCaughtUp() {
    return caughtUp || expired;
  }

  @Override
  public void offer(Actions actions) {
    if (protocol == null) {
      if (mayBegin && !expired) {
        actions.will("run the feed", this::begin);
      }
      return;
    }
    if (mayFillADisk) {
      actions.may(
          "fill a disk",
          context -> {
            mayFillADisk = false;
            send(new Call(0, 0, new Backup.EndFeed(), false), context);
          });
    }
    for (Call call : protocol.callsAfter(0)) {
      if (!sent.contains(call.number())) {
        actions.will("read the feed at slot " + call.slot(), context -> send(call, context));
      }
    }
  }

  private void begin(ModelContext context) {
    run++;
    caughtUp = false;
    linesLeft = context.choose(List.of(1, 2, 4));
    protocol =
        new FeedProtocol(
            cursor, List.of(), true, feedTicks, context.choose(List.of(1, Backup.MOST_BYTES)));
    context.send(context.self(OUTPUT), Run.BEGAN);
    context.setTimer(RESEND, PATIENCE);
  }

  private void send(Call call, Context context) {
    sent.add(call.number());
    long number = (run << Integer.SIZE) + call.number();
    BackupDriver.sendToAnyOwner(
        new Backup.Request(-run, number, call.slot(), call.query(), context.self(Backup.READER)),
        ranges,
        context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    sent.clear();
    context.setTimer(RESEND, PATIENCE);
  }

  @Override
  public void receive(Object message, Context context) {
    if (message instanceof FeedCursor ofBackup && !mayBegin) {
      cursor = Optional.of(ofBackup);
      mayBegin = true;
    } else if (message instanceof Backup.Reply(long number, var slots, var position, var answer)
        && protocol != null
        && number >> Integer.SIZE == run) {
      accept(new Backup.Reply((int) number, slots, position, answer), context);
    }
  }

  private void accept(Backup.Reply reply, Context context) {
    try {
      protocol.accept(reply, entry -> take(entry, context));
    } catch (CursorExpired _) {
      context.mark("met an expired cursor");
      context.send(context.self(OUTPUT), Run.EXPIRED);
      expired = true;
    }
    if (cursor.isEmpty() && protocol.cursor().isPresent()) {
      cursor = protocol.cursor();
      context.send(context.self(OUTPUT), Run.FOUND_ITS_BEGINNING);
    }
    if (expired || linesLeft == 0) {
      protocol = null;
      sent.clear();
      context.cancel(RESEND);
    } else if (!caughtUp && protocol.hasCaughtUp()) {
      caughtUp = true;
      context.mark(run > 1 && lines > 1 ? "caught up from a cursor" : "caught up");
      context.send(context.self(OUTPUT), Run.CAUGHT_UP);
    }
  }

  private void take(FeedEntry entry, Context context) {
    if (linesLeft > 0) {
      linesLeft--;
      lines++;
      cursor = Optional.of(entry.cursor());
      context.send(context.self(OUTPUT), new Line(entry.id().orElse(Bytes.EMPTY), entry.ops()));
    }
  }
}
