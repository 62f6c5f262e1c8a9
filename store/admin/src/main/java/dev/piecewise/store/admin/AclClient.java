package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.frontend.acl.AclReport;
import dev.piecewise.store.frontend.acl.AclReport.State;
import dev.piecewise.store.frontend.acl.AclService;
import dev.piecewise.store.frontend.acl.GuardList;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs subcommands of ACL through whichever node reaches the directory. A change keeps its id and
 * its fence from node to node, so it is made once, and a late copy undoes no later change.
 */
final class AclClient {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final ClusterConfig config;
  private final ClusterSecret secret;
  private final SecureRandom ids = new SecureRandom();

  /** The one that last answered is first. */
  private final Deque<Integer> nodes;

  AclClient(ClusterSnapshot cluster, ClusterSecret secret) {
    config = cluster.config();
    this.secret = secret;
    nodes = new ArrayDeque<>(cluster.reports().keySet());
  }

  /** Ends the verb unless it is {@code DONE} or {@code UNWITNESSED}. */
  AclReport run(List<String> words) throws InterruptedException {
    if (words.getFirst().equals(AclService.GUARD)) {
      throw mistake("guards have a subcommand of their own: see guard --help");
    }
    return run(words, words.getFirst().matches("(?i)SETUSER|DELUSER"));
  }

  /** The same for a guard. */
  AclReport setGuard(String pattern, boolean guarded) throws InterruptedException {
    return run(List.of(AclService.GUARD, guarded ? "ADD" : "REMOVE", pattern), true);
  }

  GuardList guards() throws InterruptedException {
    List<String> lines = run(List.of(AclService.GUARD, "LIST"), false).lines();
    return new GuardList(Long.parseLong(lines.getFirst()), lines.subList(1, lines.size()));
  }

  private AclReport run(List<String> words, boolean changes) throws InterruptedException {
    Instant deadline = Instant.now().plus(LIMIT);
    AclReport report;
    do {
      report =
          insist(List.of("CHECK"), words, deadline)
              .orElseThrow(
                  () ->
                      new Exit(
                          Exit.INCONCLUSIVE,
                          "the directory did not answer in time, and nothing has changed: see"
                              + " status."));
      if (changes && report.state() == State.DONE) {
        var step = List.of("APPLY", Long.toString(ids.nextLong()), report.lines().getFirst());
        report =
            insist(step, words, deadline)
                .filter(it -> it.state() != State.FORGOTTEN)
                .orElseThrow(
                    () ->
                        new Exit(
                            Exit.INCONCLUSIVE,
                            "no outcome came in time. The change may yet be made: see status."));
      }
    } while (report.state() == State.OVERTAKEN);
    if (report.state() == State.MISTAKEN) {
      throw mistake(report.lines().getFirst());
    }
    return report;
  }

  private Optional<AclReport> insist(List<String> step, List<String> words, Instant deadline)
      throws InterruptedException {
    List<String> command =
        Stream.of(List.of("PIECEWISE", "ACL"), step, words).flatMap(List::stream).toList();
    while (Instant.now().isBefore(deadline)) {
      Optional<AclReport> report = askFirstNode(command).filter(it -> it.state() != State.PENDING);
      if (report.isPresent()) {
        return report;
      } else if (nodes.isEmpty()) {
        throw mistake("the nodes run an earlier release: use that release's acl");
      }
      nodes.addLast(nodes.removeFirst());
      Thread.sleep(PAUSE);
    }
    return Optional.empty();
  }

  private Optional<AclReport> askFirstNode(List<String> command) {
    try (var client = Operators.connect(config, nodes.getFirst(), secret, Operators.SILENCE)) {
      switch (client.call(command)) {
        case Reply.Bulk(String json) -> {
          return Optional.of(Json.readReply(json, AclReport.class));
        }
        case Reply.Failure(String text) when text.startsWith("ERR PIECEWISE takes") ->
            nodes.removeFirst();
        case Reply.Failure(String text) when text.matches("ERR (request|argument) .*") ->
            throw mistake(text);
        default -> {}
      }
    } catch (IOException _) {
      // Another node may answer.
    }
    return Optional.empty();
  }

  private static Exit mistake(String text) {
    return new Exit(Exit.BAD_INPUT, text.replaceFirst("^ERR ", "").replaceFirst("\\.?$", "."));
  }
}
