package dev.piecewise.store.server.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.table.TableReplica;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Answers {@code PIECEWISE CONFIG} and {@code PIECEWISE NODE}, in JSON. Both only look. The work is
 * done on a thread of its own, since reading {@code /proc} would block an event loop.
 */
final class Admin {
  private static final int MOST_WAITING = 64;

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().daemon().name("admin").factory());
  private final ClusterConfig config;
  private final Path folder;
  private final Node node;
  private final List<ShardMap.Owner> shards;

  Admin(ClusterConfig config, Path folder, Node node, List<ShardMap.Owner> shards) {
    this.config = config;
    this.folder = folder;
    this.node = node;
    this.shards = shards;
  }

  CompletableFuture<Bytes> answer(List<Bytes> arguments) {
    String question = arguments.size() == 1 ? arguments.getFirst().utf8() : "";
    return switch (question.toUpperCase(Locale.ROOT)) {
      case "CONFIG" -> inJson(() -> config);
      case "NODE" -> inJson(this::report);
      default -> refusal("PIECEWISE takes one argument: CONFIG or NODE");
    };
  }

  private CompletableFuture<Bytes> inJson(Supplier<Object> value) {
    try {
      return CompletableFuture.supplyAsync(() -> Bytes.of(Json.write(value.get())), thread);
    } catch (RejectedExecutionException _) {
      return refusal("too many PIECEWISE commands are waiting");
    }
  }

  private static CompletableFuture<Bytes> refusal(String reason) {
    return CompletableFuture.failedFuture(new IllegalArgumentException(reason));
  }

  NodeReport report() {
    List<Supplier<NodeReport.Replica>> looks = shards.stream().map(this::lookAt).toList();
    Map<String, Long> marks = node.marks();
    return new NodeReport(
        config.identity(),
        node.id(),
        ProcessHandle.current().pid(),
        folder.toString(),
        marks.getOrDefault("coordinated", 0L),
        marks.getOrDefault("elected", 0L),
        node.isVerified(),
        Usage.now(),
        looks.stream().map(Supplier::get).toList(),
        marks);
  }

  /** Asks a replica's three machines now, and waits for them later. */
  private Supplier<NodeReport.Replica> lookAt(ShardMap.Owner shard) {
    var address = Log.REPLICA.at(node.id(), shard.name());
    var log = node.inspect(address, Replica.class, Replica::status);
    var table = node.inspect(address.as(Table.REPLICA), TableReplica.class, TableReplica::status);
    var votes = node.inspect(address.as(Shard.REPLICA), Participant.class, Participant::status);
    return () ->
        new NodeReport.Replica(
            shard.shard(),
            log.join().term(),
            log.join().leading() && votes.join().serving(),
            log.join().trusted() && !log.join().fetching(),
            table.join().applied(),
            votes.join().undecided());
  }
}
