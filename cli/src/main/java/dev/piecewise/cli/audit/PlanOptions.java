package dev.piecewise.cli.audit;

import dev.piecewise.audit.faults.Fault;
import dev.piecewise.audit.trial.Plan;
import dev.piecewise.store.admin.Exit;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The flags for a {@link Plan}. */
final class PlanOptions {
  /** With the reading back, a run must end before the outcomes of its first ids are forgotten. */
  private static final Duration LONGEST = Duration.ofMinutes(40);

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private Long seed;

  @Option(
      names = "--time",
      paramLabel = "T",
      defaultValue = "60s",
      description = "The least time under load, up to 40m. Each kind of fault strikes in any case.")
  private Duration time;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      completionCandidates = Kinds.class,
      description =
          "none, or some of ${COMPLETION-CANDIDATES}. Default: all that can be had here, or with"
              + " --connect none.")
  private List<String> faults;

  @Option(names = "--count", paramLabel = "N", description = "The least number of faults.")
  private int count;

  /**
   * Faults then strike during changes: in one run, 29 splits and moves went on behind 29 faults
   * (journal/promises-check.md). How many more bugs that finds was not measured. It is off if
   * faults are named, so that only those happen, and with {@code --connect}, since that cluster may
   * be somebody's work. Turn it on for a cluster that may be resharded. See journal/audit-runs.md.
   */
  @Option(
      names = "--churn",
      negatable = true,
      description = "Splits and moves shards behind the faults. Default: unless they are named.")
  private Boolean churn;

  /**
   * Only this judges backups on real processes. It is off since each backup is restored on this
   * machine, which takes seconds and the room for all the cluster's keys. Turn it on after a change
   * to the commit protocol or to backups. See journal/backup.md.
   */
  @Option(names = "--backups", description = "Takes backups all along, and then restores each.")
  private boolean backups;

  @Option(
      names = "--crowds",
      paramLabel = "N",
      description = "Groups of about 30 recorded clients, each on keys of its own.")
  private int crowds = 1;

  @Option(names = "--rate", paramLabel = "N", description = "Ledger transfers offered each second.")
  private int rate = 200;

  @Option(names = "--accounts", paramLabel = "N", description = "The ledger's accounts.")
  private int accounts = 10_000;

  /**
   * Lets the JVMs compile before the first fault; that gain was not measured. It is off since it
   * only lengthens a run that judges answers. Turn it on if the waits matter too. No journal entry
   * covers it.
   */
  @Option(
      names = "--warm-up",
      paramLabel = "T",
      defaultValue = "0s",
      description = "Rising load before the first fault.")
  private Duration warmUp;

  static final class Kinds implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Arrays.stream(Fault.values()).map(Fault::toString).iterator();
    }
  }

  /** A cluster elsewhere may be somebody's work, so nothing is done to it unasked. */
  Plan plan(boolean local) {
    if (time.compareTo(LONGEST) > 0) {
      throw new Exit(Exit.BAD_INPUT, "ids are remembered for an hour, so --time is 40m at most.");
    }
    List<Fault> kinds =
        faults == null
            ? local ? List.of(Fault.values()) : List.of()
            : faults.stream().filter(name -> !name.equals("none")).map(PlanOptions::kind).toList();
    return Exit.onBadInput(
        () ->
            new Plan(
                seed == null ? ThreadLocalRandom.current().nextLong(1L << 48) : seed,
                kinds,
                faults != null,
                churn == null ? local && faults == null : churn,
                backups,
                count,
                time,
                warmUp,
                crowds,
                rate,
                accounts));
  }

  private static Fault kind(String name) {
    return Arrays.stream(Fault.values())
        .filter(fault -> fault.toString().equals(name))
        .findAny()
        .orElseThrow(() -> new Exit(Exit.BAD_INPUT, name + " is no kind of fault (see --help)."));
  }
}
