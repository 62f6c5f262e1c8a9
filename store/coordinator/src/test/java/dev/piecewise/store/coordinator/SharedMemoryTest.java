package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The four coordinators of one node, which have room for six large requests between them. */
class SharedMemoryTest {
  private static final Bytes ON_FIRST = Bytes.of("b");
  private static final Bytes ON_SECOND = Bytes.of("a");
  private static final Bytes LARGE = Bytes.wrap(new byte[1 << 20]);
  private static final ShardMap MAP = ShardMap.even(List.of(List.of(0, 1, 2), List.of(3, 4, 5)));

  private final List<Rig> rigs = Stream.generate(() -> Rig.locking(MAP)).limit(4).toList();

  @BeforeEach
  void share() {
    rigs.forEach(rig -> rig.room = (pool, bytes) -> held(pool) + bytes <= 48 << 20);
  }

  @Test
  void largeRequestsCountUntilTheyEndThoughTheirLeaderIsSilent() {
    for (int round = 0; round < 10; round++) {
      for (Rig rig : rigs) {
        rig.ask(new Command.Run(Collections.nCopies(7, new Op.Set(ON_FIRST, LARGE))));
        rig.pass(50);
      }
    }
    assertThat(answers()).hasSize(40 - 6).containsOnly(new CommandResult.TryAgain());

    Rig first = rigs.getFirst();
    first.ask(new Command.Run(List.of(new Op.Add(ON_SECOND, 1))));
    vote(first, first.sent(Shard.Prepare.class).getLast(), List.of(new OpResult.Count(1)));
    assertThat(first.answers.getLast()).isInstanceOf(CommandResult.Committed.class);
    allEndAndHoldNothing(41);
  }

  @Test
  void whatUnfinishedRoundsHaveReadIsAddedUp() {
    Stream<Op> reads = Collections.<Op>nCopies(7, new Op.Get(ON_FIRST)).stream();
    List<Op> ops = Stream.concat(reads, Stream.of(new Op.Get(ON_SECOND))).toList();
    for (int round = 0; round < 2; round++) {
      for (Rig rig : rigs) {
        rig.ask(new Command.Run(ops));
        Shard.Prepare wide =
            rig.sent(Shard.Prepare.class).stream()
                .filter(prepare -> prepare.part().ops().size() > 1)
                .toList()
                .getLast();
        vote(rig, wide, Collections.nCopies(7, new OpResult.Value(Optional.of(LARGE))));
      }
    }
    assertThat(answers()).hasSize(8 - 6).containsOnly(new CommandResult.TryAgain());
    allEndAndHoldNothing(8);
  }

  @Test
  void theWaitingRequestsOfAClientThatHasGoneAreRefusedAndNoOthers() {
    Rig rig = rigs.getFirst();
    Ref<Store.Reply> gone = Store.CLIENT.at(9, "gone");
    var write = new Command.Run(List.of(new Op.Add(ON_FIRST, 1)));
    var read = new Command.Run(List.of(new Op.Get(ON_FIRST)));
    for (int tag = 1; tag <= 200; tag++) {
      rig.tell(new Store.Request(gone, tag, tag <= 100 ? write : read, tag % 2 == 0));
    }
    rig.ask(write);
    int begun = rig.coordinator.openRequests();

    rig.tell(new Store.Departure(gone));
    assertThat(rig.answers).hasSize(200 - begun).containsOnly(new CommandResult.TryAgain());
    assertThat(rig.replies).noneMatch(reply -> reply.tag() == 0);
    assertThat(rig.coordinator.openRequests()).isEqualTo(begun).isPositive();
    allEndAndHoldNothing(201);
  }

  private void allEndAndHoldNothing(int count) {
    rigs.forEach(rig -> rig.pass(10_000));
    assertThat(answers()).hasSize(count);
    assertThat(held(Coordinator.REQUEST_MEMORY)).isZero();
    assertThat(held(Coordinator.RESULT_MEMORY)).isZero();
  }

  private long held(String pool) {
    return rigs.stream().mapToLong(rig -> rig.held.getOrDefault(pool, 0L)).sum();
  }

  private List<CommandResult> answers() {
    return rigs.stream().flatMap(rig -> rig.answers.stream()).toList();
  }

  private static void vote(Rig rig, Shard.Prepare prepare, List<OpResult> found) {
    rig.tell(
        new Shard.Voted(
            prepare.attempt(), prepare.part().slot(), new Vote.Yes(found), Rig.POSITION));
  }
}
