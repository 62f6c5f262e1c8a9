package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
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
  private final Settings settings;
  private final Pace pace;
  private ShardMap map;
  private Resharding.Split order;
  private Ref<Resharding.Order> splitter;
  private long splitAtMicros = Long.MAX_VALUE;
  private final Map<Attempt, Try> tries = new LinkedHashMap<>();
  private final Map<Attempt, Consumer<Vote>> dated = new HashMap<>();
  private long attempts;
  private long lagMillis;

  /** One attempt or read; a read has no age. */
  private record Try(
      List<Part> parts, Age age, Map<Integer, Vote> votes, Consumer<List<Vote>> answer) {
    Try(List<Part> parts, Age age, Consumer<List<Vote>> answer) {
      this(parts, age, new LinkedHashMap<>(), answer);
    }
  }

  SimulatedStore(int shards, Map<Bytes, Cell> cells, Settings settings) {
    this(shards, cells, settings, Pace.STEADY);
  }

  SimulatedStore(int shards, Map<Bytes, Cell> cells, Settings settings, Pace pace) {
    this.pace = pace;
    simulation = new Simulation(pace);
    int follower = Simulation.FIRST_FOLLOWER;
    map =
        ShardMap.even(
            IntStream.range(0, shards)
                .mapToObj(it -> List.of(it, follower, follower + 1))
                .toList());
    founding = map;
    this.settings = settings;
    var own = IntStream.range(0, shards).mapToObj(_ -> new HashMap<Bytes, Cell>()).toList();
    cells.forEach((key, cell) -> own.get(shardOf(key)).put(key, cell));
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

  void repeatSplit() {
    context().send(splitter, order);
  }

  void callSplitOff() {
    context()
        .send(
            splitter,
            new Resharding.CallOff(order.epoch(), order.child().shard(), order.director()));
  }

  void callOff(int parent, long epoch, int child) {
    var order = new Resharding.CallOff(epoch, child, SELF.as(Resharding.DIRECTOR));
    context().send(Resharding.at(parent, parent), order);
  }

  int shardOf(Bytes key) {
    return map.ownerOf(Slots.of(key)).shard();
  }

  /** A transaction's part for each shard. */
  List<Part> cut(Optional<Part.Claim> claim, List<Op> ops) {
    var byShard = new LinkedHashMap<Integer, List<Op>>();
    int claimant = claim.map(it -> shardOf(it.id())).orElse(-1);
    ops.forEach(op -> byShard.computeIfAbsent(shardOf(op.key()), _ -> new ArrayList<>()).add(op));
    claim.ifPresent(_ -> byShard.putIfAbsent(claimant, List.of()));
    var parts = new ArrayList<Part>();
    byShard.forEach((shard, own) -> parts.add(new Part(claim.filter(_ -> shard == claimant), own)));
    return parts;
  }

  /** Retries conflicts under the same age, and gives the votes of the last attempt. */
  void transact(List<Part> parts, Consumer<List<Vote>> answer) {
    transact(parts, context().clockMillis() + lagMillis, answer);
  }

  /** The same for a coordinator with another clock. */
  void transact(List<Part> parts, long bornMillis, Consumer<List<Vote>> answer) {
    prepare(new Try(parts, new Age(bornMillis, attempts), timed(answer)));
  }

  void read(Part part, Consumer<List<Vote>> answer) {
    Attempt attempt = nextAttempt();
    tries.put(attempt, new Try(List.of(part), null, timed(answer)));
    send(part.slot(), new Shard.Read(attempt, part, SELF));
  }

  /** Runs a part by itself, and waits for its vote. */
  Vote run(Part part) {
    var votes = new ArrayList<Vote>();
    transact(List.of(part), votes::addAll);
    simulation.runFor(Duration.ofMillis(10));
    return votes.getFirst();
  }

  Vote run(Op... ops) {
    return run(Part.of(ops));
  }

  /** Delivers a dated part once, under a stamp that no seal has reached, and waits for its vote. */
  Vote runDated(Part part, long generation) {
    var votes = new ArrayList<Vote>();
    var attempt = new Attempt(nextAttempt().stamp() + 100, 0, attempts++);
    var prepare = new Shard.Prepare(attempt, new Age(0, 0), List.of(part.slot()), part, SELF);
    dated.put(attempt, votes::add);
    send(part.slot(), new Shard.Dated(prepare, generation));
    simulation.runFor(Duration.ofMillis(10));
    return votes.getFirst();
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

  Shard.Keys scan(long cursor, int limit) {
    beginScan(cursor, limit);
    simulation.runFor(Duration.ofMillis(10));
    return (Shard.Keys) otherReplies.removeLast();
  }

  @Override
  public void receive(Object reply, Context context) {
    switch (reply) {
      case Shard.CitableVote it -> receive(it.voted(), context);
      case Shard.Voted voted when dated.containsKey(voted.attempt()) ->
          dated.remove(voted.attempt()).accept(voted.vote());
      case Shard.Voted(Attempt attempt, int slot, Vote vote) -> heard(attempt, slot, vote);
      case Shard.Rerouted(ShardMap.Range route) -> reroute(route);
      case Shard.LatestBirth(long millis) ->
          lagMillis = Math.max(lagMillis, millis - context.clockMillis());
      case Resharding.Report report -> {
        reports.add(report);
        splitMicros = simulation.nowMicros() - splitAtMicros;
      }
      default -> otherReplies.add((Shard.Reply) reply);
    }
  }

  private void heard(Attempt attempt, int slot, Vote vote) {
    Try current = tries.get(attempt);
    if (current == null) {
      return;
    }
    current.votes().put(slot, vote);
    if (vote instanceof Vote.No || current.votes().size() == current.parts().size()) {
      tries.remove(attempt);
      if (current.parts().size() > 1) {
        boolean commit = current.votes().values().stream().allMatch(Vote.Yes.class::isInstance);
        current.parts().forEach(part -> send(part.slot(), new Shard.Decide(attempt, commit)));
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
    Attempt attempt = nextAttempt();
    tries.put(attempt, next);
    next.parts().forEach(part -> ask(attempt, next, part));
  }

  private void reroute(ShardMap.Range route) {
    if (map.with(route).equals(map)) {
      return;
    }
    map = map.with(route);
    tries.forEach(
        (attempt, current) ->
            current.parts().stream()
                .filter(part -> route.slots().contains(part.slot()))
                .forEach(part -> ask(attempt, current, part)));
  }

  private void ask(Attempt attempt, Try current, Part part) {
    List<Integer> slots = current.parts().stream().map(Part::slot).toList();
    send(
        part.slot(),
        current.age() == null
            ? new Shard.Read(attempt, part, SELF)
            : new Shard.Prepare(attempt, current.age(), slots, part, SELF));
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
    simulation.add(new Participant(founding, shard, settings), address, Participant.INTERFACES);
  }

  private Attempt nextAttempt() {
    return new Attempt(context().clockMillis() / 1_000, 0, attempts++);
  }

  private void send(int slot, Shard.Request request) {
    int shard = map.ownerOf(slot).shard();
    context().send(Shard.at(shard, shard), request);
  }

  private Context context() {
    return simulation.contextOf(SELF);
  }
}
