package dev.piecewise.store.coordinator;

import static dev.piecewise.store.coordinator.Crowd.percentile;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.coordinator.Crowd.Stream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * When admission control refuses, with production settings and in virtual time. The checker has no
 * time.
 */
class OverloadTest {
  private static final int CAPACITY = 10_000;

  private final Crowd crowd = new Crowd(CAPACITY);

  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000, 100_000})
  void atThreeTimesCapacityTheExcessIsRefusedEarlyAndTheRestIsServed(int capacity) {
    var sized = new Crowd(capacity);
    Stream users = sized.spreadFrom(0);
    users.timesOut = true;
    users.perSecond = capacity / 2.0;
    sized.run(1);
    users.perSecond = 3 * capacity;
    sized.run(2);
    sized.run(2);
    assertThat(users.served.size() / 2).isGreaterThan(capacity * 85 / 100);
    assertThat(percentile(users.served, 50)).isLessThan(100);
    assertThat(percentile(users.refused, 99)).isLessThanOrEqualTo(40);

    users.perSecond = capacity / 2.0;
    sized.run(0.5);
    sized.run(1);
    assertThat(users.refused.size()).isZero();
    assertThat(percentile(users.served, 99)).isLessThan(20);
  }

  @Test
  void nothingIsRefusedBelowCapacityOrInABurst() {
    Stream users = running(0.9 * CAPACITY);
    crowd.run(3);
    assertThat(users.refused.size()).isZero();

    users.perSecond = 5 * CAPACITY;
    crowd.run(0.05);
    assertThat(users.refused.size()).isZero();
    users.perSecond = CAPACITY / 3.0;
    crowd.run(2);
    assertThat(users.refused.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 500})
  void nothingIsRefusedWhileAQuarterOfTheShardsElectLeaders(int stallMillis) {
    Stream users = running(0.5 * CAPACITY);
    Arrays.fill(crowd.deadUntilMillis, 0, Crowd.SHARDS / 4, 1_000 + stallMillis);
    crowd.run(3);
    assertThat(percentile(users.served, 100)).isGreaterThanOrEqualTo(stallMillis);
    assertThat(users.refused.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHotShardIsServedAtItsOwnPaceAndShutsNobodyOut(boolean timesOut) {
    Stream others = crowd.spreadFrom(1);
    others.perSecond = CAPACITY / 4.0;
    crowd.run(1);
    crowd.lockMillis[0] = 2;
    Stream hot = crowd.touching(0);
    hot.timesOut = timesOut;
    hot.perSecond = 1_500;
    crowd.run(8);
    assertThat(others.refused.size()).isZero();
    crowd.run(2);
    assertThat(others.refused.size()).isZero();
    assertThat(percentile(others.served, 99)).isLessThan(20);
    assertThat(hot.served.size() / 2).isGreaterThan(400);
    if (timesOut) {
      assertThat(percentile(hot.served, 50)).isLessThan(120);
    }
  }

  @Test
  void aDeadShardShutsNobodyOutHoweverMuchWaitsForIt() {
    Stream others = crowd.spreadFrom(1);
    others.perSecond = CAPACITY / 4.0;
    crowd.run(1);
    crowd.deadUntilMillis[0] = Long.MAX_VALUE;
    Stream doomed = crowd.touching(0);
    doomed.perSecond = 3 * CAPACITY;
    crowd.run(3);
    assertThat(others.refused.size()).isZero();
    assertThat(percentile(others.served, 90)).isLessThan(20);
  }

  @Test
  void loadersAreSlowedAndNotRefusedAndLeaveRoomForOthers() {
    Stream users = running(CAPACITY / 5.0);
    Stream loaders = crowd.spreadFrom(0);
    loaders.keptOpen = CAPACITY;
    crowd.run(3);
    assertThat(loaders.refused.size()).isZero();
    crowd.run(2);
    assertThat(loaders.refused.size()).isZero();
    assertThat(users.refused.size()).isZero();
    assertThat(loaders.served.size() / 2).isGreaterThan(CAPACITY * 7 / 10);
    assertThat(percentile(users.served, 99)).isLessThan(120);
  }

  @Test
  void aLoaderThatSendsFasterThanItIsServedIsNotRefused() {
    Stream loader = running(2 * CAPACITY);
    crowd.run(3);
    assertThat(loader.refused).isEmpty();
    assertThat(loader.served.size() / 3).isGreaterThan(CAPACITY * 85 / 100);
  }

  @Test
  void loadersThatSendTxnCallsAreNoOverloadEvenWhenMoreJoin() {
    var loaders = new ArrayList<>(crowd.loadingConnections(2_048));
    crowd.run(3);
    assertThat(loaders).allMatch(loader -> loader.refused.isEmpty());
    loaders.addAll(crowd.loadingConnections(2_048));
    crowd.run(5);
    assertThat(loaders).allMatch(loader -> loader.refused.isEmpty() && !loader.served.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"4, 0.5", "5, 0.2", "8, 0.2", "8, 0.4"})
  void loadersThatJoinOneAfterAnotherAreNoOverload(int count, double secondsApart) {
    var loaders = new ArrayList<Stream>();
    for (int joined = 1; joined <= count; joined++) {
      loaders.addAll(crowd.loadingConnections(2_048));
      crowd.run(joined < count ? secondsApart : 5);
      assertThat(loaders).allMatch(loader -> loader.refused.isEmpty());
    }
    assertThat(loaders).allMatch(loader -> !loader.served.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itIsTheGreedyClientThatIsRefusedAndNotTheModestOne(boolean timesOut) {
    Stream modest = running(CAPACITY / 10.0);
    Stream greedy = crowd.spreadFrom(0);
    greedy.timesOut = timesOut;
    greedy.perSecond = 3 * CAPACITY;
    crowd.run(1);
    crowd.run(2);
    crowd.run(2);
    if (timesOut) {
      assertThat(greedy.refused.size()).isPositive();
    }
    assertThat(modest.refused.size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsTheModestOneRefusedWhereAllIsSoSlowThatItsFewCallsWaitLong(boolean timesOut) {
    crowd.lockMillis[0] = 5;
    Stream greedy = crowd.touching(0);
    greedy.timesOut = timesOut;
    greedy.perSecond = 1_500;
    List<Stream> modest = crowd.connections(20, () -> crowd.touching(0));
    crowd.run(8);
    if (timesOut) {
      assertThat(greedy.refused).isNotEmpty();
    }
    for (Stream connection : modest) {
      assertThat(connection.refused).isEmpty();
      assertThat(percentile(connection.served, 50)).isGreaterThan(300);
    }
  }

  @Test
  void butAGreatManyModestOnesAre() {
    var slow = new Crowd(500);
    var modest = new ArrayList<Stream>();
    for (int each = 0; each < 100; each++) {
      modest.addAll(slow.loadingConnections(2));
    }
    modest.forEach(connection -> connection.resends = true);
    slow.run(2);
    assertThat(modest).anyMatch(connection -> !connection.refused.isEmpty());
  }

  @Test
  void slowLinksAreNoOverloadAndSuddenOnesAreSoonLearned() {
    crowd.latencyMillis = 60;
    Stream users = running(CAPACITY / 4.0);
    crowd.run(3);
    assertThat(users.refused.size()).isZero();

    crowd.latencyMillis = 300;
    crowd.run(8);
    crowd.run(2);
    assertThat(users.refused.size()).isZero();
  }

  /** The shard is farther than the others, and not behind. */
  @ParameterizedTest
  @ValueSource(ints = {80, 200})
  void aFarShardCostsOnlyItsDistanceAndOnlyThoseWhoNeedIt(int millis) {
    crowd.fartherMillis[0] = millis;
    Stream others = crowd.spreadFrom(1);
    others.perSecond = CAPACITY / 4.0;
    Stream far = crowd.touching(0);
    far.perSecond = CAPACITY / 10.0;
    crowd.run(4);
    crowd.run(2);
    assertThat(far.refused).isEmpty();
    assertThat(percentile(far.served, 99)).isLessThan(millis + 20);
    assertThat(percentile(others.served, 99)).isLessThan(20);
  }

  @Test
  void slowSyncsCostOnlyTheirOwnLengthFromTheFirstMoment() {
    crowd.syncMillis = 20;
    Stream users = running(0.7 * CAPACITY);
    crowd.syncMillis = 45;
    crowd.run(1);
    assertThat(percentile(users.served, 99)).isLessThan(60);
  }

  @Test
  void aDiskThatTurnsSlowIsNoOverload() {
    Stream users = running(0.8 * CAPACITY);
    crowd.syncMillis = 60;
    crowd.run(3);
    assertThat(users.refused.size()).isZero();
    crowd.run(1);
    assertThat(percentile(users.served, 99)).isLessThan(80);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void clientsThatAreShedForResendingAreAnsweredOverSlowLinksToo(int firstLatencyMillis) {
    crowd.latencyMillis = firstLatencyMillis;
    Stream resenders = crowd.spreadFrom(0);
    resenders.resends = true;
    resenders.perSecond = 3 * CAPACITY;
    crowd.run(2);
    crowd.latencyMillis = 60;
    crowd.run(5);
    crowd.run(1);
    assertThat(resenders.refused.size()).isPositive();
    assertThat(resenders.served.size()).isGreaterThan(CAPACITY / 10);
  }

  private Stream running(double perSecond) {
    Stream stream = crowd.spreadFrom(0);
    stream.perSecond = perSecond;
    crowd.run(1);
    return stream;
  }
}
