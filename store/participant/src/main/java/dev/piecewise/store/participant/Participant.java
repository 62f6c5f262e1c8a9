package dev.piecewise.store.participant;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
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
 * One replica of a shard. While its table leads it runs a {@link ShardLeader}; otherwise it only
 * tells clients where to go. Its own disk has only the {@link ListedIds}.
 */
public final class Participant implements Machine<Object> {
  /** What a participant serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(
          Shard.REPLICA,
          PeerShard.SHARD,
          Resharding.SHARD,
          Reconciliation.SHARD,
          SplitTransfer.PEER,
          ClockPoll.REPLICA,
          RecoveryPointCheck.SHARD,
          Backup.SHARD,
          Table.CLIENT);

  /** The node's pool of memory for what leaders have taken on, loaded, and not yet written. */
  public static final String MEMORY = "shards";

  /** The pool for what a node's leaders are writing beyond the bytes of its requests. */
  public static final String EXPANSION_MEMORY = "expansion";

  /** The types that a participant puts in its table, and on its own disk. */
  public static final List<Class<?>> STORED =
      List.of(ShardRow.class, Reconciliation.RaiseFence.class);

  /**
   * For operators.
   *
   * @param serving whether this replica leads, and has rebuilt its locks
   * @param undecided the attempts that hold keys here; most are a few milliseconds old
   * @param inDoubt those of them about which the other shards have had to be asked
   * @param orphaned those of them that another shard has forgotten. They stay until an operator's
   *     {@link Reconciliation}, unless this leader has been deposed
   * @param waiting the requests that wait for keys
   * @param permanentIds the outcomes that are kept for ever
   */
  public record Status(
      boolean serving,
      int undecided,
      int inDoubt,
      int orphaned,
      int waiting,
      long permanentIds,
      long keys) {}

  /**
   * For operators: an attempt that holds keys here, and about which other shards have had to be
   * asked.
   *
   * @param id the client's, if it gave one
   * @param awaited the slots of the parts whose votes are not known
   */
  public record InDoubt(Optional<Bytes> id, List<Bytes> keys, List<Integer> awaited) {}

  private final int shard;
  private final Optional<SlotRange> foundedWith;
  private final ParticipantSettings participantSettings;
  private final String fetcher;

  /** Those who asked something since the last news of a leader, and will be told the next. */
  private final Set<Ref<Shard.Reply>> clients = new LinkedHashSet<>();

  /** What came while the leadership was not yet ready for it. */
  private final Deque<Object> early = new ArrayDeque<>();

  /**
   * Only what others have said. A leadership adds the shard's own splits, which it may yet lose.
   */
  private ShardMap map;

  private final ListedIds listedIds = new ListedIds();

  private final UncheckedSlots uncheckedSlots = new UncheckedSlots();

  private int leader = Shard.NO_LEADER;

  /** Null while following. */
  private ShardLeader shardLeader;

  /** Takes the map with which the cluster was founded, never a later one. */
  public Participant(ShardMap founding, int shard, ParticipantSettings participantSettings) {
    this(founding, shard, participantSettings, RecoveryPointFetcher.NAME);
  }

  private Participant(
      ShardMap founding, int shard, ParticipantSettings participantSettings, String fetcher) {
    this.fetcher = fetcher;
    map = founding;
    foundedWith = founding.slotsOf(shard).stream().findFirst();
    this.shard = shard;
    this.participantSettings = participantSettings;
  }

  /**
   * The participant of whichever shard it is named for.
   *
   * @param fetcher the name of the {@link RecoveryPointFetcher} on each of the shard's nodes
   */
  public static Blueprint blueprint(
      ShardMap founding, ParticipantSettings participantSettings, String fetcher) {

    return new Blueprint(
        INTERFACES,
        self ->
            new Participant(
                founding, ReplicaGroup.idOf(self.name()), participantSettings, fetcher));
  }

  /**
   * The rows of a table whose shard starts out with these keys. An empty table has none. The first
   * leader indexes them.
   */
  public static SortedMap<Bytes, ShardRow> rowsOf(Map<Bytes, VersionedValue> cells) {
    var rows = new TreeMap<Bytes, ShardRow>();
    cells.forEach(
        (key, versionedValue) -> rows.put(RowKeys.data(key), new ShardRow.Data(versionedValue)));
    long keys = cells.values().stream().filter(VersionedValue::isPresent).count();
    boolean indexed = cells.keySet().stream().noneMatch(KeyRanges::isIndexed);
    rows.put(RowKeys.KEY_COUNT, new ShardRow.KeyCount(keys, 0, indexed));
    return rows;
  }

