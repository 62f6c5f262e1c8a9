package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Makes one node's replicas match the chart, tells the node's machines where the shards are, and
 * passes its clients' requests to the directory.
 *
 * <p>Creating a replica is harmless, so any committed chart is reason enough, whoever passes it on.
 * Erasing is not. After a start the disk may be old, and a late chart from between then and now may
 * omit a replica that has since come back. So a host erases nothing until it is <em>sure</em>: it
 * has a chart that the directory has proven to be the latest since this start. Any later chart that
 * gives it the replica again waits for its {@code ready} before the group counts on it.
 */
public final class Host implements Machine<Object> {
  /** What a host serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Placement.DESK, Post.HOST, Tenancy.LANDLORD);

  /**
   * What a host is told when its node starts.
   *
   * @param seed whom to ask for a chart if it has none: the cluster as it was at some time
   * @param readers the node's coordinators
   */
  public record Setting(
      Chart seed,
      Member.Addresses addresses,
      List<Ref<ShardMap>> readers,
      List<Ref<Chart>> watchers) {}

  /**
   * For operators.
   *
   * @param informed whether it has had news since it started, and has acted on it
   * @param groups those that it has a replica of and should
   */
  public record Status(Chart chart, boolean informed, List<Integer> groups) {}

  private record Tick() {}

  private record Stored(long epoch) {}

  private final Setting setting;
  private final PlacementSettings settings;
  private final Tenants tenants = new Tenants();

  private Chart chart = Chart.NONE;
  private long durable = Chart.NONE.epoch();
  private long ready = Chart.NONE.epoch();
  private boolean sure;

  /** The epoch of its chart when it first had news from anyone. */
  private long firstNews = Long.MAX_VALUE;

  /** The directory's leader, if it has spoken since the last tick. */
  private int leader = Post.HEARSAY;

  /** The one that was reported to at the last tick. */
  private int reportedTo = Post.HEARSAY;

  /** Null unless the roll is being called. */
  private Muster muster;

  private int calls;

  public Host(Setting setting, PlacementSettings settings) {
    this.setting = setting;
    this.settings = settings;
  }

  /** The disk of a node's host in a new cluster. */
  public static Map<Bytes, Object> foundingRows(Chart founding, int node) {
    var rows = new TreeMap<Bytes, Object>();
    Rows.of(founding).forEach(row -> rows.put(row.key(), row.value()));
    rows.put(Rows.HELD, Tenants.wantedOn(node, founding));
    return rows;
  }

  public Status status() {
    return new Status(chart, ready >= firstNews, tenants.staying());
  }

  /** After {@link Post.CallTheRoll}: the nodes that must answer before a disk is vouched for. */
  public List<Integer> awaited() {
    return muster.awaited(chart, nodes());
  }

  @Override
  public void start(Context context) {
    chart = Rows.chartIn(context.disk().scan(Bytes.EMPTY, Table.END, Integer.MAX_VALUE), chart);
    durable = chart.epoch();
    tenants.recover(context);
    if (!chart.equals(Chart.NONE)) {
      settle(context);
      publish(context);
    }
    report(context);
    context.setTimer(new Tick(), settings.tick());
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Post.News news -> hear(news, context);
      case Post.Query(int node, long known) -> {
        if (!chart.equals(Chart.NONE)) {
          context.send(Post.HOST.at(node), hearsay(known));
        }
      }
      case Post.CallTheRoll() ->
          muster =
              new Muster(new Post.Call(context.incarnation(), ++calls), settings.patience().down());
      case Post.RollCall(int node, Chart theirs, Post.Call call) -> {
        if (theirs.epoch() > chart.epoch()) {
          adopt(theirs.since(chart.epoch()), context);
        }
        var answer =
            new Post.Present(context.self().node(), durable, hearsay(theirs.epoch()), call);
        context.send(Post.HOST.at(node), answer);
      }
      case Post.Present answer when muster != null -> {
        hear(answer.news(), context);
        muster.hear(answer);
      }
      case Post.Present _ -> {}
      case Placement.Ask ask -> tell(new Post.Forward(ask), context);
      case Post.Relay(var client, var answer) -> context.send(client, answer);
      case Tenancy.Left(int group) -> {
        tenants.left(group, chart, context);
        settle(context);
        report(context);
      }
      default -> throw new UnexpectedInput("a host does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    switch (reminder) {
      case Stored(long epoch) -> {
        durable = epoch;
        settle(context);
        report(context);
      }
      case Tick() -> {
        reportedTo = leader;
        leader = Post.HEARSAY;
        report(context);
        if (reportedTo == Post.HEARSAY) {
          askAround(context);
        }
        if (muster != null) {
          muster.call(chart, nodes(), context);
        }
        context.setTimer(reminder, settings.tick());
      }
      default -> Machine.super.remind(reminder, context);
    }
  }

