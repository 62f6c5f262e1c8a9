package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Real coordinators, in virtual time, between streams of clients and shards that are only queues.
 * Every request to a shard costs work, a resent one too.
 */
final class Crowd {
  static final int SHARDS = 16;
  private static final int TIMEOUT_MILLIS = 100;
  private static final long COPY_TAG = 0;
  private static final int COORDINATORS = 4;
  private static final int SHARDS_ON_A_PROCESSOR = 4;

  /** For each shard: what a vote costs its processor, and what is added by a lock of its own. */
  final double[] workMillis = new double[SHARDS];

  final double[] lockMillis = new double[SHARDS];

  /** For each shard, the time until which it is dead, and drops what it is sent. */
  final long[] deadUntilMillis = new long[SHARDS];

  /** Links and syncs, which take time but no capacity. */
  double latencyMillis = 3;

  /** For each shard, what its distance adds to that. */
  final double[] fartherMillis = new double[SHARDS];

  /** Added to votes, and not to probes. */
  double syncMillis;

  private final ShardMap map =
      ShardMap.even(IntStream.range(0, SHARDS).mapToObj(List::of).toList());
  private final List<Rig> rigs =
      IntStream.range(0, COORDINATORS).mapToObj(_ -> new Rig(map)).toList();
  private final Bytes[] keys = new Bytes[SHARDS];
  private final double[] processorFreeAt = new double[SHARDS];
  private final double[] lockFreeAt = new double[SHARDS];
  private final PriorityQueue<Mail> mail =
      new PriorityQueue<>(Comparator.comparing(Mail::atMillis));
  private final List<Stream> streams = new ArrayList<>();
  private final Map<Long, Asked> asked = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMillis;
  private long tags;
  private final Deque<Long> awaited = new ArrayDeque<>();

  private record Mail(double atMillis, Rig to, Shard.Reply reply) {}

  private record Asked(Stream stream, long atMillis) {}

  /** Clients that come at a rate, or that keep so many requests open, and the waits they saw. */
  static final class Stream {
    double perSecond;
    int keptOpen;

    /** Whether it sends ids that have committed already. */
    boolean resends;

    /** Whether it sends a copy of each request that has waited for {@link #TIMEOUT_MILLIS}. */
    boolean timesOut;

    final List<Long> served = new ArrayList<>();
    final List<Long> refused = new ArrayList<>();

    /** Null unless it is a connection that loads with TXN calls, which are not patient. */
    private Rig connectedTo;

    private Supplier<List<Integer>> shards;
    private int open;
    private double due;
  }

  /** With transactions of two parts, the cluster commits so many a second at most. */
  Crowd(int capacity) {
    Arrays.fill(workMillis, 1_000.0 * SHARDS / SHARDS_ON_A_PROCESSOR / 2 / capacity);
    for (int number = 0; number < 1_000; number++) {
      Bytes key = Bytes.of("k" + number);
      keys[map.ownerOf(Slots.of(key)).shard()] = key;
    }
  }

  /** Transactions on two of the shards from {@code first} on. */
  Stream spreadFrom(int first) {
    return on(() -> random.ints(first, SHARDS).distinct().limit(2).boxed().toList());
  }

  /** A connection to each coordinator that keeps so many TXN calls open. */
  List<Stream> loadingConnections(int keptOpen) {
    return connections(keptOpen, () -> spreadFrom(0));
  }

  List<Stream> connections(int keptOpen, Supplier<Stream> kind) {
    var connections = new ArrayList<Stream>();
    for (Rig rig : rigs) {
      Stream stream = kind.get();
      stream.keptOpen = keptOpen;
      stream.connectedTo = rig;
      connections.add(stream);
    }
    return connections;
  }

  /** Transactions on one shard and any other. */
  Stream touching(int shard) {
    return on(() -> List.of(shard, (shard + random.nextInt(1, SHARDS)) % SHARDS));
  }

  /** Forgets the waits so far, and lets time pass. */
  void run(double seconds) {
    for (Stream stream : streams) {
      stream.served.clear();
      stream.refused.clear();
    }
    for (long end = nowMillis + (long) (1_000 * seconds); nowMillis < end; nowMillis++) {
      while (!mail.isEmpty() && mail.peek().atMillis() <= nowMillis) {
        Mail next = mail.remove();
        next.to().tell(next.reply());
      }
      streams.forEach(this::offer);
      sendCopies();
      for (Rig rig : rigs) {
        rig.pass(1);
        rig.sent.forEach(sent -> serve(rig, sent.to().node(), sent.message()));
        rig.sent.clear();
        rig.replies.forEach(this::note);
        rig.replies.clear();
        rig.answers.clear();
      }
    }
  }