  /** The slot that a row of a participant's table belongs to, if it belongs to one. */
  public static OptionalInt slotOf(Disk.Row row) {
    return RowKeys.hasSlot(row.key())
        ? OptionalInt.of(RowKeys.slotIn(row.key()))
        : OptionalInt.empty();
  }

  public Status status() {
    return shardLeader == null ? new Status(false, 0, 0, 0, 0, 0, 0) : shardLeader.status();
  }

  public List<InDoubt> oldestInDoubt(int most) {
    return shardLeader == null ? List.of() : shardLeader.oldestInDoubt(most);
  }

  /** The slots for which it answers requests now, if any. */
  public Optional<SlotRange> servedSlots() {
    return shardLeader == null ? Optional.empty() : shardLeader.servedSlots();
  }

  /** Whether it leads a child that has no slots yet. */
  public boolean awaitsSlots() {
    return shardLeader != null && shardLeader.awaitsSlots();
  }

  /** Whether its table leads, as far as it knows. What it is asked is then not dropped. */
  public boolean leads() {
    return shardLeader != null;
  }

  /** Whether it leads, and keeps a change log for some backup. */
  public boolean logsChanges() {
    return shardLeader != null && shardLeader.logsChanges();
  }

  /** What it has been told of where the shards are. */
  public ShardMap map() {
    return map;
  }

  /** Whether it keeps money for an attempt that has yet to come. A timer ends that. */
  public boolean reservesFunds() {
    return shardLeader != null && shardLeader.reservesFunds();
  }

  /** Whether it may be holding votes back until it has heard from their other shards. */
  public boolean expectsRecoveryPoints() {
    return shardLeader != null && shardLeader.expectsRecoveryPoints();
  }

  /** How many of its waiters are debits on a key whose money it keeps in that way. */
  public int waitersBehindReservations() {
    return shardLeader == null ? 0 : shardLeader.waitersBehindReservations();
  }

  /** Whether it has no work in hand, and counts none. */
  public boolean isAtRest() {
    return shardLeader == null || shardLeader.isAtRest();
  }

  /** Whether every id that it was told to mark, and every fence, would outlive a crash. */
  public boolean hasStoredListedIds() {
    return listedIds.areDurable();
  }

  /** Whether it serves, and has yet to commit some marks. */
  public boolean isMarking() {
    return shardLeader != null && shardLeader.isMarking();
  }

