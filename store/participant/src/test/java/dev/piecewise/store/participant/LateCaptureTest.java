package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hold falls due at each moment between a leader's polls of the clocks. */
class LateCaptureTest {
  private static final Bytes BALANCE = Bytes.of("b");
  private static final Bytes HOLD = Bytes.of("{b}hold");
  private static final Op CAPTURE = new Op.Add(HOLD, -3, 0);

  @ParameterizedTest
  @ValueSource(ints = {2, 40, 200})
  void aCaptureThatIsSentAfterItsTimeIsDeclined(int linkMillis) {
    assertThat(dues().filter(due -> isCaptured(linkMillis, 0, due, due + 1))).isEmpty();
  }

  /** B2098. */
  @ParameterizedTest
  @ValueSource(ints = {2, 40, 100})
  void alsoByALeaderWhoseClockIsBehind(int linkMillis) {
    assertThat(dues().filter(due -> isCaptured(linkMillis, 3_600_000, due, due + 1))).isEmpty();
  }

  /** The first two clocks agree that the later time has not passed, and disagree on the other. */
  @Test
  void alsoBesideAKeyThatEndsLater() {
    long hour = 3_600_000;
    Bytes other = Bytes.of("{b}other");
    for (long later = 2_030; later < 2_070; later++) {
      var store = storeWithLinksOf(40);
      store.simulation.followersAheadMillis = hour;
      store.transact(store.cut(Optional.empty(), holdUntil(hour + 2_000)), _ -> {});
      store.transact(
          List.of(Subtransaction.of(new Op.Add(other, 1), new Op.ExpireAt(other, hour + later))),
          _ -> {});
      store.simulation.runFor(Duration.ofMillis(2_001));

      var votes = new ArrayList<Vote>();
      store.transact(List.of(Subtransaction.of(CAPTURE, new Op.Get(other))), votes::addAll);
      store.simulation.runFor(Duration.ofSeconds(2));

      assertThat(votes).hasExactlyElementsOfTypes(Vote.Declined.class);
    }
  }

  @Test
  void aScanListsAKeyJustUntilItsTime() {
    assertThat(dues())
        .allMatch(due -> scan(0, due, due - 80).isListed())
        .noneMatch(due -> scan(0, due, due + 1).isListed());
  }

