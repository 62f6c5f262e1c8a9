package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.node.ChangeReport;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags of every verb that reshards, and what those verbs do alike. */
final class ChangeOptions {
  /** A new leader or replica takes a moment to show. */
  private static final Duration SETTLING = Duration.ofSeconds(5);

  /** Nodes follow a change up within a second, unless they are cut off. */
  private static final Duration FOLLOW_UP = Duration.ofSeconds(30);

  private static final Duration POLL = Duration.ofMillis(50);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Mixin private TargetOptions target;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "1h",
      description = "Stops waiting, with exit code 3. The change goes on. Default: 1h.")
  private Duration timeout;

  @Option(names = "--json", description = "Prints the outcome as one JSON document.")
  private boolean json;

  TargetOptions target() {
    return target;
  }

  Optional<LocalCluster> local() {
    return target.local();
  }

  /** Returns once the change has been made, and says so. */
  int make(List<?> words, Function<ChangeReport, String> sentence) throws InterruptedException {
    return make(words, sentence, ClusterProgress::ofChanges);
  }

  int make(
      List<?> words,
      Function<ChangeReport, String> sentence,
      Function<ClusterSnapshot, Optional<String>> news)
      throws InterruptedException {
    return make(words, sentence, news, _ -> Optional.empty());
  }

  /** The same for a change that nodes must follow up. Their {@code remainder} is a clause. */
  int make(
      List<?> words,
      Function<ChangeReport, String> sentence,
      Function<ClusterSnapshot, Optional<String>> news,
      Function<ClusterSnapshot, Optional<String>> remainder)
      throws InterruptedException {
    ClusterSnapshot before = ClusterSnapshot.of(target.config());
    ChangeReport changeReport;
    try (var _ =
        new Progress(
            spec.commandLine().getErr(), () -> news.apply(ClusterSnapshot.of(before.config())))) {
      changeReport = new ChangeSubmission(words, target.secret()).put(before, timeout);
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(changeReport));
    }
    ChangeSubmission.requireDone(changeReport);
    awaitSettled(before, remainder);
    if (!json) {
      out.println(sentence.apply(changeReport));
    }
    return Exit.HELD;
  }

  /**
   * Waits until nothing remains, and for a moment until each shard that has changed has a leader
   * and its running replicas all count.
   */
  private static void awaitSettled(
      ClusterSnapshot before, Function<ClusterSnapshot, Optional<String>> remainder)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(FOLLOW_UP);
    for (Instant settled = Instant.now().plus(SETTLING); ; Thread.sleep(POLL)) {
      ClusterSnapshot now = ClusterSnapshot.of(before.config());
      Optional<String> left = remainder.apply(now);
      if (left.isPresent() && Instant.now().isAfter(deadline)) {
        throw new Exit(Exit.INCONCLUSIVE, "the change was made, but " + left.get() + ".");
      } else if (left.isEmpty()
          && (now.hasSettledSince(before.atlas()) || Instant.now().isAfter(settled))) {
        return;
      }
    }
  }
}