  static long percentile(List<Long> waits, int percent) {
    return waits.stream().sorted().toList().get((waits.size() - 1) * percent / 100);
  }

  private Stream on(Supplier<List<Integer>> shards) {
    var stream = new Stream();
    stream.shards = shards;
    streams.add(stream);
    return stream;
  }

  private void offer(Stream stream) {
    stream.due += stream.perSecond / 1_000;
    for (; stream.due >= 1 || stream.open < stream.keptOpen; stream.open++) {
      stream.due = Math.max(0, stream.due - 1);
      asked.put(++tags, new Asked(stream, nowMillis));
      if (stream.timesOut) {
        awaited.add(tags);
      }
      send(stream, tags, stream.resends);
    }
  }

  /** A copy only adds work. The waits that count are those of the first tries. */
  private void sendCopies() {
    for (; !awaited.isEmpty(); awaited.remove()) {
      Asked request = asked.get(awaited.peek());
      if (request != null) {
        if (nowMillis - request.atMillis() < TIMEOUT_MILLIS) {
          return;
        }
        send(request.stream(), COPY_TAG, true);
      }
    }
  }

  private void send(Stream stream, long tag, boolean isCopy) {
    List<Op> ops = stream.shards.get().stream().<Op>map(it -> new Op.Add(keys[it], 1)).toList();
    var client = Store.CLIENT.at(9, "client " + streams.indexOf(stream));
    Rig rig =
        stream.connectedTo != null ? stream.connectedTo : rigs.get(random.nextInt(COORDINATORS));
    boolean patient = stream.keptOpen > 0 && stream.connectedTo == null;
    Command command =
        isCopy
            ? new Command.RunOnce(ops.getFirst().key(), Command.RunOnce.NO_DEADLINE, ops)
            : new Command.Run(ops);
    rig.tell(new Store.Request(client, tag, command, patient, Rig.FAR_OFF));
  }

  private void serve(Rig rig, int shard, Object request) {
    if (nowMillis < deadUntilMillis[shard]) {
      if (request instanceof Shard.Prepare) {
        reply(
            rig,
            shard,
            (double) deadUntilMillis[shard],
            new Shard.Leader(shard, shard, Shard.NO_LEADER));
      }
    } else if (request instanceof Shard.Probe) {
      reply(rig, shard, work(shard, 0), new Shard.Leader(shard, shard, shard));
    } else if (request instanceof Shard.Read read) {
      replyKnown(rig, shard, read.attempt(), read.part());
    } else if (request instanceof Shard.Prepare prepare && prepare.part().claim().isPresent()) {
      replyKnown(rig, shard, prepare.attempt(), prepare.part());
    } else if (request instanceof Shard.Prepare prepare) {
      lockFreeAt[shard] = Math.max(lockFreeAt[shard], (double) nowMillis) + lockMillis[shard];
      double doneMillis = Math.max(work(shard, workMillis[shard]), lockFreeAt[shard]);
      var yes = new Vote.Yes(Collections.nCopies(prepare.part().ops().size(), OpResult.DONE));
      reply(
          rig,
          shard,
          doneMillis + syncMillis,
          new Shard.Voted(prepare.attempt(), prepare.part().slot(), yes, Rig.POSITION));
    }
  }

  private void replyKnown(Rig rig, int shard, AttemptId attemptId, Subtransaction subtransaction) {
    var known = new Vote.Known(subtransaction.claim().orElseThrow().outcome());
    reply(
        rig,
        shard,
        work(shard, workMillis[shard]),
        new Shard.Voted(attemptId, subtransaction.slot(), known, Rig.POSITION));
  }

  private double work(int shard, double millis) {
    int processor = shard / SHARDS_ON_A_PROCESSOR;
    processorFreeAt[processor] = Math.max(processorFreeAt[processor], (double) nowMillis) + millis;
    return processorFreeAt[processor];
  }

  private void reply(Rig rig, int shard, double atMillis, Shard.Reply reply) {
    mail.add(new Mail(atMillis + latencyMillis + fartherMillis[shard], rig, reply));
  }

  private void note(Store.Reply reply) {
    if (reply.tag() == COPY_TAG) {
      return;
    }
    Asked request = asked.remove(reply.tag());
    Stream stream = request.stream();
    stream.open--;
    boolean served = reply.answer() instanceof CommandResult.Committed;
    (served ? stream.served : stream.refused).add(nowMillis - request.atMillis());
  }
}
