package dev.piecewise.store.contracts.table.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * The clients of all of a table's replicas. Whichever believes that it leads may ask anything. They
 * share one budget, which crashes do not refill, and no two writes store the same value.
 */
public final class AnyTableClient implements SharedModel<Table.Reply> {
  /**
   * How much is asked in a whole run.
   *
   * @param keys in ascending order
   * @param varied whether to use every kind of change and query, or only puts and whole reads
   */
  public record Demand(
      List<Bytes> keys, int writes, int queries, int confirms, int memberChanges, boolean varied) {
    public Demand {
      keys = List.copyOf(keys);
    }
  }

  /** What the client on one node has asked in its leadership. */
  private static final class Tenure {
    final long leadership;
    long writes;
    long confirms;
    long written;
    long confirmed;
    int openQueries;
    boolean changingMembers;

    Tenure(long leadership) {
      this.leadership = leadership;
    }

    boolean isAnswered() {
      return written == writes && confirmed == confirms && openQueries == 0 && !changingMembers;
    }
  }

  private final String name;
  private final List<Integer> nodes;
  private final Demand demand;
  private final TreeMap<Integer, Tenure> tenures = new TreeMap<>();
  private int writes;
  private int queries;
  private int confirms;
  private int memberChanges;

  public AnyTableClient(String name, List<Integer> nodes, Demand demand) {
    this.name = name;
    this.nodes = List.copyOf(nodes);
    this.demand = demand;
  }

  /** How many clients believe that they lead. */
  public int leaders() {
    return tenures.size();
  }

  /** Whether exactly one client leads, and has had an answer to all that it asked. */
  public boolean isServed() {
    return tenures.size() == 1 && tenures.firstEntry().getValue().isAnswered();
  }

  @Override
  public void receive(Table.Reply reply, Context context) {
    int node = context.self().node();
    switch (reply) {
      case Table.BecameLeader becameLeader ->
          tenures.put(node, new Tenure(becameLeader.leadership()));
      case Table.BecameFollower _, Table.Closing _ -> tenures.remove(node);
      case Table.Written written -> tenures.get(node).written = written.number();
      case Table.LeadershipConfirmed leadershipConfirmed ->
          tenures.get(node).confirmed = leadershipConfirmed.number();

      case Table.Torn _ -> throw new UnexpectedInput("a table is torn only by a forced restart");
      case Table.Rows _ -> tenures.get(node).openQueries--;
      case Table.MembersChanged _ -> tenures.get(node).changingMembers = false;
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    tenures.remove(node);
  }

  @Override
  public void offer(Actions actions) {
    for (int node : tenures.keySet()) {
      String who = "client " + node;
      if (writes < demand.writes()) {
        actions.may(who + " writes", step -> send(node, write(tenures.get(node), step), step));
      }
      if (queries < demand.queries()) {
        actions.may(who + " reads", step -> send(node, query(tenures.get(node), step), step));
      }
      if (confirms < demand.confirms()) {
        actions.may(who + " confirms", step -> send(node, confirm(tenures.get(node)), step));
      }
      if (memberChanges < demand.memberChanges()) {
        actions.may(
            who + " changes members", step -> send(node, change(tenures.get(node), step), step));
      }
    }
  }

  private Table.Request write(Tenure tenure, ModelContext step) {
    int value = ++writes;
    List<Bytes> keys = demand.keys();
    var options = new ArrayList<List<Disk.Change>>();
    keys.forEach(key -> options.add(List.of(new Disk.Put(key, value))));
    if (demand.varied()) {
      keys.forEach(key -> options.add(List.of(new Disk.Delete(key))));
      options.add(keys.stream().<Disk.Change>map(key -> new Disk.Put(key, value)).toList());
      options.add(
          List.of(
              new Disk.DeleteRange(Bytes.EMPTY, Table.END), new Disk.Put(keys.getLast(), value)));
    }
    return new Table.Write(tenure.leadership, ++tenure.writes, step.choose(options));
  }

  private Table.Request query(Tenure tenure, ModelContext step) {
    queries++;
    long id = ++tenure.openQueries;
    if (demand.varied() && step.chooseBoolean()) {
      return new Table.Scan(tenure.leadership, id, step.choose(demand.keys()), Table.END, 2);
    }
    return new Table.Read(tenure.leadership, id, demand.keys());
  }

  private Table.Request confirm(Tenure tenure) {
    confirms++;
    return new Table.ConfirmLeadership(tenure.leadership, ++tenure.confirms);
  }

  private Table.Request change(Tenure tenure, ModelContext step) {
    memberChanges++;
    tenure.changingMembers = true;
    return new Table.ChangeMembers(
        tenure.leadership, step.chooseBoolean() ? nodes : nodes.reversed(), 1);
  }

  private void send(int node, Table.Request request, ModelContext step) {
    step.at(Table.CLIENT.at(node, name)).send(Table.REPLICA.at(node, name), request);
  }
}