  private void hear(Post.News news, Context context) {
    if (news.since() <= chart.epoch() && chart.epoch() < news.changes().epoch()) {
      adopt(news.changes().since(chart.epoch()), context);
    }
    boolean caughtUp = chart.epoch() >= news.changes().epoch();
    if (caughtUp) {
      firstNews = Math.min(firstNews, chart.epoch());
    }
    if (!sure && caughtUp && news.freshFor().equals(Optional.of(context.incarnation()))) {
      sure = true;
      settle(context);
    }
    if (news.leader() != Post.HEARSAY) {
      leader = news.leader();
      if (news.changes().epoch() < chart.epoch()) {
        context.send(Post.directoryAt(leader), new Post.Recalled(chart));
      }
      if (reportedTo != leader) {
        reportedTo = leader;
        report(context);
      }
    }
  }

  private void adopt(Chart changes, Context context) {
    chart = chart.with(changes);
    var rows = new ArrayList<>(Rows.of(changes));
    rows.add(tenants.reserve(chart, context.self().node()));
    context.disk().write(rows);
    context.disk().sync(new Stored(chart.epoch()));
    publish(context);
  }

  private void publish(Context context) {
    ShardMap map = chart.map();
    setting.watchers().forEach(watcher -> context.send(watcher, chart));
    setting.readers().forEach(reader -> context.send(reader, map));
    tenants.route(map, context);
  }

  /** Acts only on a durable chart, so that a replica which has run is restarted after a crash. */
  private void settle(Context context) {
    if (durable != chart.epoch()) {
      return;
    }
    if (tenants.admit(chart, context)) {
      ready = durable;
    }
    if (sure) {
      tenants.evict(chart, context);
    }
  }

  private void report(Context context) {
    Optional<Long> unsure = sure ? Optional.empty() : Optional.of(context.incarnation());
    tell(
        new Post.Report(context.self().node(), setting.addresses(), chart.epoch(), ready, unsure),
        context);
  }

  private void askAround(Context context) {
    int self = context.self().node();
    int nodes = nodes();
    if (nodes > 1) {
      int other = (self + 1 + context.choose(nodes - 1)) % nodes;
      context.send(Post.HOST.at(other), new Post.Query(self, chart.epoch()));
    }
  }

  private int nodes() {
    return Math.max(chart.members().size(), setting.seed().members().size());
  }

  private Post.News hearsay(long known) {
    return new Post.News(known, chart.since(known), Post.HEARSAY, Optional.empty());
  }

  private List<Integer> directory() {
    Chart best = chart.equals(Chart.NONE) ? setting.seed() : chart;
    return best.group(Group.DIRECTORY).orElseThrow().hosts();
  }

  private void tell(Post.ToDirectory message, Context context) {
    List<Integer> nodes = reportedTo == Post.HEARSAY ? directory() : List.of(reportedTo);
    nodes.forEach(node -> context.send(Post.directoryAt(node), message));
  }
}
