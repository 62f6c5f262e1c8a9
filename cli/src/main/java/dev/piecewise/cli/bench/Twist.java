package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Habits;
import dev.piecewise.audit.ledger.Sideline;
import dev.piecewise.audit.ledger.Skew;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A way in which traffic differs from the ledger's. Any may be combined. */
enum Twist {
  UNIFORM,
  ONE_KEY,
  MOVING,
  HOT_READS,
  BURSTS,
  WIDE(Sideline.WIDE_TRANSACTIONS, Sideline.WIDE_READS),
  WATCH(Sideline.WATCH_LOOPS),
  LARGE(Sideline.LARGE_VALUES),
  STOCK(Sideline.MULTI_EXEC, Sideline.SMALL_VALUES);

  private static final int SECONDS_BETWEEN_MOVES = 2;
  private static final double HEAVY_READS_PER_TRANSFER = 2;

  // A tenth of each second has four times the rate, and the average stays as it was.
  private static final double BURST_SHARE = 0.1;
  private static final double BURST_FACTOR = 4;
  private static final double LULL_FACTOR = (1 - BURST_SHARE * BURST_FACTOR) / (1 - BURST_SHARE);

  @SuppressWarnings("ImmutableEnumChecker") // List.of makes it so.
  private final List<Sideline> sidelines;

  Twist(Sideline... sidelines) {
    this.sidelines = List.of(sidelines);
  }

  static Skew skew(List<Twist> twists, double zipf, int transfersPerSecond) {
    return new Skew(
        twists.contains(UNIFORM) ? 0 : zipf,
        twists.contains(ONE_KEY),
        twists.contains(MOVING) ? (long) SECONDS_BETWEEN_MOVES * transfersPerSecond : Skew.NEVER);
  }

  static Habits habits(List<Twist> twists) {
    Habits habits =
        twists.contains(HOT_READS)
            ? Habits.STANDARD.reading(HEAVY_READS_PER_TRANSFER)
            : Habits.STANDARD;
    return twists.contains(BURSTS)
        ? habits.swelling(at -> at - Math.floor(at) < BURST_SHARE ? BURST_FACTOR : LULL_FACTOR)
        : habits;
  }

  static Set<Sideline> sidelines(List<Twist> twists) {
    var all = EnumSet.noneOf(Sideline.class);
    twists.forEach(twist -> all.addAll(twist.sidelines));
    return all;
  }

  String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static final class ByWord implements ITypeConverter<Twist> {
    @Override
    public Twist convert(String word) {
      return Arrays.stream(values())
          .filter(twist -> twist.word().equals(word))
          .findFirst()
          .orElseThrow(() -> new TypeConversionException("there is no traffic called " + word));
    }
  }
}