  @Override
  public void receive(Object message, Context context) {
    if (message instanceof Table.Reply reply) {
      hearTable(reply, context);
      return;
    }
    if (message instanceof ClockPoll.Request(var asker, long tag)) {
      context.send(asker, new ClockPoll.Reading(context.self().node(), context.clockMillis(), tag));
      return;
    }
    if (message instanceof RecoveryPointCheck.Invalidate(var ends, int node, long round)) {
      List<Integer> against = shardLeader == null ? List.of() : shardLeader.invalidate(ends);
      context.send(context.self(Log.REPLICA), new Log.RollbackCheck(ends, against, node, round));
      return;
    }
    if (message instanceof RecoveryPointCheck.Compared compared) {
      uncheckedSlots.hear(compared);
      return;
    }
    if (learnsFrom(message, context)) {
      return;
    }
    if (message instanceof Reconciliation.RaiseFence order) {
      listedIds.add(order, context);
      if (shardLeader != null) {
        shardLeader.raiseFences(context);
      }
      return;
    }
    if (message instanceof Reconciliation.MarkUncertain(var ids)) {
      listedIds.add(ids, context);
      if (shardLeader != null) {
        shardLeader.markUncertain(ids, context);
      }
      return;
    }

    Optional<Ref<Shard.Reply>> client = clientOf(message);
    if (client.isPresent() && clients.size() < participantSettings.limits().clientsAdvised()) {
      clients.add(client.get());
    }
    if (shardLeader == null) {
      client.ifPresent(it -> advise(it, context));
      advisePeer(message, context);
    } else if (shardLeader.isReadyFor(message)) {
      serve(message, context);
    } else if (early.size() < participantSettings.limits().requests()) {
      early.add(message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder instanceof PreparedTransactions.Suspected(int node)) {
      shardLeader.suspect(node, context);
    } else if (reminder instanceof ListedIds.Stored) {
      listedIds.stored();
    } else {
      shardLeader.remind((LeaderTimer) reminder, context);
    }
  }

  private void hearTable(Table.Reply reply, Context context) {
    switch (reply) {
      case Table.BecameLeader leadership -> {
        changeLeader(context.self().node(), context);
        listedIds.recover(context.disk());
        uncheckedSlots.begin(leadership.start());
        shardLeader =
            new ShardLeader(
                shard, foundedWith, map, leadership, fetcher, listedIds, participantSettings);
        shardLeader.begin(context);
      }
      case Table.BecameFollower(int node) ->
          changeLeader(node == Table.NO_LEADER ? Shard.NO_LEADER : node, context);
      case Table.Closing() -> {
        changeLeader(Shard.NO_LEADER, context);
        listedIds.erase(context);
        context.send(context.self(Table.REPLICA), new Table.Closed());
        context.stop();
      }

      case Table.Torn _ -> shardLeader.onTorn();
      case Table.Written written -> shardLeader.written(written.number(), context);
      case Table.LeadershipConfirmed leadershipConfirmed ->
          shardLeader.confirmed(leadershipConfirmed.number(), context);
      case Table.MembersChanged changed -> shardLeader.membersChanged(changed.epoch(), context);
      case Table.Rows rows -> {
        shardLeader.found(ReadPurpose.withId(rows.id()), rows.rows(), context);
        serveEarly(context);
      }
    }
  }

  /** Returns whether the message was news of the map, which is for leaders and followers alike. */
  private boolean learnsFrom(Object message, Context context) {
    ShardMap known =
        switch (message) {
          case Resharding.ShardMapUpdate(ShardMap news) -> map.with(news);
          case PeerShard.Rerouted(ShardMap.Range route) -> map.with(route);
          case PeerShard.Relocated(ShardMap.Owner owner) -> map.with(owner);
          default -> null;
        };
    if (known != null && !known.equals(map)) {
      map = known;
      if (shardLeader != null) {
        shardLeader.learn(map, context);
      }
    }
    return known != null;
  }

  private void serveEarly(Context context) {
    for (int left = early.size(); left > 0; left--) {
      Object message = early.removeFirst();
      if (shardLeader.isReadyFor(message)) {
        serve(message, context);
      } else {
        early.add(message);
      }
    }
  }

  private void serve(Object message, Context context) {
    switch (message) {
      case Shard.Prepare prepare when uncheckedSlots.includeAny(prepare.slots()) ->
          context.mark("attempt names an unchecked shard");
      case Shard.JointRead read when uncheckedSlots.includeAny(read.slots()) ->
          context.mark("read names an unchecked shard");
      case Shard.Request request -> {
        context.observe(context.self(), request);
        shardLeader.take(request, context);
      }
      case PeerShard.Message fromPeer -> shardLeader.take(fromPeer, context);
      // A child would not know which shards are unchecked. The order is repeated.
      case Resharding.Split _ when !uncheckedSlots.all().isEmpty() ->
          context.mark("split waits for an unchecked shard");
      case Resharding.Order order -> shardLeader.take(order, context);
      case Reconciliation.Order order -> shardLeader.take(order, context);
      case SplitTransfer.Message fromKin -> shardLeader.take(fromKin, context);
      case Backup.Request request -> shardLeader.take(request, context);
      case ClockPoll.Reading reading -> shardLeader.take(reading, context);
      case RecoveryPointCheck.Question question ->
          shardLeader.take(question, uncheckedSlots.all(), context);
      case RecoveryPointCheck.Verified answer ->
          shardLeader.take(answer, context).forEach(it -> receive(it, context));
      default -> throw new UnexpectedInput("a participant is sent only its own messages");
    }
  }

  /** Whatever was under way is dropped, so its clients are told to ask again. */
  private void changeLeader(int node, Context context) {
    if (shardLeader != null) {
      shardLeader.end(context);
      shardLeader = null;
      context.nowHolds(MEMORY, 0);
      context.nowHolds(EXPANSION_MEMORY, 0);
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

  private void advisePeer(Object message, Context context) {
    Object question =
        message instanceof PeerShard.QueryVoteWithSlots queryVoteWithSlots
            ? queryVoteWithSlots.resolve()
            : message;
    if (question instanceof PeerShard.QueryVote queryVote) {
      relocation()
          .ifPresent(owner -> context.send(queryVote.asker(), new PeerShard.Relocated(owner)));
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
          case Shard.Withdraw withdraw -> withdraw.client();
          case Shard.Read read -> read.client();
          case Shard.JointRead joint -> joint.read().client();
          case Shard.AwaitFunds funds -> funds.debit().client();
          case Shard.Expire expire -> expire.lookup().client();
          case Shard.Scan scan -> scan.client();
          case Shard.Count count -> count.client();
          case Shard.Probe probe -> probe.client();
          default -> null;
        });
  }
}
