package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Reach;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.store.ShardMap;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host with no replicas, driven by hand. */
class HostTest {
  private static final int SELF = 1;
  private static final int REMOVED = 2;
  private static final Citation PLACE = new Citation(0, 1, 1, 1, 1);
  private static final Citation END = new Citation(1, 1, 1, 1, 1);

  private final List<Object> addressees = new ArrayList<>();
  private final List<Object> messages = new ArrayList<>();
  private final List<Object> timers = new ArrayList<>();
  private boolean diskHung;

  @Test
  void aHostThatHearsTheDirectoryTellsRemovedNodesToo() {
    tickOnce();
    assertThat(addressees).contains(Post.HOST.at(REMOVED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostReportsUnlessItsDiskHangs(boolean hung) {
    diskHung = hung;
    tickOnce();
    assertThat(addressees.contains(Post.directoryAt(0))).isEqualTo(!hung);
  }

  @Test
  void theNewcomersOfAMoveAreAskedToCorroborateToo() {
    int newcomer = REMOVED + 1;
    Chart founding = founding(newcomer);
    Group moving = founding.group(0).orElseThrow().aimedAt(List.of(newcomer)).inEpoch(1);
    var chart =
        new Chart(
            1, founding.members(), List.of(founding.group(Group.DIRECTORY).orElseThrow(), moving));

    Host host = startOn(chart);
    host.receive(new Tenancy.Uncorroborated(1, List.of(PLACE)), context());
    host.remind(timers.getLast(), context());

    assertThat(addressees).containsExactly(Post.HOST.at(0), Post.HOST.at(newcomer));
  }

  @Test
  void oneQuestionServesAllReplicasAndEachHearsOnlyOfWhatIsHeld() {
    Host host = startOn(founding(REMOVED));
    for (int group = 1; group <= 100; group++) {
      host.receive(new Tenancy.Uncorroborated(group, List.of(PLACE.after(group))), context());
    }
    host.remind(timers.getLast(), context());
    assertThat(addressees).containsExactly(Post.HOST.at(0));

    addressees.clear();
    host.receive(new Post.Holds(PLACE.after(2), 0), context());
    host.receive(new Post.Holds(PLACE.after(100), REMOVED), context());
    host.remind(timers.getLast(), context());

    assertThat(addressees)
        .containsExactly(Log.REPLICA.at(SELF, "1"), Log.REPLICA.at(SELF, "2"), Post.HOST.at(0));
  }

  @Test
  void aLogIsResumedOnceMostOfEachShardHaveAnsweredThisRound() {
    Host host = canvassingHost();
    host.receive(new Post.Objections(List.of(), true, 1, false, 0, 3, round() - 1), context());
    answer(host, 0, true);
    assertThat(outcomeAfterAPause(host)).isEmpty();
    answer(host, 3, true);
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  @Test
  void oneObjectionFromARunningReplicaIsEnough() {
    Host host = canvassingHost();
    answer(host, 0, true);
    answer(host, 3, true, END.shard());
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, true));
  }

  @Test
  void anObjectionFromARestartedReplicaLeavesTheMatterToItsSilentFellow() {
    Host host = canvassingHost();
    answer(host, 0, true);
    answer(host, 3, false, END.shard());
    assertThat(outcomeAfterAPause(host)).isEmpty();
    answer(host, 4, false, END.shard());
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  /** The commit may have been on the silent one, and on a disk that has gone back. */
  @Test
  void soDoesAnyAnswerFromOneWhoseFellowsMayHaveKeptRunning() {
    Host host = canvassingHost();
    answer(host, 0, true);
    answer(host, 3, false);
    addressees.clear();
    assertThat(outcomeAfterAPause(host)).isEmpty();
    assertThat(addressees).containsExactlyInAnyOrder(Post.HOST.at(3), Post.HOST.at(4));

    answer(host, 3, true);
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  @Test
  void aRunningShardIsAwaitedUntilItsLatestLeaderHasAnswered() {
    Host host = canvassingHost();
    answerIn(1, false, 0, host);
    answerIn(1, false, 3, host);
    addressees.clear();
    assertThat(outcomeAfterAPause(host)).isEmpty();
    assertThat(addressees).contains(Post.HOST.at(0), Post.HOST.at(3), Post.HOST.at(4));

    answerIn(2, true, 0, host);
    answerIn(3, false, 3, host);
    assertThat(outcomeAfterAPause(host)).isEmpty();

    answerIn(3, true, 3, host);
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  @Test
  void aLeaderThatItCannotReachIsAskedByItsFollowers() {
    Host follower = startOn(founding(REMOVED));
    Host host = canvassingHost();
    answerIn(1, false, 0, host);
    answerIn(1, false, 3, host);
    outcomeAfterAPause(host);
    Post.CanvassInMyPlace detour = sent(Post.CanvassInMyPlace.class).orElseThrow();
    assertThat(detour.silent()).isEqualTo(4);

    addressees.clear();
    follower.receive(
        new Post.CanvassInMyPlace(new Post.Canvass(detour.canvass().ends(), 7, round()), 4),
        context());
    answerIn(1, true, 4, follower);

    assertThat(addressees).containsExactly(Post.HOST.at(4), Post.HOST.at(7));
    host.receive(messages.getLast(), context());
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  @Test
  void evenIfOnlyOneOfThemHasKeptRunning() {
    Host host = canvassingHost();
    answerIn(1, false, 0, host);
    answer(host, 3, false);
    outcomeAfterAPause(host);
    assertThat(sent(Post.CanvassInMyPlace.class)).isPresent();
  }

  @Test
  void afterAPowerCutOneSilentNodeDelaysNothing() {
    Host host = canvassingHost();
    answer(host, 0, false);
    answer(host, 3, false);
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  @Test
  void lostNodesAreNotAwaited() {
    Host host = canvassingHost();
    host.receive(new Post.NodesLost(List.of(3, 4)), context());
    assertThat(outcomeAfterAPause(host)).contains(new Log.Canvassed(END, false));
  }

  /** Shard 0 is on nodes 0, 3 and 4. */
  private Host canvassingHost() {
    List<Member> members = IntStream.range(0, 5).mapToObj(HostTest::member).toList();
    Host host =
        startOn(Chart.founding(members, List.of(0), ShardMap.even(List.of(List.of(0, 3, 4)))));
    host.receive(new Tenancy.Resuming(new Reach(END, List.of(), 0)), context());
    return host;
  }

  /** Node 0 leads, if it has kept running. */
  private void answer(Host host, int node, boolean trusted, Integer... against) {
    boolean reigning = trusted && node == 0;
    host.receive(
        new Post.Objections(List.of(against), trusted, 1, reigning, 0, node, round()), context());
  }

  private void answerIn(long term, boolean reigning, int node, Host host) {
    host.receive(new Post.Objections(List.of(), true, term, reigning, 0, node, round()), context());
  }

  private long round() {
    return sent(Post.Canvass.class).orElseThrow().round();
  }

  private Optional<Log.Canvassed> outcomeAfterAPause(Host host) {
    host.remind(timers.getLast(), context());
    return sent(Log.Canvassed.class);
  }

  private <M> Optional<M> sent(Class<M> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).findFirst();
  }

  private void tickOnce() {
    startOn(founding(REMOVED)).remind(timers.getFirst(), context());
  }

  private static Chart founding(int lastNode) {
    List<Member> members = IntStream.rangeClosed(0, lastNode).mapToObj(HostTest::member).toList();
    return Chart.founding(members, List.of(0), ShardMap.even(List.of(List.of(0))));
  }

  private Host startOn(Chart chart) {
    var host =
        new Host(
            new Host.Setting(
                chart, true, member(SELF).addresses(), List.of(), List.of(), List.of()),
            PlacementSettings.production(60, Optional.empty()));
    Context context = context();
    host.start(context);
    host.receive(
        new Post.News(chart.fingerprint(), chart, 0, Optional.empty(), Eras.NONE), context);
    addressees.clear();
    return host;
  }

  private static Member member(int id) {
    return new Member(
        id,
        ShardMap.FOUNDING,
        new Member.Addresses("client " + id, "peer " + id),
        id == REMOVED ? Member.Role.REMOVED : Member.Role.HOLDER);
  }

  private Context context() {
    Disk empty = stub(Disk.class, (_, call, _) -> call.getName().equals("scan") ? List.of() : null);
    return stub(
        Context.class,
        (_, call, arguments) ->
            switch (call.getName()) {
              case "self" -> Post.HOST.at(SELF);
              case "disk" -> empty;
              case "incarnation" -> 1L;
              case "isDiskHung" -> diskHung;
              case "send" -> addressees.add(arguments[0]) && messages.add(arguments[1]);
              case "setTimer" -> timers.add(arguments[0]);
              default -> throw new UnsupportedOperationException(call.getName());
            });
  }

  private static <T> T stub(Class<T> face, InvocationHandler handler) {
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }
}
