package dev.piecewise.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.StorageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two nodes, each with one machine that does as the test says and notes what it hears. */
class SimulationTest {
  private static final Interface<Object> FACE = Interface.of("puppet", Object.class);

  private record Order(Consumer<Context> action) {}

  private record Heard(Object input, long millis) {}

  private final List<Heard> heard = new ArrayList<>();
  private Simulation simulation;

  private final class Puppet implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      if (message instanceof Order(var action)) {
        action.accept(context);
      } else {
        remind(message, context);
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      heard.add(new Heard(reminder, simulation.nowMicros() / 1000));
    }
  }

  private void begin(long seed, Hardware.Cores cores, StorageKind kind) {
    simulation = new Simulation(seed, new Hardware(cores, 1000, 2000, 0, 0));
    for (int id = 0; id < 2; id++) {
      simulation
          .addNode(
              new MemoryStorage(Map.of()),
              process -> {
                process.bind(List.of(MachineBinding.of(_ -> new Puppet(), FACE).storing(kind)));
                process.create(FACE.at(process.node.id));
              })
          .start();
    }
  }

  private void begin() {
    begin(1, Hardware.Cores.FREE, StorageKind.SHARED_LOG);
  }

  private SimulatedNode first() {
    return simulation.node(0);
  }

  /** The first node's machine does it at once. */
  private void act(Consumer<Context> action) {
    first().process().orElseThrow().send(FACE.at(0), FACE.at(0), new Order(action));
    simulation.runFor(ofMillis(0));
  }

  private List<Object> rowsAfter(Crash crash) {
    first().crash(crash);
    first().start();
    var rows = new ArrayList<Object>();
    act(it -> it.disk().scan(Bytes.of("a"), Bytes.of("z"), 9).forEach(r -> rows.add(r.value())));
    return rows;
  }

  private void store(String key) {
    act(
        context -> {
          context.disk().put(Bytes.of(key), key);
          context.disk().sync("synced");
        });
    simulation.runFor(ofSeconds(1));
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED_LOG", "ROCKS_DB"})
  void aCrashKeepsWhatWasSyncedAndAnyPrefixOfTheRest(StorageKind kind) {
    var outcomes = new TreeSet<String>();
    for (int seed = 0; seed < 40; seed++) {
      begin(seed, Hardware.Cores.FREE, kind);
      store("a");
      act(
          context -> {
            context.disk().put(Bytes.of("b"), "b");
            context
                .disk()
                .write(
                    List.of(
                        new Disk.DeleteRange(Bytes.of("a"), Bytes.of("c")),
                        new Disk.Put(Bytes.of("a"), "c")));
            context.disk().sync("under way");
          });
      outcomes.add(rowsAfter(Crash.INTACT_DISK).toString());
    }
    assertThat(outcomes).containsExactly("[a, b]", "[a]", "[c]");
  }

  @Test
  void aDiskMayGoBackOrComeBackEmpty() {
    begin();
    store("a");
    first().copyDisk();
    store("b");
    assertThat(rowsAfter(Crash.INTACT_DISK)).containsExactly("a", "b");
    assertThat(rowsAfter(Crash.OLDER_DISK)).containsExactly("a");
    assertThat(rowsAfter(Crash.EMPTY_DISK)).isEmpty();
  }

  @Test
  void aStalledDiskEndsNoSyncAndIsSaidToHang() {
    begin();
    first().stallDisk(ofSeconds(5));
    store("a");
    act(context -> assertThat(context.isDiskHung()).isFalse());
    simulation.runFor(ofSeconds(3));
    act(context -> assertThat(context.isDiskHung()).isTrue());
    simulation.runFor(ofSeconds(3));
    assertThat(heard).containsExactly(new Heard("synced", 5000));
  }

  @Test
  void aPauseHoldsTimersBackButNotClocksAndACrashDropsThem() {
    begin();
    act(context -> context.setTimer("early", ofMillis(10)));
    act(context -> context.setTimer("late", ofSeconds(3)));
    first().pause(ofSeconds(1));
    simulation.runFor(ofSeconds(2));
    act(context -> assertThat(context.elapsedMillis()).isEqualTo(2000));
    rowsAfter(Crash.INTACT_DISK);
    simulation.runFor(ofSeconds(2));
    assertThat(heard).containsExactly(new Heard("early", 1000));
  }

  @Test
  void driftMovesTimersAndBothClocksAndAJumpOnlyTheWallClock() {
    begin();
    first().clock.drift(1.25);
    act(context -> context.setTimer("due", ofSeconds(1)));
    first().clock.jump(ofSeconds(-7));
    simulation.runFor(ofSeconds(4));
    assertThat(heard).containsExactly(new Heard("due", 800));
    act(context -> assertThat(context.elapsedMillis()).isEqualTo(5000));
    act(context -> assertThat(context.clockMillis()).isEqualTo(Simulation.EPOCH_MILLIS - 2000));
  }

  @Test
  void aPeerIsSuspectedOnlyOnceItIsCutOff() {
    begin();
    act(context -> context.onSuspicion(1, "suspected"));
    simulation.runFor(ofSeconds(2));
    assertThat(heard).isEmpty();
    simulation.network.partitionOneWay(List.of(1));
    act(context -> context.send(FACE.at(1), "still heard"));
    simulation.runFor(ofSeconds(2));
    assertThat(heard).extracting(Heard::input).containsExactly("still heard", "suspected");
    assertThat(heard.getLast().millis()).isBetween(2200L, 2350L);
  }

  @Test
  void aBadLinkLosesDoublesAndReorders() {
    begin();
    simulation.network.trouble(1, new Network.Trouble(ofMillis(20), 0.2, 0.2));
    List<Integer> sent = IntStream.range(0, 100).boxed().toList();
    sent.forEach(number -> act(context -> context.send(FACE.at(1), number)));
    simulation.runFor(ofSeconds(1));
    List<Integer> got = heard.stream().map(it -> (Integer) it.input()).toList();
    assertThat(new TreeSet<>(got)).hasSizeLessThan(sent.size()).hasSizeLessThan(got.size());
    assertThat(got).isNotEqualTo(got.stream().sorted().toList());
  }

  private long millisForManySteps(double slowness) {
    begin(1, Hardware.Cores.SHARED, StorageKind.SHARED_LOG);
    first().processor.slowDown(slowness);
    act(
        context -> {
          IntStream.range(0, 5000).forEach(_ -> context.send(FACE.at(0), "work"));
          context.send(FACE.at(1), "done");
        });
    simulation.runFor(ofSeconds(2));
    return heard.getLast().millis();
  }

  @Test
  void whatATurnSendsLeavesWhenItsCoreHasDoneTheWork() {
    long usual = millisForManySteps(1);
    assertThat(usual).isBetween(60L, 180L);
    assertThat(millisForManySteps(4)).isBetween(3 * usual, 5 * usual);
  }

  @Test
  void aMachineThatThrowsIsNamedWithTheSeedAndTheTime() {
    begin();
    simulation.runFor(ofMillis(1500));
    assertThatThrownBy(() -> act(context -> context.choose(0)))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageStartingWith("seed 1, at 1.500000 s")
        .hasMessageContaining(FACE.at(0).toString());
  }
}
