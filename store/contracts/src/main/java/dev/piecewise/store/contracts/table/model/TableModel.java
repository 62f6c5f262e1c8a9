package dev.piecewise.store.contracts.table.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.ModelLeadership.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Everything that a replicated table may do. It keeps what makes one dangerous: deposed leaders
 * that go on answering from an old table, acknowledgements that come late or never, and writes that
 * land after their leader has stepped down or crashed.
 *
 * <p>It holds no log and no followers, since a client sees a lagging replica only when that leads.
 * Whether a write committed is decided when it first shows: at its acknowledgement, or when the
 * next leadership begins.
 */
public final class TableModel implements SharedModel<Table.Request> {
  private final String name;
  private final List<Integer> nodes;

  /**
   * For each node that is not gone for good, how many leaderships it has begun since it started.
   */
  private final TreeMap<Integer, Long> leadershipsBegun = new TreeMap<>();

  /** The leaderships whose clients have not been told of their end, by node. */
  private final TreeMap<Integer, ModelLeadership> leaderships = new TreeMap<>();

  /** While nobody leads, the table that the last leader knew of; otherwise null. */
  private TableContents leftContents;

  /** While nobody leads, the last leader's open writes. Any prefix of them may have committed. */
  private final List<Table.Write> leftWrites = new ArrayList<>();

  /**
   * Whether there has been a leadership or a crash. Until then the first node is the one to lead.
   */
  private boolean begun;

  /** Names the latest recovery point. A damaged disk or a rollback leads to a new one. */
  private long restarts;

  public TableModel(String name, List<Integer> nodes, TableContents initial) {
    this.name = name;
    this.nodes = List.copyOf(nodes);
    this.leftContents = initial;
    nodes.forEach(node -> leadershipsBegun.put(node, 0L));
  }

  /** The name that this table's replicas and clients share. */
  public String name() {
    return name;
  }

  public List<Integer> nodes() {
    return nodes;
  }

  /** The table with every write that is certain to have committed. */
  public TableContents committed() {
    ModelLeadership newest = newest();
    return newest == null ? leftContents : newest.acknowledged();
  }

  /**
   * The writes after {@link #committed}, of which any prefix may yet turn out to have committed.
   */
  public List<Table.Write> open() {
    ModelLeadership newest = newest();
    return List.copyOf(newest == null ? leftWrites : newest.unacknowledged());
  }

  /** The members that the newest leadership has asked for, and not yet been given. */
  public Optional<List<Integer>> wantedMembers() {
    return Optional.ofNullable(newest()).flatMap(ModelLeadership::wantedMembers);
  }

  /** How many clients have been told that they lead, and not yet that they have stopped. */
  public int claimants() {
    return leaderships.size();
  }

  /**
   * What a forced recovery does, and no table does by itself: ends every leadership, and loses all
   * the writes since these contents.
   */
  public void rollBack(TableContents earlier, ModelContext step) {
    List.copyOf(leaderships.keySet()).forEach(node -> follow(node, Table.NO_LEADER, step));
    leftContents = earlier;
    restarts++;
    leftWrites.clear();
  }

  @Override
  public void receive(Table.Request request, Context context) {
    int node = context.self().node();
    long latest = leadershipsBegun.get(node);
    Require.ofSender(
        request.leadership() <= latest, "a request names a leadership that was announced");
    if (request.leadership() == latest && leaderships.containsKey(node)) {
      leaderships.get(node).take(request);
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    begun = true;
    restarts += crash.damagesDisk() ? 1 : 0;
    endLeadership(node);
    if (crash == Crash.FOR_GOOD) {
      leadershipsBegun.remove(node);
    } else {
      leadershipsBegun.put(node, 0L);
    }
  }

  /**
   * It has no log, so it says only whose log a leadership starts in. A table passes the rest on.
   */
  @Override
  public Optional<Object> abstractionOf(Object message) {
    return Optional.of(
        message
                instanceof
                Table.BecameLeader(long leadership, LeadershipStart(var position, _, _, _))
            ? new Table.BecameLeader(
                leadership, new LeadershipStart(LogDependency.startOf(position.shard())))
            : message);
  }

  @Override
  public void offer(Actions actions) {
    for (int node : leadershipsBegun.keySet()) {
      String who = "node " + node;
      ModelLeadership leadership = leaderships.get(node);
      if (leadership == null) {
        if (newest() == null && (begun || node == nodes.getFirst())) {
          actions.will(who + " leads", step -> lead(node, step));
        } else {
          actions.mishap(who + " takes over", step -> lead(node, step));
        }
        actions.mishap(who + " makes a false start", step -> startFalsely(node, step));
      } else {
        leadership.offer(who, actions, (step, reply) -> send(node, reply, step));
        if (!leadership.isNewest()) {
          actions.will(who + " learns it is deposed", step -> follow(node, Table.NO_LEADER, step));
        }
      }
      actions.mishap(who + " follows anyone", step -> follow(node, anyHint(node, step), step));
    }
  }

  private void lead(int node, ModelContext step) {
    TableContents tableContents = committed();
    List<Table.Write> open = open();
    int landed = step.choose(open.size() + 1);
    for (Table.Write write : open.subList(0, landed)) {
      tableContents = tableContents.after(write.changes());
    }
    ModelLeadership previous = newest();
    if (previous != null) {
      previous.depose(landed);
    }
    begun = true;
    leftContents = null;
    leftWrites.clear();
    begin(node, new ModelLeadership(Standing.NEWEST, tableContents), step);
  }

  private void startFalsely(int node, ModelContext step) {
    begin(node, new ModelLeadership(Standing.FALSE_START, TableContents.EMPTY), step);
  }

  private void begin(int node, ModelLeadership leadership, ModelContext step) {
    leaderships.put(node, leadership);
    var start = new LeadershipStart(new LogDependency(ReplicaGroup.idOf(name), 0, restarts, 0, 0));
    send(node, new Table.BecameLeader(leadershipsBegun.merge(node, 1L, Long::sum), start), step);
  }

  private void follow(int node, int hint, ModelContext step) {
    endLeadership(node);
    send(node, new Table.BecameFollower(hint), step);
  }

  private void endLeadership(int node) {
    ModelLeadership ended = leaderships.remove(node);
    if (ended != null && ended.isNewest()) {
      leftContents = ended.acknowledged();
      leftWrites.addAll(ended.unacknowledged());
    }
  }

  private int anyHint(int node, ModelContext step) {
    int hint = step.choose(nodes);
    return hint == node ? Table.NO_LEADER : hint;
  }

  private ModelLeadership newest() {
    return leaderships.values().stream().filter(ModelLeadership::isNewest).findFirst().orElse(null);
  }

  private void send(int node, Table.Reply reply, ModelContext step) {
    step.at(Table.REPLICA.at(node, name)).send(Table.CLIENT.at(node, name), reply);
  }
}
