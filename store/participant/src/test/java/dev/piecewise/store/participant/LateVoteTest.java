package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Reach;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Shard 0 votes, and its disks go back to before that. Shard 1 is told of the vote only afterwards.
 * Each is led by the node of its number, and shard 2 is a child that has no slots yet.
 */
class LateVoteTest {
  private static final Ref<Shard.Reply> COORDINATOR = Shard.CLIENT.at(9);
  private static final Bytes KEY = Bytes.of("a");
  private static final List<Part> PARTS =
      List.of(Part.of(new Op.Add(Bytes.of("b"), 1)), Part.of(new Op.Add(KEY, 1)));
  private static final Attempt LATE = new Attempt(0, 0, 1);

  private final Simulation simulation = new Simulation(Pace.STEADY);
  private final List<Participant> leaders = new ArrayList<>();
  private final List<SteadyTable> tables = new ArrayList<>();
  private final Map<Integer, Citation> places = new HashMap<>();
  private final List<Log.Canvass> canvasses = new ArrayList<>();

  @BeforeEach
  void commitOneAttempt() {
    ShardMap map = ShardMap.even(List.of(List.of(0, 1, 2), List.of(1, 2, 0)));
    simulation.add(
        (message, _) -> {
          if (message instanceof Shard.CitableVote(_, var place)) {
            places.put(place.shard(), place);
          }
        },
        COORDINATOR,
        List.of(Shard.CLIENT, Reconciliation.RECONCILER));
    simulation.add(
        (message, _) -> canvasses.add((Log.Canvass) message),
        Log.REPLICA.at(1, "1"),
        List.of(Log.REPLICA));
    for (int node = 0; node < 3; node++) {
      simulation.addNotary(node);
    }
    for (int shard = 0; shard < 3; shard++) {
      for (int node = 0; node < 3; node++) {
        Ref<?> address = Shard.at(node, shard);
        var replica = new Participant(map, shard, Settings.production(Duration.ofHours(1)));
        simulation.add(replica, address, Participant.INTERFACES);
        if (node == shard) {
          leaders.add(replica);
          tables.add(new SteadyTable(Map.of()));
          tables.getLast().origin = origin(shard, 1);
          simulation.add(tables.getLast(), address.as(Table.REPLICA), List.of(Table.REPLICA));
        } else {
          replica.receive(new Table.Follow(shard), simulation.contextOf(address));
        }
      }
    }
    Attempt first = new Attempt(0, 0, 0);
    prepare(first, 0, 1);
    decide(first, 0, 1);
    assertThat(leaders).allMatch(it -> it.status().undecided() == 0);
  }

  @Test
  void anOriginIsAskedForOnlyOnce() {
    long questions = simulation.sent(Vouching.Question.class);
    prepare(LATE, 0, 1);
    decide(LATE, 0, 1);

    assertThat(simulation.sent(Vouching.Question.class)).isEqualTo(questions);
    assertBalanceSettlesAt(2);
  }

  @Test
  void aDecisionThatComesAfterTheCanvassIsNotActedOn() {
    voteAndGoBack();
    canvass();
    prepare(LATE, 1);
    decide(LATE, 1);

    assertThat(canvasses).singleElement().matches(it -> it.against().isEmpty());
    assertBalanceSettlesAt(1);
  }

  @Test
  void norIsAStance() {
    voteAndGoBack();
    canvass();
    prepare(LATE, 1);
    var yes = new Fellow.Resolved(LATE, PARTS.getFirst().slot(), Fellow.Stance.YES);
    send(Fellow.at(1, 1), new Fellow.CitableStance(yes, places.get(0)));

    assertBalanceSettlesAt(1);
  }

  @Test
  void norByALeaderThatTheCanvassNeverReached() {
    voteAndGoBack();
    beginNextReign(1);
    prepare(LATE, 1);
    decide(LATE, 1);

    assertBalanceSettlesAt(1);
  }

  @Test
  void norAfterARecovery() {
    voteAndGoBack();
    send(
        Shard.at(1, 1).as(Reconciliation.SHARD),
        new Reconciliation.Inspect(1, 0, COORDINATOR.as(Reconciliation.RECONCILER)));
    prepare(LATE, 1);
    decide(LATE, 1);

    assertBalanceSettlesAt(1);
  }

  @Test
  void norOnAnAnswerFromBeforeTheCanvass() {
    var requests = new ArrayList<Vouching.Request>();
    beginNextReign(1);
    voteAndGoBack();
    simulation.cutLinks.add(Set.of(0, 1));
    simulation.onlooker =
        (_, message) -> {
          if (message instanceof Vouching.Request request) {
            requests.add(request);
          }
        };
    prepare(LATE, 1);
    decide(LATE, 1);
    canvass();
    send(
        Vouching.at(1, 1), new Vouching.Vouched(requests.getFirst().name(), List.of(origin(0, 1))));
    simulation.cutLinks.clear();

    assertBalanceSettlesAt(1);
  }

  /** The first vote may have been a decline. The other shard goes by the second. */
  @Test
  void norByTheShardThatHasLostItsVoteAndCastAnother() {
    voteAndGoBack();
    canvass();
    Citation lost = places.get(0);
    prepare(LATE, 0, 1);
    var abort = new Shard.Decide(LATE, false);
    send(Shard.at(0, 0), new Shard.CitingDecide(abort, List.of(lost, places.get(1))));

    assertBalanceSettlesAt(2);
    assertThat(simulation.marked("resolved to commit")).isEqualTo(2);
  }

