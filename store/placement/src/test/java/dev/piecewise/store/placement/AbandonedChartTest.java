package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Origin;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A host starts on Tuesday's disk, after a split, and hears the directory of Wednesday. */
class AbandonedChartTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final int SELF = 2;
  private static final int CHILD = 1;
  private static final long INCARNATION = 1;
  private static final Chart MONDAY =
      Chart.founding(
          ALL.stream().map(AbandonedChartTest::member).toList(), ALL, ShardMap.even(List.of(ALL)));
  private static final Eras WEDNESDAY =
      new Eras(List.of(new Eras.Era(new Origin(5, 0, 0, 7, 0, false), ALL.size(), false)));
  private static final Eras TUESDAY =
      new Eras(List.of(new Eras.Era(new Origin(5, 0, 0, 6, 0, false), 4, false)));
  private static final Eras RECOVERED =
      new Eras(List.of(new Eras.Era(new Origin(5, 0, 0, 8, 0, true), ALL.size(), true)));

  private final Map<Object, Object> lastSent = new HashMap<>();
  private final TreeMap<Bytes, Object> rows = new TreeMap<>(Host.foundingRows(split(100), SELF));
  private final List<Object> toldToChild = new ArrayList<>();
  private final Context context = context();
  private Host host;
  private Object tick;

  @Test
  void aChartWithTheSameEpochsAndNodesIsReplacedToo() {
    restartAfterHearing(split(200));
    assertThat(host.status().chart()).isEqualTo(split(200));
  }

  @Test
  void aChildIsNotFoundedOnTheReplicaOfAnotherWithItsId() {
    Group child = Group.unborn(CHILD, ALL, new Group.Founding(0, 200));
    restartAfterHearing(MONDAY.with(new Chart(1, List.of(), List.of(child.inEpoch(1)))));
    assertThat(toldToChild).contains(new Tenancy.Leave(true));
    assertThat(toldToChild).doesNotContain(new Tenancy.Found(ALL));

    host.receive(new Tenancy.Left(CHILD), context);
    assertThat(toldToChild).contains(new Tenancy.Found(ALL));

    start();
    assertThat(toldToChild).doesNotContain(new Tenancy.Leave(true));
  }

  @Test
  void aDirectoryThatARecoveryHasLeftBehindIsNotBelieved() {
    int joinedOnTuesday = ALL.size();
    Chart recovered = recoverOnMonday();

    hearFromTuesday(joinedOnTuesday, split(200));

    assertThat(host.status().chart()).isEqualTo(recovered);
    assertThat(recovered.isOutsider(joinedOnTuesday)).isTrue();
    assertThat(MONDAY.isOutsider(joinedOnTuesday)).as("it may just have joined").isFalse();
  }

  /** The survivors had a quorum, so that no log was forced. */
  @Test
  void norIsANodeThatItDeclaredLost() {
    var lost = new Member(1, Chart.EPOCHS_SKIPPED, member(1).addresses(), Member.Role.REMOVED);
    Chart recovered = recoverOnMonday(lost, WEDNESDAY);

    hearFromTuesday(1, split(200));

    assertThat(host.status().chart()).isEqualTo(recovered);
  }

  @Test
  void norOneWhoseIdHasGoneToAnother() {
    var addresses = new Member.Addresses("new client", "new peer");
    var replacement = new Member(3, Chart.EPOCHS_SKIPPED, addresses, Member.Role.HOLDER);
    Chart recovered = recoverOnMonday(replacement, RECOVERED);
    var joined = new Member(3, 5, member(3).addresses(), Member.Role.HOLDER);

    hearFromTuesday(3, split(200).with(new Chart(5, List.of(joined), List.of())));

    assertThat(host.status().chart()).isEqualTo(recovered);
  }

  @Test
  void itsNodesAreToldWhereTheTrueOneIs() {
    int joinedOnTuesday = ALL.size();
    recoverOnMonday();

    host.receive(new Post.Query(joinedOnTuesday, 4, INCARNATION), context);
    host.remind(tick, context);

    assertThat(lastSent.get(Post.HOST.at(joinedOnTuesday)))
        .isInstanceOfSatisfying(Post.News.class, news -> assertThat(news.leader()).isZero());
  }

  @Test
  void aRecoveryIsRememberedAfterAnyNumberOfRestarts() {
    Eras eras = RECOVERED;
    for (int restart = 0; restart < 40; restart++) {
      eras = eras.naming(List.of(new Origin(10 + restart, 0, 0, restart, 0, false)), MONDAY);
    }
    assertThat(eras.wasForcedSince(TUESDAY)).isTrue();
  }

  private void hearFromTuesday(int leader, Chart chart) {
    host.receive(
        new Post.News(chart.fingerprint(), chart, leader, Optional.of(INCARNATION), TUESDAY),
        context);
  }

  private Chart recoverOnMonday() {
    var stamped = new Member(0, Chart.EPOCHS_SKIPPED, member(0).addresses(), Member.Role.HOLDER);
    return recoverOnMonday(stamped, RECOVERED);
  }

  private Chart recoverOnMonday(Member changed, Eras eras) {
    Chart chart = MONDAY.with(new Chart(changed.epoch(), List.of(changed), List.of()));
    var news = new Post.News(chart.fingerprint(), chart, 0, Optional.of(INCARNATION), eras);
    for (int life = 0; life < 2; life++) {
      start();
      host.receive(news, context);
    }
    return chart;
  }

  private void restartAfterHearing(Chart chart) {
    start();
    host.receive(
        new Post.News(chart.fingerprint(), chart, 0, Optional.of(INCARNATION), WEDNESDAY), context);
    start();
  }

  private void start() {
    toldToChild.clear();
    host =
        new Host(
            new Host.Setting(
                MONDAY, true, member(SELF).addresses(), List.of(), List.of(), List.of()),
            PlacementSettings.production(60, Optional.empty()));
    host.start(context);
  }

  private static Chart split(int at) {
    Group parent =
        MONDAY
            .group(0)
            .orElseThrow()
            .owning(new Group.Share(Span.ALL.below(at), Group.NO_PARENT, ShardMap.FOUNDING));
    Group child =
        Group.unborn(CHILD, ALL, new Group.Founding(0, at))
            .owning(new Group.Share(Span.ALL.from(at), 0, 2));
    return MONDAY.with(new Chart(4, List.of(), List.of(parent.inEpoch(3), child.inEpoch(4))));
  }

  private static Member member(int id) {
    var addresses = new Member.Addresses("client " + id, "peer " + id);
    return new Member(id, ShardMap.FOUNDING, addresses, Member.Role.HOLDER);
  }

  private Context context() {
    Disk disk =
        stub(
            Disk.class,
            (_, call, arguments) ->
                switch (call.getName()) {
                  case "get" -> rows.get(arguments[0]);
                  case "scan" ->
                      rows.entrySet().stream()
                          .map(row -> new Disk.Row(row.getKey(), row.getValue()))
                          .toList();
                  case "write" -> write((List<?>) arguments[0]);
                  case "sync" -> null;
                  default -> throw new UnsupportedOperationException(call.getName());
                });
    var child = Tenancy.TENANT.at(SELF, Group.nameOf(CHILD));
    return stub(
        Context.class,
        (_, call, arguments) ->
            switch (call.getName()) {
              case "self" -> Post.HOST.at(SELF);
              case "disk" -> disk;
              case "incarnation" -> INCARNATION;
              case "isDiskHung" -> false;
              case "create" -> Tenancy.TENANT.at(SELF, (String) arguments[1]);
              case "send" -> {
                lastSent.put(arguments[0], arguments[1]);
                yield arguments[0].equals(child) && toldToChild.add(arguments[1]);
              }
              case "setTimer" -> {
                tick = arguments[0];
                yield null;
              }
              case "mark" -> null;
              default -> throw new UnsupportedOperationException(call.getName());
            });
  }

  private Object write(List<?> changes) {
    for (Object change : changes) {
      switch ((Disk.Change) change) {
        case Disk.Put(var key, var value) -> rows.put(key, value);
        case Disk.Delete(var key) -> rows.remove(key);
        case Disk.DeleteRange(var from, var to) -> rows.subMap(from, to).clear();
      }
    }
    return null;
  }

  private static <T> T stub(Class<T> face, InvocationHandler handler) {
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }
}
