package dev.piecewise.simulator.store;

import dev.piecewise.machine.Crash;
import dev.piecewise.simulator.Meter;
import dev.piecewise.simulator.Nemesis;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.simulator.Simulation;
import dev.piecewise.simulator.SimulationFailure;
import dev.piecewise.store.admin.Durations;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code simulate} verb. */
@Command(
    name = "piecewise simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Runs a whole cluster under the ledger's load, on one thread in virtual time, and checks"
            + " its promises. The same options give the same run.")
public final class Simulate implements Callable<Integer> {
  private static final double STARVED_SHARE = 0.4;
  private static final Duration SLICE = Duration.ofMillis(500);
  private static final int LISTED_NODES = 12;

  @Mixin private final Scenario scenario = new Scenario();

  @Option(names = "--seeds", description = "How many runs, with seeds from --seed up.")
  private int seeds = 1;

  @Option(names = "--ramp", description = "The load rises for so long before it is measured.")
  private Duration ramp = Duration.ofSeconds(2);

  @Option(names = "--time", description = "How long it is measured, and has faults.")
  private Duration time = Duration.ofSeconds(20);

  @Option(
      names = "--faults",
      split = ",",
      arity = "0..1",
      fallbackValue = "all",
      paramLabel = "FAULT",
      description =
          "All, or some of: kill, crash, old-disk, empty-disk, pause, partition, bad-link,"
              + " slow-core, stalled-disk, clock-jump.")
  private List<String> faults = List.of();

  @Option(names = "--fault-gap", description = "The mean time from one fault to the next.")
  private Duration faultGap = Duration.ofSeconds(1);

  @Option(names = "--longest-fault", description = "How long a fault may last.")
  private Duration longestFault = Duration.ofSeconds(8);

  @Option(names = "--slow", split = ",", paramLabel = "NODE", description = "Half as quick.")
  private List<Integer> slow = List.of();

  @Option(
      names = "--starved",
      paramLabel = "SHARE",
      description = "This share of the nodes lose 40%% of their time to their hosts.")
  private double starved;

  @Option(names = "--stall", description = "The mean length of a starved node's stalls.")
  private Duration stall = Duration.ofMillis(10);

  @Option(names = "--idle", description = "The cluster has no load for so long before the ramp.")
  private Duration idle = Duration.ZERO;

  @Option(
      names = "--kill-hottest",
      description = "After --time, the hottest shard's leader loses power, and the load goes on.",
      paramLabel = "TIME")
  private Duration afterKill;

  /**
   * Saves the monitors' time and memory. It is off since only the ledger's audit then checks the
   * run. Turn it on to rank designs on a large cluster. See journal/simulator.md.
   */
  @Option(names = "--no-monitors", description = "Check only what the clients see.")
  private boolean noMonitors;

  @Option(names = "--detail", description = "List the faults, messages and marks.")
  private boolean detail;

  @Option(
      names = "--trace",
      paramLabel = "TIME",
      description = "Print each step from this virtual time on.")
  private Duration traceFrom;