  /** Between its sending and its answer there is a moment at which the scan is right. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_600_000, 60, -60, -1_500})
  void alsoIfTheLeadersClockIsWrong(long leaderBehindMillis) {
    for (long due : dues().toArray()) {
      assertThat(scan(leaderBehindMillis, due, due + 1).isListed()).isFalse();
      for (long ahead : new long[] {50, 70, 100, 150}) {
        Scanned scan = scan(leaderBehindMillis, due, due - ahead);
        assertThat(scan).matches(it -> it.isListed() || it.answeredMillis() > due);
      }
    }
  }

  /** B2260. The hold is put off in time, while the scan waits for a slow table. */
  @Test
  void aScanListsAKeyThatNeverEnds() {
    var store = storeWithLinksOf(2);
    store.transact(store.cut(Optional.empty(), holdUntil(1_000)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(900));
    store.tables.get(1).pauseMicros = 320_000;
    store.tables.getFirst().pauseMicros = 150_000;
    store.transact(List.of(Subtransaction.of(new Op.Add(BALANCE, 1))), _ -> {});
    store.simulation.runFor(Duration.ofMillis(5));

    store.beginScan(0, 10);
    store.simulation.runFor(Duration.ofMillis(5));
    var votes = new ArrayList<Vote>();
    List<Op> ops = List.of(new Op.ExpireAt(HOLD, 60_000), new Op.Add(Bytes.of("a"), 3));
    store.transact(store.cut(Optional.empty(), ops), votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(2));

    assertThat(votes).hasExactlyElementsOfTypes(Vote.Yes.class, Vote.Yes.class);
    assertThat(((Shard.Keys) store.otherReplies.getLast()).keys()).contains(HOLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40, 200})
  void aCaptureThatArrivesInTimeCommits(int linkMillis) {
    assertThat(dues()).allMatch(due -> isCaptured(linkMillis, 0, due, due - 2L * linkMillis));
  }

  /** The capture first waits for the end of an earlier hold of that name, beside the new one. */
  @Test
  void aHoldThatIsMadeAgainWhileACaptureWaitsIsJudgedAnew() {
    var store = storeWithLinksOf(2);
    store.transact(store.cut(Optional.empty(), holdUntil(1_000)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(900));
    store.tables.get(1).pauseMicros = 320_000;
    store.transact(
        store.cut(Optional.empty(), List.of(CAPTURE, new Op.Add(Bytes.of("a"), 3))), _ -> {});
    store.simulation.runFor(Duration.ofMillis(300));

    var made = new ArrayList<Vote>();
    var captured = new ArrayList<Vote>();
    store.transact(store.cut(Optional.empty(), holdUntil(1_200)), made::addAll);
    store.simulation.runFor(Duration.ofMillis(5));
    store.transact(List.of(Subtransaction.of(CAPTURE)), captured::addAll);
    store.simulation.runFor(Duration.ofSeconds(2));

    assertThat(made).hasExactlyElementsOfTypes(Vote.Yes.class);
    assertThat(captured).hasExactlyElementsOfTypes(Vote.Declined.class);
  }

  private static SimulatedStore storeWithLinksOf(int millis) {
    return new SimulatedStore(
        2,
        Map.of(),
        ParticipantSettings.production(Duration.ofHours(1)),
        new Pace(1_000L * millis, 3_000, false));
  }

  private static List<Op> holdUntil(long dueMillis) {
    var expiry = new Expiry(dueMillis, Optional.of(BALANCE), Optional.empty());
    return List.of(new Op.Add(HOLD, 10), new Op.ReturnAt(HOLD, expiry));
  }

  private static LongStream dues() {
    return LongStream.range(2_000, 2_300);
  }

  private record Scanned(boolean isListed, long answeredMillis) {}

  private static Scanned scan(long leaderBehindMillis, long dueMillis, long sentMillis) {
    var store = storeWithLinksOf(40);
    store.simulation.followersAheadMillis = leaderBehindMillis;
    store.transact(store.cut(Optional.empty(), holdUntil(dueMillis + leaderBehindMillis)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(sentMillis));
    store.otherReplies.clear();
    store.beginScan(0, 10);
    long now = sentMillis;
    for (; store.otherReplies.isEmpty() && now < sentMillis + 1_000; now++) {
      store.simulation.runFor(Duration.ofMillis(1));
    }
    return new Scanned(((Shard.Keys) store.otherReplies.getLast()).keys().contains(HOLD), now);
  }

  /** It also demands that the hold gives back just what was not captured. */
  private static boolean isCaptured(
      int linkMillis, long leaderBehindMillis, long dueMillis, long sentMillis) {
    var store = storeWithLinksOf(linkMillis);
    store.simulation.followersAheadMillis = leaderBehindMillis;
    store.transact(store.cut(Optional.empty(), holdUntil(dueMillis + leaderBehindMillis)), _ -> {});
    store.simulation.runFor(Duration.ofMillis(sentMillis));

    var votes = new ArrayList<Vote>();
    store.transact(List.of(Subtransaction.of(CAPTURE)), votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(4));
    store.read(Subtransaction.of(new Op.Get(BALANCE)), votes::addAll);
    store.simulation.runFor(Duration.ofSeconds(2));

    assertThat(votes).hasSize(2).first().isInstanceOfAny(Vote.Yes.class, Vote.Declined.class);
    boolean isCaptured = votes.getFirst() instanceof Vote.Yes;
    assertThat(((Vote.Yes) votes.getLast()).results())
        .containsExactly(new OpResult.Value(Optional.of(Bytes.of(isCaptured ? "7" : "10"))));
    return isCaptured;
  }
}
