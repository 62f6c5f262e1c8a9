package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real participants on steady tables, with the least coordinator that can drive them. */
final class SimulatedStore implements Machine<Object> {
  static final Ref<Shard.Reply> SELF = Shard.CLIENT.at(1_000);

  final Simulation simulation;
  final List<SteadyTable> tables = new ArrayList<>();

  /** The hints and the answers to surveys, in the order they came. */
  final List<Shard.Reply> otherReplies = new ArrayList<>();

  final List<Resharding.Report> reports = new ArrayList<>();

  long retries;

  /** From the last order to split until its report; and the longest wait in that time, or after. */
  long splitMicros;

  long longestWaitMicros;

  private final ShardMap founding;
  private final ParticipantSettings participantSettings;
  private final Pace pace;
  private ShardMap map;
  private Resharding.Split order;
  private Ref<Resharding.Order> splitter;
  private long splitAtMicros = Long.MAX_VALUE;
  private final Map<AttemptId, Try> tries = new LinkedHashMap<>();
  private final Map<AttemptId, List<LogDependency>> positions = new HashMap<>();

  private long attempts;
  private long lagMillis;

  /** One attempt or read; a read has no age. */
  private record Try(
      List<Subtransaction> parts,
      TransactionAge age,
      Map<Integer, Vote> votes,
      Consumer<List<Vote>> answer) {
    Try(List<Subtransaction> parts, TransactionAge age, Consumer<List<Vote>> answer) {
      this(parts, age, new LinkedHashMap<>(), answer);
    }
  }

  SimulatedStore(
      int shards, Map<Bytes, VersionedValue> cells, ParticipantSettings participantSettings) {
    this(shards, cells, participantSettings, Pace.STEADY);
  }

  SimulatedStore(
      int shards,
      Map<Bytes, VersionedValue> cells,
      ParticipantSettings participantSettings,
      Pace pace) {
    this.pace = pace;
    simulation = new Simulation(pace);
    int follower = Simulation.FIRST_FOLLOWER;
    map =
        ShardMap.even(
            IntStream.range(0, shards)
                .mapToObj(it -> List.of(it, follower, follower + 1))
                .toList());
    founding = map;
    this.participantSettings = participantSettings;
    var own =
        IntStream.range(0, shards).mapToObj(_ -> new HashMap<Bytes, VersionedValue>()).toList();
    cells.forEach((key, versionedValue) -> own.get(shardOf(key)).put(key, versionedValue));
    for (int shard = 0; shard < shards; shard++) {
      add(shard, Participant.rowsOf(own.get(shard)));
    }
    simulation.add(this, SELF, List.of(Shard.CLIENT, Resharding.DIRECTOR));
  }

  /** Has the slots from this one up handed to a new shard, on a node of its own. */
  void split(int at) {
    int parent = map.ownerOf(at).shard();
    var child = new ShardMap.Owner(tables.size(), List.of(tables.size()), ShardMap.FOUNDING);
    add(child.shard(), Map.of());
    splitAtMicros = simulation.nowMicros();
    order = new Resharding.Split(tables.size(), at, child, SELF.as(Resharding.DIRECTOR));
    splitter = Resharding.at(parent, parent);
    repeatSplit();
  }

  /** Each shard's first leader finds what was committed. */
  void restartAll() {
    List<SteadyTable> before = List.copyOf(tables);
    tables.clear();
    before.forEach(table -> add(tables.size(), table.rows));
  }

  void repeatSplit() {
    context().send(splitter, order);
  }

  void callSplitOff() {
    context()
        .send(
            splitter,
            new Resharding.CancelSplit(order.epoch(), order.child().shard(), order.director()));
  }

  void callOff(int parent, long epoch, int child) {
    var order = new Resharding.CancelSplit(epoch, child, SELF.as(Resharding.DIRECTOR));
    context().send(Resharding.at(parent, parent), order);
  }

  int shardOf(Bytes key) {
    return map.ownerOf(Slots.of(key)).shard();
  }

  /** A transaction's part for each shard. */
  List<Subtransaction> cut(Optional<Subtransaction.IdClaim> claim, List<Op> ops) {
    var byShard = new LinkedHashMap<Integer, List<Op>>();
    int claimant = claim.map(it -> shardOf(it.id())).orElse(-1);
    ops.forEach(op -> byShard.computeIfAbsent(shardOf(op.key()), _ -> new ArrayList<>()).add(op));
    claim.ifPresent(_ -> byShard.putIfAbsent(claimant, List.of()));
    var parts = new ArrayList<Subtransaction>();
    byShard.forEach(
        (shard, own) -> parts.add(new Subtransaction(claim.filter(_ -> shard == claimant), own)));
    return parts;
  }

  /** Retries conflicts under the same age, and gives the votes of the last attempt. */
  void transact(List<Subtransaction> parts, Consumer<List<Vote>> answer) {
    transact(parts, context().clockMillis() + lagMillis, answer);
  }

  /** The same for a coordinator with another clock. */
  void transact(List<Subtransaction> parts, long bornMillis, Consumer<List<Vote>> answer) {
    prepare(new Try(parts, new TransactionAge(bornMillis, attempts), timed(answer)));
  }

  void read(Subtransaction subtransaction, Consumer<List<Vote>> answer) {
    AttemptId attemptId = nextAttempt();
    tries.put(attemptId, new Try(List.of(subtransaction), null, timed(answer)));
    send(subtransaction.slot(), new Shard.Read(attemptId, subtransaction, SELF));
  }

