package dev.piecewise.store.server.node;

import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.server.generation.GenerationAdmin;
import dev.piecewise.store.server.generation.NodeGeneration;
import dev.piecewise.store.server.generation.NodeLease;
import dev.piecewise.store.server.generation.PeerStarts;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFolder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the steps of {@code witness} and {@code resume} on one node.
 *
 * <pre>
 * PIECEWISE WITNESS RESERVE location
 * PIECEWISE WITNESS CHECK location
 * PIECEWISE WITNESS RESUME start epoch
 * </pre>
 */
public final class WitnessAdmin {
  private static final Logger log = LoggerFactory.getLogger(WitnessAdmin.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** The answer to each step. The problem is a clause, and null if the step was taken. */
  public record Outcome(String problem) {
    private static final Outcome DONE = new Outcome(null);
  }

  private final Node node;
  private final WitnessAccess access;
  private final NodeGeneration generation;
  private final NodeLease lease;
  private final PeerStarts peerStarts;

  WitnessAdmin(Node node, WitnessAccess access, GenerationAdmin generations) {
    lease = generations.lease();
    generation = generations.generation();
    peerStarts = generations.peerStarts();
    this.node = node;
    this.access = access;
  }

  /**
   * Never blocks.
   *
   * @throws IllegalArgumentException if the words name no step
   */
  CompletableFuture<Outcome> answer(List<String> words) {
    String step = words.isEmpty() ? "" : words.getFirst().toUpperCase(Locale.ROOT);
    if (step.equals("RESERVE") && words.size() == 2) {
      String location = words.getLast();
      return agent()
          .thenCompose(
              agent -> use(location, folder -> reserve(folder, location.equals(agent.witness()))));
    } else if (step.equals("CHECK") && words.size() == 2) {
      String location = words.getLast();
      return agent()
          .thenCompose(
              agent -> use(location, folder -> check(folder, location.equals(agent.witness()))));
    } else if (step.equals("RESUME") && words.size() == 3) {
      return resume(
          new DirectoryProtocol.Resume(Long.parseLong(words.get(1)), Long.parseLong(words.get(2))));
    }
    throw new IllegalArgumentException("WITNESS takes RESERVE, CHECK or RESUME");
  }

  /**
   * Blocks. The directory's leader meets the witness's problems each second, and others at their
   * start.
   */
  DiskReport report(NodeAgent.Status agent) {
    Optional<String> directoryProblem =
        node.inspect(
                DirectoryProtocol.directoryAt(node.id()),
                PlacementDirectory.class,
                PlacementDirectory::witnessProblem)
            .exceptionally(_ -> Optional.empty())
            .join();
    return new DiskReport(
        agent.disk(),
        agent.start(),
        agent.witness().equals(Witness.NONE) ? null : access.describe(agent.witness()),
        agent.witnessProblem().or(() -> directoryProblem).orElse(null),
        agent.chart().formerWitnesses().stream().map(access::describe).toList(),
        agent.unrecorded(),
        new DiskReport.Lease(
            lease.awaited(),
            lease.fence().isReplaced() || lease.isContradicted(),
            lease.awaitsProof()));
  }

  /**
   * Any folder but the present witness must be unused. Records of this very founding may be those
   * of a cluster whose folders were copied.
   */
  private Void reserve(WitnessFolder folder, boolean isPresentWitness) throws IOException {
    if (!isPresentWitness || !folder.isClaimed()) {
      folder.reserve(generation.state().current().id());
    }
    return null;
  }

  /**
   * Naming the present witness again changes nothing, so it must be one that the cluster can use. A
   * new one gets the starts that this node has seen, of which the directory may not have heard.
   */
  private Void check(WitnessFolder folder, boolean isPresentWitness) throws IOException {
    long current = generation.state().current().id();
    if (folder.latestName().generation() != current) {
      throw new IOException(folder.path() + " is of another generation");
    }
    if (!isPresentWitness) {
      for (DiskMark mark : peerStarts.marksOf(current)) {
        if (folder.starts(current).stream()
            .noneMatch(it -> it.node() == mark.node() && it.serial() == mark.serial())) {
          folder.carryFromElsewhere(mark, current);
        }
      }
    }
    return null;
  }

  private CompletableFuture<Outcome> use(String location, WitnessAccess.Operation<?> operation) {
    return access
        .submit(location, operation)
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (_, failure) ->
                failure == null ? Outcome.DONE : new Outcome(WitnessAccess.explain(failure)));
  }

  private CompletableFuture<Outcome> resume(DirectoryProtocol.Resume order) {
    return agent()
        .thenApply(
            agent -> {
              if (agent.start() != order.start()) {
                return new Outcome("it has restarted meanwhile");
              } else if (generation.state().isSuperseded()) {
                return new Outcome("a recovery has replaced its generation");
              } else if (agent.disk() == DiskVerdict.WAITING) {
                log.warn("An operator says that this node's disk is current.");
                node.send(
                    DirectoryProtocol.HOST.at(node.id()),
                    lease.missedStarts().isEmpty() ? order : new DirectoryProtocol.Distrust());
              }
              if (!lease.awaited().isEmpty()) {
                log.warn("An operator says that nodes {} are down.", lease.awaited());
              }
              if (lease.awaitsProof()) {
                log.warn("An operator says that no clone has replaced this process.");
              }
              lease.resume();
              return Outcome.DONE;
            });
  }

  private CompletableFuture<NodeAgent.Status> agent() {
    return node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status);
  }
}
