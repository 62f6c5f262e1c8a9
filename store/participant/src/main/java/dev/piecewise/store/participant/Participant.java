package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One replica of a shard. While its table leads it runs a {@link Reign}; otherwise it only tells
 * clients where to go. It has no disk of its own.
 */
public final class Participant implements Machine<Object> {
  /** What a participant serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(
          Shard.REPLICA,
          Fellow.SHARD,
          Resharding.SHARD,
          Reconciliation.SHARD,
          Handover.PEER,
          ClockPoll.REPLICA,
          Relay.REPLICA,
          Vouching.SHARD,
          Table.CLIENT);

  /** The node's pool of memory for what leaders have taken on, loaded, and not yet written. */
  public static final String MEMORY = "shards";

  /** The types that a participant puts in its table. */
  public static final List<Class<?>> STORED = List.of(Stored.class);

  /**
   * For operators.
   *
   * @param serving whether this replica leads, and has rebuilt its locks
   * @param undecided the attempts that hold keys here; most are a few milliseconds old
   * @param inDoubt those of them about which the other shards have had to be asked
   * @param orphaned those of them that another shard has forgotten. They stay until an operator's
   *     {@link Reconciliation}, unless this leader has been deposed
   * @param waiting the requests that wait for keys
   */
  public record Status(boolean serving, int undecided, int inDoubt, int orphaned, int waiting) {}

  private final int shard;
  private final Optional<Span> foundedWith;
  private final Settings settings;

  /** Those who asked something since the last news of a leader, and will be told the next. */
  private final Set<Ref<Shard.Reply>> clients = new LinkedHashSet<>();

  /** What came while the reign was not yet ready for it. */
  private final Deque<Object> early = new ArrayDeque<>();

  /** Only what others have said. A reign adds the shard's own splits, which it may yet lose. */
  private ShardMap map;

  private int leader = Shard.NO_LEADER;

  /** Null while following. */
  private Reign reign;

  /** Takes the map with which the cluster was founded, never a later one. */
  public Participant(ShardMap founding, int shard, Settings settings) {
    map = founding;
    foundedWith = founding.slotsOf(shard).stream().findFirst();
    this.shard = shard;
    this.settings = settings;
  }

  /** The rows of a table whose shard starts out with these keys. An empty table has none. */
  public static SortedMap<Bytes, Stored> rowsOf(Map<Bytes, Cell> cells) {
    var rows = new TreeMap<Bytes, Stored>();
    cells.forEach((key, cell) -> rows.put(RowKeys.data(key), new Stored.Data(cell)));
    long keys = cells.values().stream().filter(Cell::isPresent).count();
    rows.put(RowKeys.CENSUS, new Stored.Census(keys));
    return rows;
  }

  /** The slot that a row of a participant's table belongs to, if it belongs to one. */
  public static OptionalInt slotOf(Disk.Row row) {
    return RowKeys.hasSlot(row.key())
        ? OptionalInt.of(RowKeys.slotIn(row.key()))
        : OptionalInt.empty();
  }

  public Status status() {
    return reign == null ? new Status(false, 0, 0, 0, 0) : reign.status();
  }

  /** The slots for which it answers requests now, if any. */
  public Optional<Span> servedSlots() {
    return reign == null ? Optional.empty() : reign.servedSlots();
  }

  /** Whether it leads a child that has no slots yet. */
  public boolean awaitsSlots() {
    return reign != null && reign.awaitsSlots();
  }

  /** Whether its table leads, as far as it knows. What it is asked is then not dropped. */
  public boolean leads() {
    return reign != null;
  }

  /** What it has been told of where the shards are. */
  public ShardMap map() {
    return map;
  }

  /** Whether it has no work in hand, and counts none. */
  public boolean isAtRest() {
    return reign == null || reign.isAtRest();
  }

