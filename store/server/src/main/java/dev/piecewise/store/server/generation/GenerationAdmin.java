package dev.piecewise.store.server.generation;

import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.server.generation.GenerationReport.WitnessPosition;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFile;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessForwarding;
import dev.piecewise.store.server.witness.WitnessRedirect;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Carries out, on one node, the steps by which {@code recover} begins a generation. WITNESS is
 * answered with a {@link WitnessPosition}, and each other with a {@link GenerationReport}, which
 * shows whether the step has fitted the node's state.
 *
 * <pre>
 * PIECEWISE GENERATION STATE
 * PIECEWISE GENERATION WITNESS location
 * PIECEWISE GENERATION PREPARE parent seen id
 * PIECEWISE GENERATION REDIRECT location seen id  if that is not the witness that the node uses
 * PIECEWISE GENERATION RECORD location seen id    if the witness is still of generation seen
 * PIECEWISE GENERATION ENTER id
 * </pre>
 */
public record GenerationAdmin(
    NodeGeneration generation,
    NodeLease lease,
    PeerStarts peerStarts,
    WitnessPoller poller,
    WitnessAccess access,
    WitnessForwarding forwarding,
    WitnessRedirect redirect) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * Blocks.
   *
   * @throws IllegalArgumentException if the words name no step, or the witness is out of reach
   */
  public Record answer(List<String> words) {
    String step = words.isEmpty() ? "" : words.getFirst().toUpperCase(Locale.ROOT);
    if (step.equals("WITNESS") && words.size() == 2) {
      return on(words.get(1), folder -> positionOf(words.get(1), folder));
    } else if (step.equals("PREPARE") && words.size() == 4) {
      generation.prepare(idIn(words.get(1)), Long.parseLong(words.get(2)), idIn(words.get(3)));
      carryMarkInto(idIn(words.get(3)));
    } else if (step.equals("REDIRECT") && words.size() == 4) {
      redirectTo(words.get(1), idIn(words.get(3)));
    } else if (step.equals("RECORD") && words.size() == 4) {
      long seen = Long.parseLong(words.get(2));
      long id = idIn(words.get(3));
      if (isPending(id) && on(words.get(1), folder -> record(folder, seen, id))) {
        generation.learn(id);
      }
    } else if (step.equals("ENTER") && words.size() == 2) {
      long id = idIn(words.get(1));
      if (isPending(id)) {
        generation.learn(id);
      }
      if (generation.state().current().id() == id) {
        lease.fence().vouchFor();
      }
    } else if (!step.equals("STATE")) {
      throw new IllegalArgumentException(
          "GENERATION takes STATE, WITNESS, PREPARE, REDIRECT, RECORD or ENTER");
    }
    return new GenerationReport(generation.state(), poller.location(), generation.hasMoved());
  }

  /** A new generation has no record until its directory serves, and a survivor may restart. */
  private void carryMarkInto(long id) {
    if (!isPending(id)
        || lease.fence().isReplaced()
        || lease.fence().ownMark().isEmpty()
        || poller.location().equals(Witness.NONE)) {
      return;
    }
    try {
      var _ =
          on(
              poller.location(),
              it -> it.carry(lease.fence().ownMark().orElseThrow(), generation.ofWitness(), id));
    } catch (IllegalArgumentException _) {
      // The witness may be what is lost. After a restart, this disk is then taken for an old one.
    }
  }

  private void redirectTo(String location, long id) {
    if (!isPending(id) || lease.fence().isReplaced() || generation.state().isSuperseded()) {
      return;
    }
    try {
      redirect.prepare(id, location);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    var _ =
        lease
            .fence()
            .ownMark()
            .map(
                mark ->
                    on(
                        location,
                        folder -> {
                          folder.carryFromElsewhere(mark, id);
                          return mark;
                        }));
  }

  private boolean isPending(long id) {
    return generation.state().pending().contains(id);
  }

  private static long idIn(String word) {
    return Generation.requireId(Long.parseLong(word));
  }

  private WitnessPosition positionOf(String location, WitnessFolder folder) throws IOException {
    if (!folder.isClaimed()) {
      return WitnessPosition.UNCLAIMED;
    }
    WitnessFile.Name latest = folder.latestName();
    return new WitnessPosition(latest.generation(), latest.index(), successorOf(location, folder));
  }

  /** A new generation needs nothing of the last record, so one that is damaged does not stop it. */
  private String successorOf(String location, WitnessFolder folder) {
    try {
      return forwarding.successorOf(location, folder).orElse(Witness.NONE);
    } catch (IOException _) {
      return Witness.NONE;
    }
  }

  private static boolean record(WitnessFolder folder, long seen, long id) throws IOException {
    return seen == WitnessPosition.UNCLAIMED.generation()
        ? folder.claimForRecovery(id)
        : folder.isClaimed() && folder.beginAfter(seen, id);
  }

  private <T> T on(String location, WitnessAccess.Operation<T> operation) {
    try {
      return access
          .submit(location, operation)
          .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException failure) {
      throw new IllegalArgumentException(WitnessAccess.explain(failure), failure);
    }
  }
}
