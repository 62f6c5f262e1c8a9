package dev.piecewise.store.proof.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ReplyShape;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RespReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A real connection and coordinator reply within 2 s of a call's becoming the next, whatever the
 * pipeline holds and however slowly the shards answer. Time is virtual.
 */
class ReplyTimeTest {
  private static final int SEEDS = 20;
  private static final int SHARDS = 4;
  private static final ShardMap MAP =
      ShardMap.even(IntStream.range(0, SHARDS).mapToObj(_ -> List.of(1)).toList());

  @ParameterizedTest(name = "{0} calls at once, {1} of them reads, on {2} keys; {3} are copies")
  @CsvSource({
    "2000, 0.02, 1000, 0.3",
    "400, 0.05, 64, 0",
    "80, 0.8, 200, 0",
    "80, 0.5, 16, 0.3",
    "200, 0.9, 1000, 0.3"
  })
  void everyReplyIsOnTime(int depth, double reads, int keys, double copies) {
    for (int seed = 0; seed < SEEDS; seed++) {
      var scene = new Scene(seed, copies);
      for (int burst = 0; burst < 10; burst++) {
        scene.changePace();
        scene.fillPipeline(depth, reads, keys);
        scene.processors.runFor((long) scene.random.nextInt(1, 8) * scene.random.nextInt(500));
      }
      scene.processors.runFor(2_000L * depth);

      assertThat(scene.sentMicros).as("unanswered with seed %d", seed).isEmpty();
      assertThat(scene.longestMicros).as("seed %d", seed).isBetween(1L, 2_000_000L);
    }
  }

  @Test
  void theNextReadDoesNotWaitForThePlacesOfLaterOnes() {
    var scene = new Scene(0, 0);
    scene.voteMicros = shard -> shard == 0 ? 10_000 : 1_400_000;
    scene.send(Scene.addTo(keyOf(0), Stream.of(keyOf(0))));
    scene.send(Scene.read(Stream.of(keyOf(0))));
    scene.send(Scene.addTo(keyOf(1), Stream.of(keyOf(1), keyOf(2))));
    for (int read = 0; read < 16; read++) {
      String suffix = Integer.toString(read);
      scene.send(Scene.read(Stream.of(2, 3).map(shard -> keyOf(shard, suffix))));
    }

    scene.processors.runFor(Duration.ofMinutes(1).toMillis());

    assertThat(scene.sentMicros).isEmpty();
    assertThat(scene.longestMicros).isBetween(1L, 2_000_000L);
  }

  /** B248. */
  @Test
  void norIsItRefusedForTheTransactionsBehindIt() {
    var scene = new Scene(0, 0);
    scene.voteMicros = _ -> 300_000;
    scene.send(Scene.addTo(keyOf(0), Stream.of(keyOf(0))));
    scene.send(Scene.read(Stream.of(keyOf(0), keyOf(0, "b"))));
    for (int later = 0; later < 2_000; later++) {
      scene.send(Scene.addTo(keyOf(0, "id" + later), Stream.of(keyOf(0, "c"))));
    }

    scene.processors.runFor(Duration.ofMinutes(10).toMillis());

    assertThat(scene.replies).hasSize(2_002).noneMatch(RespReply.Problem.class::isInstance);
  }

  /** B249. The write comes last, so the others have begun before any has run. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 1})
  void behindAFailureAPipelineWithAWriteEndsWithinThreeSeconds(double reads) {
    int failed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var scene = new Scene(seed, 0);
      scene.changePace();
      scene.fillPipeline(400, reads, 16);
      scene.send(new Call.Data(List.of(new Op.Delete(keyOf(0))), ReplyShape.OK));

      scene.processors.runFor(Duration.ofMinutes(20).toMillis());

      assertThat(scene.sentMicros).isEmpty();
      if (scene.firstFailureMicros > 0) {
        failed++;
        assertThat(scene.repliedMicros)
            .as("seed %d", seed)
            .isLessThan(Math.max(3_000_000, scene.firstFailureMicros + 750_000));
      }
    }
    assertThat(failed).isGreaterThan(SEEDS / 4);
  }

  private static Bytes keyOf(int shard) {
    return keyOf(shard, "");
  }

  private static Bytes keyOf(int shard, String suffix) {
    return IntStream.range(0, 1_000)
        .mapToObj(tag -> Bytes.of("{" + tag + "}" + suffix))
        .filter(key -> MAP.ownerOf(Slots.of(key)).shard() == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Plays the socket, and shards whose pace changes at random. */
  private static final class Scene {
    final Processors processors = new Processors(2, 1);
    final Queue<Long> sentMicros = new ArrayDeque<>();
    IntUnaryOperator voteMicros;
    long longestMicros;
    long firstFailureMicros;
    final List<RespReply> replies = new ArrayList<>();