  @Override
  public void receive(Object message, Context context) {
    if (message instanceof Table.Reply reply) {
      hearTable(reply, context);
      return;
    }
    if (message instanceof ClockPoll.Request(var asker)) {
      context.send(asker, new ClockPoll.Reading(context.self().node(), context.clockMillis()));
      return;
    }
    if (message instanceof Relay.Question question) {
      context.mark("asked in a leader's place");
      question.put(context);
      return;
    }
    if (message instanceof Vouching.Doubt(var ends, int node, long round)) {
      List<Integer> against = reign == null ? List.of() : reign.doubt(ends);
      context.send(context.self(Log.REPLICA), new Log.Canvass(ends, against, node, round));
      return;
    }
    if (learnsFrom(message, context)) {
      return;
    }
    Optional<Ref<Shard.Reply>> client = clientOf(message);
    if (client.isPresent() && clients.size() < settings.limits().clientsAdvised()) {
      clients.add(client.get());
    }
    if (reign == null) {
      client.ifPresent(it -> advise(it, context));
      adviseFellow(message, context);
      passAnswerOn(message, context);
    } else if (reign.isReadyFor(message)) {
      serve(message, context);
    } else if (early.size() < settings.limits().requests()) {
      early.add(message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder instanceof Decisions.Suspected(int node)) {
      reign.suspect(node, context);
    } else {
      reign.remind((Reminder) reminder, context);
    }
  }

  private void hearTable(Table.Reply reply, Context context) {
    switch (reply) {
      case Table.Lead(long number) -> {
        changeLeader(context.self().node(), context);
        reign = new Reign(new Desk(shard, foundedWith, map, number, settings), settings);
        reign.begin(context);
      }
      case Table.Follow(int node) ->
          changeLeader(node == Table.NO_LEADER ? Shard.NO_LEADER : node, context);
      case Table.Closing() -> {
        changeLeader(Shard.NO_LEADER, context);
        context.send(context.self(Table.REPLICA), new Table.Closed());
        context.stop();
      }
      case Table.Begins begins -> reign.begins(begins);
      case Table.Torn _ -> reign.onTorn();
      case Table.Written written -> reign.written(written.number(), context);
      case Table.Confirmed confirmed -> reign.confirmed(confirmed.number(), context);
      case Table.MembersChanged changed -> reign.membersChanged(changed.epoch(), context);
      case Table.Rows rows -> {
        reign.found(Question.withId(rows.id()), rows.rows(), context);
        serveEarly(context);
      }
    }
  }

  /** Returns whether the message was news of the map, which is for leaders and followers alike. */
  private boolean learnsFrom(Object message, Context context) {
    ShardMap known =
        switch (message) {
          case Resharding.Chart(ShardMap news) -> map.with(news);
          case Fellow.Rerouted(ShardMap.Range route) -> map.with(route);
          case Fellow.Relocated(ShardMap.Owner owner) -> map.with(owner);
          default -> null;
        };
    if (known != null && !known.equals(map)) {
      map = known;
      if (reign != null) {
        reign.learn(map, context);
      }
    }
    return known != null;
  }

  private void serveEarly(Context context) {
    for (int left = early.size(); left > 0; left--) {
      Object message = early.removeFirst();
      if (reign.isReadyFor(message)) {
        serve(message, context);
      } else {
        early.add(message);
      }
    }
  }

  private void serve(Object message, Context context) {
    switch (message) {
      case Shard.Request request -> reign.take(request, context);
      case Fellow.Message fromFellow -> reign.take(fromFellow, context);
      case Resharding.Order order -> reign.take(order, context);
      case Reconciliation.Order order -> reign.take(order, context);
      case Handover.Message fromKin -> reign.take(fromKin, context);
      case ClockPoll.Reading reading -> reign.take(reading, context);
      case Vouching.Question question -> reign.take(question, context);
      case Vouching.Vouched answer ->
          reign.take(answer, context).forEach(it -> receive(it, context));
      case Relay.Answer(var answer) -> reign.take(answer, context);
      default -> throw new UnexpectedInput("a participant is sent only its own messages");
    }
  }

  /** Whatever was under way is dropped, so its clients are told to ask again. */
  private void changeLeader(int node, Context context) {
    if (reign != null) {
      reign.end(context);
      reign = null;
      context.nowHolds(MEMORY, 0);
      early.clear();
    }
    leader = node;
    clients.forEach(client -> advise(client, context));
    if (leader != Shard.NO_LEADER) {
      clients.clear();
    }
  }

  private void advise(Ref<Shard.Reply> client, Context context) {
    context.send(client, new Shard.Leader(shard, context.self().node(), leader));
    relocation().ifPresent(owner -> context.send(client, new Shard.Relocated(owner)));
  }

  private void adviseFellow(Object message, Context context) {
    Object question = message instanceof Fellow.Appeal appeal ? appeal.resolve() : message;
    if (question instanceof Fellow.Resolve resolve) {
      relocation().ifPresent(owner -> context.send(resolve.asker(), new Fellow.Relocated(owner)));
    }
  }

  private void passAnswerOn(Object message, Context context) {
    if (message instanceof Fellow.Message it && Relay.isAnswer(it) && leader != Shard.NO_LEADER) {
      context.send(Relay.at(leader, shard), new Relay.Answer(it));
    }
  }

  /** A replica that a move has left behind never hears of a leader again. */
  private Optional<ShardMap.Owner> relocation() {
    return leader != Shard.NO_LEADER
        ? Optional.empty()
        : map.rangesOf(shard).stream()
            .map(ShardMap.Range::owner)
            .filter(owner -> owner.epoch() > ShardMap.FOUNDING)
            .findFirst();
  }

  private static Optional<Ref<Shard.Reply>> clientOf(Object message) {
    return Optional.ofNullable(
        switch (message) {
          case Shard.Prepare prepare -> prepare.client();
          case Shard.Dated dated -> dated.prepare().client();
          case Shard.Withdraw withdraw -> withdraw.client();
          case Shard.Read read -> read.client();
          case Shard.Expire expire -> expire.lookup().client();
          case Shard.Scan scan -> scan.client();
          case Shard.Count count -> count.client();
          case Shard.Probe probe -> probe.client();
          default -> null;
        });
  }
}
