package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the replies to a node's clients. No name in it is of a client's choosing. */
public final class CommandStats {
  /**
   * One command's counts.
   *
   * @param latency of the calls that were taken in, from being parsed to being answered
   * @param failed those of them that got an error
   * @param shed the others, which were refused at once for overload
   */
  public record OfCommand(String name, LatencyHistogram latency, LongAdder failed, LongAdder shed) {
    private OfCommand(String name) {
      this(name, new LatencyHistogram(), new LongAdder(), new LongAdder());
    }

    public long calls() {
      return latency.count() + shed.sum();
    }
  }

  static final String UNKNOWN = "unknown";
  private static final int LONGEST_NAME_BYTES = 32;

  private final List<OfCommand> commands = new ArrayList<>(List.of(new OfCommand(UNKNOWN)));

  /** In upper and in lower case. */
  private final Map<Bytes, OfCommand> bySpelling = new HashMap<>();

  private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();

  private long measuredCalls;
  private long measuredNanos = System.nanoTime();
  private volatile long callsPerSecond;

  CommandStats() {
    for (String name : new CommandTable(false).names()) {
      commands.add(new OfCommand(name));
      bySpelling.put(Bytes.of(name), commands.getLast());
      bySpelling.put(Bytes.of(name.toUpperCase(Locale.ROOT)), commands.getLast());
    }
  }

  OfCommand of(List<Bytes> words) {
    if (words.isEmpty() || words.getFirst().length() > LONGEST_NAME_BYTES) {
      return commands.getFirst();
    }
    OfCommand usual = bySpelling.get(words.getFirst());
    return usual != null
        ? usual
        : bySpelling.getOrDefault(
            Bytes.of(words.getFirst().utf8().toLowerCase(Locale.ROOT)), commands.getFirst());
  }

  void answered(OfCommand command, RespReply reply, long nanos) {
    command.latency().record(nanos);
    if (reply instanceof RespReply.Problem) {
      command.failed().increment();
    }
    countIfError(reply, 1);
  }

  void shed(OfCommand command, RespReply refusal, int count) {
    command.shed().add(count);
    countIfError(refusal, count);
  }

  private void countIfError(RespReply reply, int count) {
    if (reply instanceof RespReply.Problem(String text)) {
      int space = text.indexOf(' ');
      errors
          .computeIfAbsent(space < 0 ? text : text.substring(0, space), _ -> new LongAdder())
          .add(count);
    }
  }

  public long calls() {
    return commands.stream().mapToLong(OfCommand::calls).sum();
  }

  /** Between the last two calls of {@link #measureRate}. */
  public long callsPerSecond() {
    return callsPerSecond;
  }

  /** Only one thread calls this. */
  void measureRate(long nowNanos) {
    long calls = calls();
    callsPerSecond = Math.round((calls - measuredCalls) * 1e9 / (nowNanos - measuredNanos));
    measuredCalls = calls;
    measuredNanos = nowNanos;
  }

  /** The commands that have been called. */
  public List<OfCommand> called() {
    return commands.stream().filter(command -> command.calls() > 0).toList();
  }

  /** By the first word of the error. */
  public SortedMap<String, Long> errors() {
    var sums = new TreeMap<String, Long>();
    errors.forEach((word, count) -> sums.put(word, count.sum()));
    return sums;
  }
}