    private final SplittableRandom random;
    private final double copies;
    private final Processors.Host connection;
    private long repliedMicros;

    Scene(int seed, double copies) {
      this.copies = copies;
      random = new SplittableRandom(seed);
      for (int shard = 0; shard < SHARDS; shard++) {
        Ref<Shard.Request> address = Shard.at(1, shard);
        processors.add(shard(shard), address, 0, List.of(address.face()));
      }
      var coordinator = Store.COORDINATOR.at(0);
      var socket = SocketProtocol.SOCKET.at(0, "client");
      processors.add(
          new Coordinator(MAP, CoordinatorSettings.production()),
          coordinator,
          0,
          Coordinator.INTERFACES);
      processors.add(
          (output, _) -> noteReply(((SocketProtocol.Replied) output).reply()),
          socket,
          0,
          List.of(SocketProtocol.SOCKET));
      var real = new Connection(socket, coordinator, ConnectionSettings.STANDARD);
      connection =
          processors.add(
              (message, context) -> {
                real.receive(message, context);
                real.takeEarlierDeadlines(context)
                    .ifPresent(it -> context.send(coordinator.as(Store.DEADLINES), it));
              },
              socket.as(SocketProtocol.CONNECTION),
              0,
              List.of(SocketProtocol.CONNECTION, Store.CLIENT));
    }

    void changePace() {
      int[] longest = new int[SHARDS];
      Arrays.setAll(longest, _ -> random.nextInt(3) == 0 ? random.nextInt(1, 3_000_000) : 20_000);
      voteMicros = shard -> random.nextInt(longest[shard]);
    }

    void fillPipeline(int depth, double reads, int keys) {
      while (sentMicros.size() < depth) {
        Stream<Bytes> some =
            random.ints(0, keys).distinct().limit(random.nextInt(1, 4)).mapToObj(Scene::key);
        send(random.nextDouble() < reads ? read(some) : addTo(key(random.nextInt()), some));
      }
    }

    void send(Call call) {
      sentMicros.add(processors.nowMicros);
      connection.post(new SocketProtocol.Calls(List.of(call), processors.nowMicros / 1_000), 0);
    }

    static Call read(Stream<Bytes> keys) {
      return new Call.Data(keys.<Op>map(Op.Get::new).toList(), ReplyShape.FIRST_VALUE);
    }

    static Call addTo(Bytes id, Stream<Bytes> keys) {
      List<Op> adds = keys.<Op>map(key -> new Op.Add(key, 1)).toList();
      return new Call.Concurrent(new Command.RunOnce(id, Command.RunOnce.NO_DEADLINE, adds));
    }

    private static Bytes key(int number) {
      return Bytes.of("k" + number);
    }

    private void noteReply(RespReply reply) {
      long nextSinceMicros = Math.max(sentMicros.remove(), repliedMicros);
      repliedMicros = processors.nowMicros;
      replies.add(reply);
      if (firstFailureMicros == 0 && reply instanceof RespReply.Problem) {
        firstFailureMicros = repliedMicros;
      }
      longestMicros = Math.max(longestMicros, repliedMicros - nextSinceMicros);
    }

    private Machine<Object> shard(int shard) {
      var client = Store.COORDINATOR.at(0).as(Shard.CLIENT);
      return (request, context) -> {
        Shard.Reply reply =
            switch (request) {
              case Shard.Read read -> vote(read.attempt(), read.part());
              case Shard.JointRead joint -> vote(joint.read().attempt(), joint.read().part());
              case Shard.Prepare prepare -> vote(prepare.attempt(), prepare.part());
              case Shard.Withdraw(AttemptId attempt, int slot, _) ->
                  new Shard.Voted(attempt, slot, Vote.Refused.CONFLICT, LogDependency.startOf(0));
              default -> new Shard.Leader(shard, 1, 1);
            };
        processors.after(
            reply instanceof Shard.Voted ? voteMicros.applyAsInt(shard) : 0,
            () -> context.send(client, reply));
      };
    }

    private Shard.Voted vote(AttemptId attempt, Subtransaction part) {
      Vote vote =
          part.claim().isPresent() && random.nextDouble() < copies
              ? new Vote.Known(part.claim().get().outcome())
              : new Vote.Yes(part.ops().stream().map(this::resultOf).toList());
      return new Shard.Voted(attempt, part.slot(), vote, LogDependency.startOf(0));
    }

    private OpResult resultOf(Op op) {
      return switch (op) {
        case Op.Get _ -> new OpResult.Value(Optional.empty());
        case Op.Version _ -> new OpResult.Count(random.nextInt(2));
        default -> OpResult.DONE;
      };
    }
  }
}
