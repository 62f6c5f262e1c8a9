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
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Real participants on steady tables, with the least coordinator that can drive them. */
final class SimulatedStore implements Machine<Object> {
  private static final Ref<Shard.Reply> SELF = Shard.CLIENT.at(1_000);

  final Simulation simulation = new Simulation();
  final List<SteadyTable> tables = new ArrayList<>();

  /** The hints and the answers to surveys, in the order they came. */
  final List<Shard.Reply> otherReplies = new ArrayList<>();

  long retries;
  private final ShardMap map;
  private final Map<Attempt, Try> tries = new HashMap<>();
  private long attempts;

  /** One attempt or read; a read has no age. */
  private record Try(List<Part> parts, Age age, List<Vote> votes, Consumer<List<Vote>> answer) {}

  SimulatedStore(int shards, Map<Bytes, Cell> cells, Settings settings) {
    map = ShardMap.even(IntStream.range(0, shards).mapToObj(List::of).toList());
    var own = IntStream.range(0, shards).mapToObj(_ -> new HashMap<Bytes, Cell>()).toList();
    cells.forEach((key, cell) -> own.get(shardOf(key)).put(key, cell));
    for (int shard = 0; shard < shards; shard++) {
      Ref<?> address = Shard.at(shard, shard);
      tables.add(new SteadyTable(Participant.rowsOf(own.get(shard))));
      simulation.add(tables.getLast(), address.as(Table.REPLICA), List.of(Table.REPLICA));
      simulation.add(new Participant(map, shard, settings), address, Participant.INTERFACES);
    }
    simulation.add(this, SELF, List.of(Shard.CLIENT));
  }

  int shardOf(Bytes key) {
    return map.ownerOf(Slots.of(key)).shard();
  }

  /** Retries conflicts under the same age, and gives the votes of the last attempt. */
  void transact(List<Part> parts, Consumer<List<Vote>> answer) {
    prepare(new Try(parts, new Age(context().clockMillis(), attempts), new ArrayList<>(), answer));
  }

  void read(Part part, Consumer<List<Vote>> answer) {
    Attempt attempt = nextAttempt();
    tries.put(attempt, new Try(List.of(part), null, new ArrayList<>(), answer));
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
    if (!(reply instanceof Shard.Voted(Attempt attempt, int _, Vote vote))) {
      otherReplies.add((Shard.Reply) reply);
      return;
    }
    Try current = tries.get(attempt);
    if (current == null) {
      return;
    }
    current.votes().add(vote);
    if (vote instanceof Vote.No || current.votes().size() == current.parts().size()) {
      tries.remove(attempt);
      if (current.parts().size() > 1) {
        boolean commit = current.votes().stream().allMatch(Vote.Yes.class::isInstance);
        current.parts().forEach(part -> send(part.slot(), new Shard.Decide(attempt, commit)));
      }
      if (vote == Vote.Refused.CONFLICT) {
        retries++;
        prepare(new Try(current.parts(), current.age(), new ArrayList<>(), current.answer()));
      } else {
        current.answer().accept(current.votes());
      }
    }
  }

  private void prepare(Try next) {
    Attempt attempt = nextAttempt();
    tries.put(attempt, next);
    List<Integer> slots = next.parts().stream().map(Part::slot).toList();
    for (Part part : next.parts()) {
      send(part.slot(), new Shard.Prepare(attempt, next.age(), slots, part, SELF));
    }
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
