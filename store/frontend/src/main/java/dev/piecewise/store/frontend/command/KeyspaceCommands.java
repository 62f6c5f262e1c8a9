package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.KeyType;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.store.Command;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The commands that concern every key. */
final class KeyspaceCommands {
  private static final int DEFAULT_SCAN_COUNT = 10;

  /** For a range, whose keys are likely to be wanted all. */
  private static final int DEFAULT_RANGE_COUNT = 100;

  /** COUNT is only a hint, so a larger one is lowered without an error. */
  private static final int MAX_SCAN_COUNT = 1_000;

  /** Each byte of a key may be tried against the whole pattern, on a thread that others share. */
  private static final int MAX_PATTERN_BYTES_TIMES_KEYS = 16 << 10;

  private KeyspaceCommands() {}

  static Call scan(Arguments in) {
    long cursor = cursor(Arguments.text(in.word()));
    OptionalLong count = OptionalLong.empty();
    Glob match = Glob.EVERYTHING;
    Optional<String> typeName = Optional.empty();
    while (in.hasMore()) {
      switch (in.name()) {
        case "count" -> count = OptionalLong.of(in.integer());
        case "match" -> match = new Glob(in.shortWord("pattern"));
        case "type" -> typeName = Optional.of(in.name());
        default -> throw InvalidCommand.failing(ErrorReplies.SYNTAX);
      }
      if (count.orElse(1) < 1) {
        throw InvalidCommand.failing(ErrorReplies.SYNTAX);
      }
    }
    Optional<KeyType> type =
        typeName.flatMap(
            name ->
                Stream.of(KeyType.STRING, KeyType.STREAM)
                    .filter(it -> it.word().equals(name))
                    .findFirst());
    boolean isForeignType = typeName.isPresent() && type.isEmpty();
    return new Call.Keyspace(
        scan(cursor, count, match), isForeignType ? Glob.NOTHING : match, type);
  }

  static Call keys(Arguments in) {
    var match = new Glob(in.shortWord("pattern"));
    return new Call.AllKeys(scan(0, OptionalLong.of(MAX_SCAN_COUNT), match), match);
  }

  private static Command.Scan scan(long cursor, OptionalLong count, Glob match) {
    Optional<Bytes> prefix = Optional.of(match.literalPrefix()).filter(KeyRanges::isPrefix);
    long wanted = count.orElse(prefix.isPresent() ? DEFAULT_RANGE_COUNT : DEFAULT_SCAN_COUNT);
    long most =
        Math.min(MAX_SCAN_COUNT, MAX_PATTERN_BYTES_TIMES_KEYS / (match.pattern().length() + 1));
    return new Command.Scan(cursor, (int) Math.min(wanted, most), prefix);
  }

  static Call size() {
    return new Call.Keyspace(new Command.CountKeys(), Glob.EVERYTHING);
  }

  static Call flush(Arguments in, boolean allowed) {
    String name = in.latest().toUpperCase(Locale.ROOT);
    if (!in.accept("sync")) {
      in.accept("async");
    }
    in.requireEnd();
    if (!allowed) {
      throw InvalidCommand.failing(name + " needs a cluster that was started with --allow-flush");
    }
    return new Call.Flush();
  }

  private static long cursor(String text) {
    try {
      return Long.parseUnsignedLong(text);
    } catch (NumberFormatException _) {
      throw InvalidCommand.failing("invalid cursor");
    }
  }
}
