package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.RetryPolicy;
import dev.piecewise.audit.ledger.SideWorkload;
import dev.piecewise.audit.ledger.Skew;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A way in which traffic differs from the ledger's. Any may be combined. */
enum WorkloadVariant {
  UNIFORM,
  ONE_KEY,
  HOTTEST_SHARE,
  MOVING,
  HOT_READS,
  BURSTS,
  PATIENT,
  HISTORY,
  WIDE(SideWorkload.WIDE_TRANSACTIONS, SideWorkload.WIDE_READS),
  WATCH(SideWorkload.WATCH_LOOPS),
  LARGE(SideWorkload.LARGE_VALUES),
  STOCK(SideWorkload.MULTI_EXEC, SideWorkload.SMALL_VALUES);

  private static final int SECONDS_BETWEEN_MOVES = 2;
  private static final Duration JAVA_CLIENTS_SILENCE = Duration.ofSeconds(3);
  private static final double HEAVY_READS_PER_TRANSFER = 2;

  // A tenth of each second has four times the rate, and the average stays as it was.
  private static final double BURST_SHARE = 0.1;
  private static final double BURST_FACTOR = 4;
  private static final double LULL_FACTOR = (1 - BURST_SHARE * BURST_FACTOR) / (1 - BURST_SHARE);

  @SuppressWarnings("ImmutableEnumChecker") // List.of makes it so.
  private final List<SideWorkload> sidelines;

  WorkloadVariant(SideWorkload... sidelines) {
    this.sidelines = List.of(sidelines);
  }

  static Skew skew(List<WorkloadVariant> twists, double zipf, int transfersPerSecond) {
    return new Skew(
        twists.contains(UNIFORM) ? 0 : zipf,
        twists.contains(ONE_KEY),
        twists.contains(MOVING) ? (long) SECONDS_BETWEEN_MOVES * transfersPerSecond : Skew.NEVER,
        twists.contains(HOTTEST_SHARE),
        twists.contains(HISTORY));
  }

  static RetryPolicy habits(List<WorkloadVariant> twists) {
    RetryPolicy retryPolicy =
        twists.contains(HOT_READS)
            ? RetryPolicy.STANDARD.reading(HEAVY_READS_PER_TRANSFER)
            : RetryPolicy.STANDARD;
    if (twists.contains(PATIENT)) {
      retryPolicy = retryPolicy.resendingAfter(JAVA_CLIENTS_SILENCE);
    }
    return twists.contains(BURSTS)
        ? retryPolicy.swelling(at -> at - Math.floor(at) < BURST_SHARE ? BURST_FACTOR : LULL_FACTOR)
        : retryPolicy;
  }

  static Set<SideWorkload> sidelines(List<WorkloadVariant> twists) {
    var all = EnumSet.noneOf(SideWorkload.class);
    twists.forEach(workloadVariant -> all.addAll(workloadVariant.sidelines));
    return all;
  }

  String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static final class ByWord implements ITypeConverter<WorkloadVariant> {
    @Override
    public WorkloadVariant convert(String word) {
      return Arrays.stream(values())
          .filter(workloadVariant -> workloadVariant.word().equals(word))
          .findFirst()
          .orElseThrow(() -> new TypeConversionException("there is no traffic called " + word));
    }
  }
}
