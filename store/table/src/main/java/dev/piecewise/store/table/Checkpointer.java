package dev.piecewise.store.table;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;

/** Decides when the table is synced, and when the log is told that it may forget. */
final class Checkpointer {
  sealed interface Reminder {}

  /** Commands have been unsaved for long enough. */
  record Due() implements Reminder {}

  record Synced(long position) implements Reminder {}

  private final TableSettings settings;

  /** The position of the latest sync that was asked for; {@code saved <= syncing}. */
  private long syncing;

  private long saved;
  private long unsyncedBytes;

  Checkpointer(TableSettings settings) {
    this.settings = settings;
  }

  long saved() {
    return saved;
  }

  /** The log has been opened at a durable position, which tells it as much as a report. */
  void opened(long position, Context context) {
    syncing = position;
    saved = position;
    unsyncedBytes = 0;
    context.cancel(new Due());
  }

  void applied(long position, TableBatch tableBatch, Context context) {
    unsyncedBytes += tableBatch.sizeBytes();
    if (position - syncing >= settings.saveAfterCommands()
        || unsyncedBytes >= settings.saveAfterBytesAt(context)) {
      sync(position, context);
    } else if (position == syncing + 1) {
      context.setTimer(new Due(), settings.saveAfter(), settings.saveAfter().multipliedBy(2));
    }
  }

  void remind(Reminder reminder, long position, Context context) {
    switch (reminder) {
      case Due() -> sync(position, context);
      case Synced(long synced) -> {
        saved = synced;
        context.send(context.self(Log.REPLICA), new Log.Checkpointed(saved));
      }
    }
  }

  private void sync(long position, Context context) {
    syncing = position;
    unsyncedBytes = 0;
    context.cancel(new Due());
    context.disk().sync(new Synced(position));
  }
}