  @Test
  void aDecisionThatIsNotYetLoggedIsAnObjection() {
    prepare(LATE, 1);
    voteAndGoBack();
    tables.get(1).stalled = true;
    decide(LATE, 1);
    canvass();

    assertThat(canvasses).singleElement().matches(it -> it.against().equals(List.of(0)));
  }

  /** Else the questions would grow with the square of an attempt's width. */
  @Test
  void oneQuestionServesAllRequestsBeforeItAndNoLaterOne() {
    var vouched = new ArrayList<Long>();
    simulation.onlooker =
        (_, message) -> {
          if (message instanceof Vouching.Vouched) {
            vouched.add(simulation.sent(Vouching.Answer.class));
          }
        };
    long answers = simulation.sent(Vouching.Answer.class);
    var first = List.of(new ShardMap.Owner(0, List.of(0), ShardMap.FOUNDING));

    for (int number = 0; number < 100; number++) {
      var request = new Vouching.Request(new Vouching.Name(0, 0, number), first, Vouching.at(1, 1));
      simulation.contextOf(Shard.at(1, 1)).send(Vouching.NOTARY.at(1), request);
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(vouched).hasSize(100).startsWith(answers + 1);
    assertThat(vouched.subList(1, 100)).containsOnly(answers + 2);
  }

  @Test
  void aShardThatFailsJustAfterAFirstCommitKeepsNoKeyLockedElsewhere() {
    beginNextReign(1);
    prepare(LATE, 0, 1);
    simulation.cutLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2)));
    decide(LATE, 1);

    assertThat(leaders.get(1).status().undecided()).isZero();
  }

  @Test
  void forWhichAVoteWaitsButNotForLong() {
    beginNextReign(1);
    simulation.cutLinks.addAll(List.of(Set.of(0, 1), Set.of(0, 2)));
    places.clear();
    prepare(LATE, 1);
    assertThat(places).isEmpty();

    simulation.runFor(Duration.ofMillis(250));
    assertThat(places).containsKey(1);
  }

  @Test
  void theQuestionGoesRoundACutLink() {
    beginNextReign(1);
    simulation.cutLinks.add(Set.of(0, 1));
    prepare(LATE, 0, 1);
    decide(LATE, 0, 1);

    assertBalanceSettlesAt(2);
    assertThat(simulation.sent(Fellow.Resolve.class)).as("questions about votes").isZero();
  }

  @Test
  void aChildTakesNoSlotsThatItsParentHasGotBack() {
    var deed = new Disk.Put(RowKeys.DEED, Stored.Deed.to(new Span(4_096, 8_191)));
    var last =
        new Handover.Parcel(new Handover.Label(1, 1, 0, 1), List.of(deed), true, Handover.at(0, 0));
    voteAndGoBack();
    send(Handover.at(2, 2), new Handover.Citable(last, List.of(places.get(0))));
    assertThat(leaders.get(2).awaitsSlots()).isTrue();

    send(Handover.at(2, 2), new Handover.Citable(last, List.of(origin(0, 2))));
    assertThat(leaders.get(2).servedSlots()).isPresent();
  }

  private void voteAndGoBack() {
    SteadyTable table = tables.getFirst();
    var snapshot = Map.copyOf(table.rows);
    prepare(LATE, 0);
    table.rows.clear();
    table.rows.putAll(snapshot);
    table.origin = origin(0, 2);
    beginNextReign(0);
  }

  private void canvass() {
    var end = new Reach(places.get(0).after(-1), List.of(), 0);
    send(Vouching.at(1, 1), new Vouching.Doubt(List.of(end), 0, 1));
  }

  private void beginNextReign(int shard) {
    tables
        .get(shard)
        .beginNextReign(simulation.contextOf(Shard.at(shard, shard).as(Table.REPLICA)));
    simulation.runFor(Duration.ofMillis(30));
  }

  private void prepare(Attempt attempt, int... shards) {
    List<Integer> slots = PARTS.stream().map(Part::slot).toList();
    for (int shard : shards) {
      send(
          Shard.at(shard, shard),
          new Shard.Prepare(attempt, new Age(0, 0), slots, PARTS.get(shard), COORDINATOR));
    }
  }

  private void decide(Attempt attempt, int... shards) {
    var cited = List.of(places.get(0), places.get(1));
    for (int shard : shards) {
      send(Shard.at(shard, shard), new Shard.CitingDecide(new Shard.Decide(attempt, true), cited));
    }
  }

  private <M> void send(Ref<M> to, M message) {
    simulation.contextOf(COORDINATOR).send(to, message);
    simulation.runFor(Duration.ofMillis(35));
  }

  private void assertBalanceSettlesAt(int balance) {
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(leaders).allMatch(it -> it.status().undecided() == 0);
    var row = (Stored.Data) tables.get(1).rows.get(RowKeys.data(KEY));
    assertThat(row.cell().value()).contains(Bytes.of(Integer.toString(balance)));
  }

  private static Citation origin(int shard, long name) {
    return new Citation(shard, 1, name, 0, 0);
  }
}
