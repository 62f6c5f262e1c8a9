package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.Json;
import dev.piecewise.store.server.node.WitnessAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Has nodes take a step of {@link WitnessAdmin}. */
record WitnessRequests(ClusterConfig config, ClusterSecret secret) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Asks all of these nodes at once, and returns the problem of each that has one. */
  SortedMap<Integer, String> askAll(Collection<Integer> nodes, IntFunction<List<?>> step) {
    var answers = new TreeMap<Integer, CompletableFuture<Optional<String>>>();
    for (int node : nodes) {
      answers.put(
          node,
          CompletableFuture.supplyAsync(
              () -> ask(node, step.apply(node)), Thread::startVirtualThread));
    }
    var problems = new TreeMap<Integer, String>();
    try {
      answers.forEach((node, answer) -> answer.join().ifPresent(it -> problems.put(node, it)));
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof Exit exit ? exit : failure;
    }
    return problems;
  }

  private Optional<String> ask(int node, List<?> step) {
    List<String> command =
        Stream.concat(Stream.of("PIECEWISE", "WITNESS"), step.stream().map(Object::toString))
            .toList();
    try (var client = Operators.connect(config, node, secret, TIMEOUT)) {
      Reply reply = client.call(command);
      return reply instanceof Reply.Bulk(String json)
          ? Optional.ofNullable(Json.readReply(json, WitnessAdmin.Outcome.class).problem())
          : Optional.of("it answered " + reply);
    } catch (IOException _) {
      return Optional.of("it has stopped answering");
    }
  }
}