  @Spec private CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Simulate())
        .registerConverter(Duration.class, Durations::parse)
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() {
    Set<Nemesis.Fault> kinds = validated();
    PrintWriter out = spec.commandLine().getOut();
    int failed = 0;
    for (int run = 0; run < seeds; run++, scenario.seed++) {
      try {
        run(kinds, out);
      } catch (SimulationFailure failure) {
        failed++;
        out.println("FAILED with " + failure.getMessage());
        if (detail) {
          failure.getCause().printStackTrace(out);
        }
      }
      out.flush();
    }
    if (failed > 0) {
      out.println("To see why, repeat one with its --seed, --detail and --trace TIME.");
    }
    out.flush();
    return failed == 0 ? 0 : 1;
  }

  private Set<Nemesis.Fault> validated() {
    try {
      scenario.validate();
    } catch (IllegalArgumentException e) {
      throw badInput(e.getMessage());
    }
    if (seeds < 1 || !time.isPositive() || !faultGap.isPositive() || !longestFault.isPositive()) {
      throw badInput("--seeds, --time, --fault-gap and --longest-fault must be above zero.");
    } else if (slow.stream()
        .anyMatch(id -> id < 0 || id >= scenario.nodes + scenario.coordinators)) {
      throw badInput("--slow names a node that there is not.");
    } else if (starved < 0 || starved > 1 || !stall.isPositive()) {
      throw badInput("--starved is a share, such as 0.1, and --stall is above zero.");
    } else if ((!faults.isEmpty() || afterKill != null) && scenario.resendMicros == 0) {
      throw badInput("With faults, clients must resend.");
    }
    var kinds = EnumSet.noneOf(Nemesis.Fault.class);
    for (String name : faults) {
      List<Nemesis.Fault> named =
          Arrays.stream(Nemesis.Fault.values())
              .filter(
                  it -> name.equals("all") || name.equalsIgnoreCase(it.name().replace('_', '-')))
              .toList();
      if (named.isEmpty()) {
        throw badInput("There is no fault called " + name + ".");
      }
      kinds.addAll(named);
    }
    return kinds;
  }

  private ParameterException badInput(String sentence) {
    return new ParameterException(spec.commandLine(), sentence);
  }

  private void run(Set<Nemesis.Fault> kinds, PrintWriter out) {
    var store = SimulatedStore.inMemory(scenario, !noMonitors);
    Simulation simulation = store.simulation;
    if (traceFrom != null) {
      simulation.after(traceFrom, () -> simulation.traceTo(out::println));
    }
    slow.forEach(id -> simulation.node(id).processor.slowDown(2));
    starveSome(store);
    store.start();
    simulation.runFor(idle);
    var ledger = new Ledger(store);
    ledger.run(ramp.dividedBy(2), 0, 1);
    ledger.run(ramp.dividedBy(2));
    var nemesis = new Nemesis(simulation, kinds);
    nemesis.strikeFor(time, faultGap, longestFault);
    try {
      // After a collapse the audit takes far longer than the measurement.
      out.println("seed " + scenario.seed + ": " + measure(ledger, store, time, detail, out));
      out.flush();
      if (afterKill != null) {
        killHottest(ledger, store, out);
      }
      ledger.audit();
      out.printf(
          Locale.ROOT,
          "seed %d passed, with %d faults. Run %016x%n",
          scenario.seed,
          nemesis.history().size(),
          simulation.fingerprint());
    } finally {
      if (detail) {
        nemesis.history().forEach(out::println);
      }
    }
  }

  private void starveSome(SimulatedStore store) {
    var nodes = new ArrayList<>(store.nodes());
    Collections.shuffle(nodes, new SplittableRandom(scenario.seed));
    for (SimulatedNode node : nodes.subList(0, (int) Math.round(starved * nodes.size()))) {
      node.processor.starve(STARVED_SHARE, stall, store.simulation.nowMicros());
    }
  }

  private void killHottest(Ledger ledger, SimulatedStore store, PrintWriter out) {
    store.leaderOf(ledger.hottestShard()).ifPresent(node -> node.crash(Crash.INTACT_DISK));
    for (Duration since = SLICE; since.compareTo(afterKill) <= 0; since = since.plus(SLICE)) {
      String figures = measure(ledger, store, SLICE, false, out);
      out.println("  until " + since.toMillis() + " ms after the kill: " + figures);
      out.flush();
    }
  }

  private static String measure(
      Ledger ledger, SimulatedStore store, Duration time, boolean detail, PrintWriter out) {
    Meter meter = store.simulation.meter;
    meter.reset();
    double[] before = busyMicrosOf(store.nodes());
    long commitsBefore = ledger.commits;
    long resendsBefore = ledger.resends;
    ledger.resetWaits();
    meter.count();
    ledger.run(time);
    meter.stop();
    double micros = (double) Simulation.microsOf(time);
    double commits = (double) (ledger.commits - commitsBefore);
    double each = Math.max(1, commits);
    double[] busy = busyMicrosOf(store.nodes());
    Arrays.setAll(busy, id -> 100 * (busy[id] - before[id]) / micros);
    if (detail) {
      meter.print(out, each, true);
      out.println("The busiest nodes: " + busiestOf(busy));
    }
    Arrays.sort(busy);
    return String.format(
        Locale.ROOT,
        "%.0f commits/s, p50 %.1f ms, p99 %.1f, most %.1f. A commit: %.2f resends, %.1f messages,"
            + " %.1f packets, %.0f steps. Cores: median %.0f%% busy, most %.0f%%",
        commits * 1e6 / micros,
        ledger.waits.getValueAtPercentile(50) / 1e3,
        ledger.waits.getValueAtPercentile(99) / 1e3,
        ledger.waits.getMaxValue() / 1e3,
        (double) (ledger.resends - resendsBefore) / each,
        meter.encoding.total().count / each,
        meter.counts.named("packets").count / each,
        meter.counts.named("steps").count / each,
        busy[busy.length / 2],
        busy[busy.length - 1]);
  }

  private static String busiestOf(double[] busy) {
    return IntStream.range(0, busy.length)
        .boxed()
        .sorted(Comparator.comparingDouble(id -> -busy[id]))
        .limit(LISTED_NODES)
        .map(id -> id + " at " + Math.round(busy[id]) + "%")
        .collect(Collectors.joining(", "));
  }

  private static double[] busyMicrosOf(List<SimulatedNode> nodes) {
    return nodes.stream().mapToDouble(node -> node.processor.busyMicros()).toArray();
  }
}