  /** Runs a part by itself, and waits for its vote. */
  Vote run(Subtransaction subtransaction) {
    var votes = new ArrayList<Vote>();
    transact(List.of(subtransaction), votes::addAll);
    simulation.runFor(Duration.ofMillis(10));
    return votes.getFirst();
  }

  Vote run(Op... ops) {
    return run(Subtransaction.of(ops));
  }

  /** Who the first shard says that its leader is. */
  int probe() {
    send(0, new Shard.Probe(SELF));
    simulation.runFor(Duration.ofMillis(10));
    return ((Shard.Leader) otherReplies.removeLast()).leader();
  }

  void beginScan(long cursor, int limit) {
    send(0, new Shard.Scan(nextAttempt(), cursor, limit, SELF));
  }

  /** Asks again until it is answered, as a coordinator would. */
  Shard.Keys scanRange(Bytes prefix, long cursor, int limit) {
    var scan = new Shard.Scan(nextAttempt(), cursor, limit, SELF, Optional.of(prefix));
    otherReplies.clear();
    for (int tries = 0; tries < 100 && otherReplies.isEmpty(); tries++) {
      send(scan.slot(), scan);
      simulation.runFor(Duration.ofMillis(50));
    }
    return (Shard.Keys) otherReplies.removeLast();
  }

  Shard.Keys scan(long cursor, int limit) {
    beginScan(cursor, limit);
    simulation.runFor(Duration.ofMillis(10));
    return (Shard.Keys) otherReplies.removeLast();
  }

  @Override
  public void receive(Object reply, Context context) {
    switch (reply) {
      case Shard.Voted(AttemptId attemptId, int slot, Vote vote, LogDependency position) ->
          heard(attemptId, slot, vote, position);
      case Shard.Rerouted(ShardMap.Range route) -> reroute(route);
      case Shard.ClockHint(long millis) ->
          lagMillis = Math.max(lagMillis, millis - context.clockMillis());
      case Resharding.Report report -> {
        reports.add(report);
        splitMicros = simulation.nowMicros() - splitAtMicros;
      }
      default -> otherReplies.add((Shard.Reply) reply);
    }
  }

  private void heard(AttemptId attemptId, int slot, Vote vote, LogDependency position) {
    Try current = tries.get(attemptId);
    if (current == null) {
      return;
    }
    current.votes().put(slot, vote);
    positions.computeIfAbsent(attemptId, _ -> new ArrayList<>()).add(position);
    if (vote instanceof Vote.No || current.votes().size() == current.parts().size()) {
      tries.remove(attemptId);
      List<LogDependency> dependencies = positions.remove(attemptId);
      if (current.parts().size() > 1) {
        boolean commit = current.votes().values().stream().allMatch(Vote.Yes.class::isInstance);
        current
            .parts()
            .forEach(
                subtransaction ->
                    send(subtransaction.slot(), new Shard.Decide(attemptId, commit, dependencies)));
      }
      if (vote == Vote.Refused.CONFLICT) {
        retries++;
        prepare(new Try(current.parts(), current.age(), current.answer()));
      } else {
        current.answer().accept(List.copyOf(current.votes().values()));
      }
    }
  }

  private void prepare(Try next) {
    AttemptId attemptId = nextAttempt();
    tries.put(attemptId, next);
    next.parts().forEach(subtransaction -> ask(attemptId, next, subtransaction));
  }

  private void reroute(ShardMap.Range route) {
    if (map.with(route).equals(map)) {
      return;
    }
    map = map.with(route);
    tries.forEach(
        (attemptId, current) ->
            current.parts().stream()
                .filter(subtransaction -> route.slots().contains(subtransaction.slot()))
                .forEach(subtransaction -> ask(attemptId, current, subtransaction)));
  }

  private void ask(AttemptId attemptId, Try current, Subtransaction subtransaction) {
    List<Integer> slots = current.parts().stream().map(Subtransaction::slot).toList();
    Optional<Bytes> id =
        current.parts().stream()
            .filter(other -> !other.equals(subtransaction))
            .flatMap(other -> other.claim().stream())
            .map(Subtransaction.IdClaim::id)
            .findFirst();
    send(
        subtransaction.slot(),
        current.age() == null
            ? new Shard.Read(attemptId, subtransaction, SELF)
            : new Shard.Prepare(attemptId, current.age(), slots, subtransaction, SELF, id, false));
  }

  private Consumer<List<Vote>> timed(Consumer<List<Vote>> answer) {
    long began = simulation.nowMicros();
    return votes -> {
      if (began >= splitAtMicros) {
        longestWaitMicros = Math.max(longestWaitMicros, simulation.nowMicros() - began);
      }
      answer.accept(votes);
    };
  }

  private void add(int shard, Map<Bytes, ?> rows) {
    Ref<?> address = Shard.at(shard, shard);
    tables.add(new SteadyTable(rows, pace, shard));
    simulation.add(tables.getLast(), address.as(Table.REPLICA), List.of(Table.REPLICA));
    simulation.add(
        new Participant(founding, shard, participantSettings), address, Participant.INTERFACES);
  }

  private AttemptId nextAttempt() {
    return new AttemptId(context().clockMillis() / 1_000, 0, attempts++);
  }

  private void send(int slot, Shard.Request request) {
    int shard = map.ownerOf(slot).shard();
    context().send(Shard.at(shard, shard), request);
  }

  private Context context() {
    return simulation.contextOf(SELF);
  }
}
