package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.LoadStatistics.Spread;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;

/** The waits that one lane saw, in microseconds. Those of several lanes add up. */
final class Latencies {
  private static final long WINDOW_NANOS = 10_000_000_000L;

  /** Stands for infinity: far beyond any wait that a lane sits through. */
  static final long NEVER_MICROS = 1_000_000_000;

  private final long fromNanos;
  private final Load.Onlooker onlooker;
  private final Histogram transfers = histogram();
  private final Histogram reads = histogram();
  private final Histogram hottest = histogram();
  private final List<Histogram> byRank =
      Stream.generate(Latencies::histogram).limit(TransferGenerator.HOTTEST).toList();
  private final List<Histogram> windows = new ArrayList<>();
  private final Histogram refusals = histogram();
  private final Timeline timeline;
  private final Timeline ticks;
  private final long[] answers = new long[Answer.values().length];
  private long resends;
  private long committedLate;

  /** Requests that were due before {@code fromNanos} are the warm-up, and do not count. */
  Latencies(long fromNanos) {
    this(fromNanos, Load.Onlooker.NONE);
  }

  Latencies(long fromNanos, Load.Onlooker onlooker) {
    this.fromNanos = fromNanos;
    this.onlooker = onlooker;
    this.timeline = new Timeline(fromNanos, Duration.ofSeconds(1), 2);
    this.ticks = new Timeline(fromNanos, Tick.SPAN, 1);
  }

  void record(Request request, Answer answer, long nowNanos) {
    onlooker.finished(request.intendedNanos, nowNanos, !answer.isLost());
    timeline.record(request, answer, nowNanos);
    ticks.record(request, answer, nowNanos);
    if (request.intendedNanos < fromNanos) {
      return;
    }
    long micros = answer.isLost() ? NEVER_MICROS : (nowNanos - request.intendedNanos) / 1_000;
    micros = Math.min(micros, NEVER_MICROS);
    answers[answer.ordinal()]++;
    if (answer == Answer.COMMITTED && millis(micros) > LoadStatistics.P999_LIMIT_MS) {
      committedLate++;
    }
    (request.isRead() ? reads : transfers).recordValue(micros);
    window((int) ((request.intendedNanos - fromNanos) / WINDOW_NANOS)).recordValue(micros);
    if (request.heat != 0) {
      hottest.recordValue(micros);
    }
    for (int ranks = request.heat; ranks != 0; ranks &= ranks - 1) {
      byRank.get(Integer.numberOfTrailingZeros(ranks)).recordValue(micros);
    }
  }

  void recordRefusal(Request.Try attempt, long nowNanos) {
    timeline.countRefusal(nowNanos);
    if (nowNanos >= fromNanos) {
      refusals.recordValue((nowNanos - attempt.sentNanos()) / 1_000);
    }
  }

  void countTry(Request request) {
    if (request.tries > 1 && request.intendedNanos >= fromNanos) {
      resends++;
    }
  }

  void add(Latencies other) {
    try {
      add(other.encode());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(windows.size());
    for (Histogram histogram : histograms(windows.size())) {
      write(histogram, out);
    }
    timeline.write(out);
    ticks.write(out);
    for (long count : answers) {
      out.writeLong(count);
    }
    out.writeLong(resends);
    out.writeLong(committedLate);
    return bytes.toByteArray();
  }

  /** Adds what another generator has {@linkplain #encode encoded}. */
  void add(byte[] other) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(other));
    for (Histogram histogram : histograms(in.readInt())) {
      addTo(histogram, in);
    }
    timeline.add(in);
    ticks.add(in);
    for (int index = 0; index < answers.length; index++) {
      answers[index] += in.readLong();
    }
    resends += in.readLong();
    committedLate += in.readLong();
  }

  private List<Histogram> histograms(int windowCount) {
    var all = new ArrayList<>(List.of(transfers, reads, refusals, hottest));
    all.addAll(byRank);
    for (int index = 0; index < windowCount; index++) {
      all.add(window(index));
    }
    return all;
  }

  static void write(AbstractHistogram histogram, DataOutput out) throws IOException {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoByteBuffer(buffer);
    out.writeInt(length);
    out.write(buffer.array(), 0, length);
  }

  static void addTo(AbstractHistogram histogram, DataInput in) throws IOException {
    byte[] encoded = new byte[in.readInt()];
    in.readFully(encoded);
    histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  LoadStatistics figures(long untilNanos) {
    Histogram all = transfers.copy();
    all.add(reads);
    return new LoadStatistics(
        (untilNanos - fromNanos) / 1e9,
        answers[Answer.COMMITTED.ordinal()],
        committedLate,
        answers[Answer.DECLINED.ordinal()],
        answers[Answer.NONE.ordinal()] + answers[Answer.REFUSED.ordinal()],
        resends,
        spread(all),
        spread(transfers),
        spread(reads),
        spread(hottest),
        byRank.stream()
            .map(Latencies::spread)
            .max(Comparator.comparing(Spread::p99Ms))
            .orElseThrow(),
        windows.stream().map(Latencies::spread).toList(),
        spread(refusals),
        timeline.seconds(untilNanos),
        ticks.ticks(untilNanos));
  }

  private Histogram window(int index) {
    while (windows.size() <= index) {
      windows.add(histogram());
    }
    return windows.get(index);
  }

  static Histogram histogram() {
    return new Histogram(NEVER_MICROS, 3);
  }

  static Spread spread(Histogram waits) {
    return new Spread(
        waits.getTotalCount(),
        millis(waits.getValueAtPercentile(50)),
        millis(waits.getValueAtPercentile(99)),
        millis(waits.getValueAtPercentile(99.9)),
        millis(waits.getMaxValue()));
  }

  private static double millis(long micros) {
    return micros >= NEVER_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }
}
