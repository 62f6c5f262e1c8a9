package dev.piecewise.store.server.command;

import dev.piecewise.store.contracts.store.Command;

/** The commands that concern every key. */
final class KeyspaceCommands {
  private static final int DEFAULT_SCAN_COUNT = 10;

  /** COUNT is only a hint, so a larger one is lowered without an error. */
  private static final int MAX_SCAN_COUNT = 1_000;

  /** Each byte of a key may be tried against the whole pattern, on a thread that others share. */
  private static final int MAX_PATTERN_BYTES_TIMES_KEYS = 16 << 10;

  private KeyspaceCommands() {}

  static Call scan(Arguments in) {
    long cursor = cursor(Arguments.text(in.word()));
    long count = DEFAULT_SCAN_COUNT;
    Glob match = Glob.EVERYTHING;
    boolean strings = true;
    while (in.hasMore()) {
      switch (in.name()) {
        case "count" -> count = in.integer();
        case "match" -> match = new Glob(in.shortWord("pattern"));
        case "type" -> strings = in.name().equals("string");
        default -> throw InvalidCommand.failing(ErrorReplies.SYNTAX);
      }
      if (count < 1) {
        throw InvalidCommand.failing(ErrorReplies.SYNTAX);
      }
    }
    long most =
        Math.min(MAX_SCAN_COUNT, MAX_PATTERN_BYTES_TIMES_KEYS / (match.pattern().length() + 1));
    var scan = new Command.Scan(cursor, (int) Math.min(count, most));
    return new Call.Keyspace(scan, strings ? match : Glob.NOTHING);
  }

  static Call size() {
    return new Call.Keyspace(new Command.CountKeys(), Glob.EVERYTHING);
  }

  static Call flush(Arguments in, boolean allowed) {
    if (!in.accept("sync")) {
      in.accept("async");
    }
    in.requireEnd();
    if (!allowed) {
      throw InvalidCommand.failing("FLUSHALL needs a cluster that was started with --allow-flush");
    }
    return new Call.Keyspace(new Command.Flush(), Glob.EVERYTHING);
  }

  private static long cursor(String text) {
    try {
      return Long.parseUnsignedLong(text);
    } catch (NumberFormatException _) {
      throw InvalidCommand.failing("invalid cursor");
    }
  }
}
