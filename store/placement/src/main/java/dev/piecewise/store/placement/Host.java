package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.Reach;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Tenancy;
import dev.piecewise.store.contracts.shard.Vouching;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes one node's replicas match the chart, tells the node's machines where the shards are, and
 * passes its clients' requests to the directory.
 *
 * <p>Creating a replica is harmless, so any committed chart is reason enough, whoever passes it on.
 * Erasing is not. After a start the disk may be old, and a late chart from between then and now may
 * omit a replica that has since come back. So a host erases nothing until it is <em>sure</em>: it
 * has a chart that the directory has proven to be the latest since this start. Any later chart that
 * gives it the replica again waits for its {@code ready} before the group counts on it. A shard's
 * surplus replica also stays until the shard is heard to serve, since it may be the last.
 *
 * <p>An old disk may also hold a replica of a group that has left this node. Were its fellows'
 * disks old too, they would take each other for the group after a power cut. So a replica is told
 * that it is {@linkplain Tenancy.Listed listed} only once the host is sure, or has completed a
 * {@link TopologySync}.
 *
 * <p>A disk may even be from a history that the cluster has abandoned. {@link Eras} keep its chart
 * from spreading, and the directory then has it replaced. If a recovery has left whole nodes
 * behind, those may have a directory too. They are {@linkplain Chart#isOutsider outsiders}. What
 * they say of the history that was given up is ignored, and they are sent to the true directory.
 */
public final class Host implements Machine<Object> {
  /** What a host serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Placement.DESK, Post.HOST, Tenancy.LANDLORD);

  /**
   * What a host is told when its node starts.
   *
   * @param seed whom to ask for a chart if it has none: the cluster as it was at some time
   * @param foundingConfirmed whether the operator, or most nodes, have named its folder's founding
   * @param readers the node's coordinators
   * @param tables the groups of which the node has ever stored a table
   */
  public record Setting(
      Chart seed,
      boolean foundingConfirmed,
      Member.Addresses addresses,
      List<Ref<ShardMap>> readers,
      List<Ref<Chart>> watchers,
      List<Integer> tables) {}

  /**
   * For operators.
   *
   * @param informed whether it has learned a chart no older than its start, and has acted on it
   * @param sure whether the directory has served since its start
   * @param awaited the nodes that its {@link TopologySync} waits for, until it has such a chart
   * @param strangers those of them that have answered with another history
   * @param groups those that it has a replica of and should
   */
  public record Status(
      Chart chart,
      boolean informed,
      boolean sure,
      List<Integer> awaited,
      List<Integer> strangers,
      List<Integer> groups) {}

  private record Tick() {}

  private record Stored(long epoch) {}

  private record Replaced() {}

  private final Setting setting;
  private final PlacementSettings settings;
  private final Tenants tenants = new Tenants();
  private final Corroboration corroboration = new Corroboration();
  private final Canvassing canvassing = new Canvassing();

  /** The outsiders that it has heard of since the last tick. */
  private final TreeSet<Integer> outsiders = new TreeSet<>();

  private Chart chart = Chart.NONE;
  private long durable = Chart.NONE.epoch();
  private long ready = Chart.NONE.epoch();
  private Eras eras = Eras.NONE;
  private boolean sure;

  /** Whether it has stored the chart of another history, and only waits for its node to restart. */
  private boolean replaced;

  /** Null once its chart is known to be no older than this start. */
  private TopologySync sync;

  /** The epoch of its chart at that moment. */
  private long syncedAt = Long.MAX_VALUE;

  /** The directory's leader, if it has spoken since the last tick. */
  private int leader = Post.HEARSAY;

  /** The one that was reported to at the last tick. */
  private int reportedTo = Post.HEARSAY;

  public Host(Setting setting, PlacementSettings settings) {
    this.setting = setting;
    this.settings = settings;
  }

  /** The disk of a node's host in a new cluster. */
  public static Map<Bytes, Object> foundingRows(Chart founding, int node) {
    var rows = new TreeMap<Bytes, Object>();
    Rows.of(founding).forEach(row -> rows.put(row.key(), row.value()));
    rows.put(Rows.HELD, Tenants.wantedOn(node, founding));
    rows.put(Rows.UNUSED, true);
    return rows;
  }

  public Status status() {
    List<Integer> awaited = sync == null ? List.of() : sync.awaited(chart);
    return new Status(
        chart,
        ready >= syncedAt,
        sure,
        awaited,
        sync == null ? List.of() : sync.strangers(),
        tenants.staying());
  }

  @Override
  public void start(Context context) {
    List<Disk.Row> rows = context.disk().scan(Bytes.EMPTY, Table.END, Integer.MAX_VALUE);
    chart = Rows.chartIn(rows, chart);
    eras = Rows.erasIn(rows);
    durable = chart.epoch();
    tenants.recover(context);
    boolean firstStart = context.disk().get(Rows.UNUSED) != null;
    if (firstStart) {
      context.disk().write(List.of(new Disk.Delete(Rows.UNUSED)));
    }
    int leastTicks = firstStart ? 0 : settings.syncTicks();
    sync =
        new TopologySync(
            setting.seed(), context.self().node(), leastTicks, setting.foundingConfirmed());
    if (!chart.equals(Chart.NONE)) {
      settle(context);
      publish(context);
    }
    finishSyncIfDue(context);
    // Other nodes give the directory one tick to answer first.
    if (sync != null && directory().contains(context.self().node())) {
      sync.askAll(chart, context);
    }
    report(context);
    tellOutsiders(context);
    context.setTimer(new Tick(), settings.tick());
  }

  @Override
  public void receive(Object message, Context context) {
    if (replaced) {
      return;
    }
    switch (message) {
      case Post.News news when isGivenUp(news.leader(), news) -> outsiders.add(news.leader());
      case Post.QueryReply reply when isGivenUp(reply.node(), reply.news()) ->
          outsiders.add(reply.node());
      case Post.News news -> {
        news.changes().group(Group.DIRECTORY).stream()
            .flatMap(directory -> directory.hosts().stream())
            .filter(node -> isGivenUp(node, news))
            .forEach(outsiders::add);
        hear(news, false, context);
      }
      case Post.Query(int node, long known, long incarnation) -> {
        if (chart.isRecovered() && chart.isOutsider(node)) {
          outsiders.add(node);
        }
        var reply = new Post.QueryReply(context.self().node(), incarnation, hearsay(known));
        context.send(Post.HOST.at(node), reply);
        // A host without a chart may have had this node's answer before it had one.
        if (sync != null && (known == chart.epoch() || !chart.equals(Chart.NONE))) {
          sync.askBack(node, chart, context);
        } else if (known > chart.epoch()) {
          TopologySync.ask(node, chart, context);
        }
      }
      case Post.QueryReply reply -> {
        Eras theirs = reply.news().eras();
        boolean outvoted =
            sync != null
                && reply.incarnation() == context.incarnation()
                && theirs.isYoungerThan(eras)
                && !theirs.yieldsTo(eras, chart)
                && sync.noteYounger(reply.node());
        boolean caughtUp = hear(reply.news(), outvoted, context);
        if (sync != null) {
          sync.noteEra(reply.node(), eras.includes(theirs));
        }
        if (caughtUp && reply.incarnation() == context.incarnation()) {
          if (sync != null && chart.equals(Chart.NONE)) {
            sync.noteBlank(reply.node());
          }
          stopWaitingFor(List.of(reply.node()), context);
        }
      }
      case Post.NodesLost(List<Integer> nodes) -> {
        canvassing.stopWaitingFor(nodes);
        stopWaitingFor(nodes, context);
      }
      case Post.ReplaceDirectory(long epoch, List<Integer> members)
          when epoch == chart.epoch()
              && members.stream().allMatch(id -> chart.member(id).isPresent()) -> {
        Group directory = chart.group(Group.DIRECTORY).orElseThrow().settledOn(members, false);
        adopt(
            new Chart(epoch + 1, List.of(), List.of(directory.inEpoch(epoch + 1))), eras, context);
      }
      case Post.OpenDirectory _ when chart.equals(Chart.NONE) -> tenants.openDirectory(context);
      case Post.RestoreChart(Chart founding, List<Disk.Row> rows) when chart.equals(Chart.NONE) ->
          adopt(Rows.chartIn(rows, founding), Rows.erasIn(rows), context);
      case Post.ReplaceDirectory _, Post.OpenDirectory _, Post.RestoreChart _ -> {}
      case Placement.Ask ask -> tell(new Post.Forward(ask), context);
      case Post.Echo echo when echo.route().isEmpty() -> tell(echo, context);
      case Post.Echo echo -> context.send(Post.HOST.at(echo.route().getFirst()), echo.passedOn());
      case Post.Relay(var client, var answer) -> context.send(client, answer);
      case Post.Served(int shard) -> {
        tenants.supersede(shard, chart, context.self().node());
        settle(context);
      }
      case Tenancy.Estranged(int group) -> tenants.dismiss(group, true, context);
      case Tenancy.Uncorroborated(int group, List<Citation> cited) ->
          corroboration.await(group, cited, context);
      case Post.Holds(Citation place, int node) -> corroboration.hear(place, node, chart);
      case Post.Corroborate(Citation origin, int node) -> {
        if (tenants.isStaying(origin.shard())) {
          context.send(
              Log.REPLICA.at(context.self().node(), Group.nameOf(origin.shard())),
              new Log.Corroborate(origin, node));
        }
      }
      case Tenancy.Resuming(Reach reach) -> canvassing.await(reach, chart, context);
      case Post.Objections objections -> canvassing.hear(objections, context);
      case Post.CanvassInMyPlace(var canvass, int silent) ->
          canvassing.passOn(canvass, silent, context);
      case Post.Canvass(List<Reach> ends, int node, long round) -> {
        var question = new Vouching.Doubt(ends, node, round);
        tenants.staying().stream()
            .filter(group -> group != Group.DIRECTORY)
            .forEach(shard -> context.send(Vouching.at(context.self().node(), shard), question));
      }
      case Tenancy.Left(int group) -> {
        corroboration.forget(group);
        canvassing.forget(group);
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
      case Replaced() -> setting.watchers().forEach(watcher -> context.send(watcher, chart));
      case Stored _, Tick _ when replaced -> {}
      case Corroboration.Round() -> corroboration.round(chart, context);
      case Canvassing.Count() -> canvassing.count(chart, context);
      case Stored(long epoch) -> {
        durable = epoch;
        settle(context);
        report(context);
      }
      case Tick() -> {
        reportedTo = leader;
        leader = Post.HEARSAY;
        report(context);
        tellOutsiders(context);
        if (sync != null) {
          sync.tick();
          takeTheSeedIfNobodyHasAChart(context);
          sync.askAll(chart, context);
          finishSyncIfDue(context);
        } else if (reportedTo == Post.HEARSAY) {
          askAround(context);
        }
        context.setTimer(reminder, settings.tick());
      }
      default -> Machine.super.remind(reminder, context);
    }
  }

  /**
   * Whether a recovery has left this node behind, with the history that the news is of. Its id may
   * have gone to another node since.
   */
  private boolean isGivenUp(int node, Post.News news) {
    if (node == Post.HEARSAY || !chart.isRecovered()) {
      return false;
    }
    return chart.isRemoved(node)
        || (eras.wasForcedSince(news.eras())
            && chart.member(node).filter(known -> !isElsewhereIn(news.changes(), known)).isEmpty());
  }

  private static boolean isElsewhereIn(Chart other, Member known) {
    return other.members().stream()
        .anyMatch(it -> it.id() == known.id() && !it.addresses().equals(known.addresses()));
  }

  /** Returns whether its chart is now at least as recent as the news. */
  private boolean hear(Post.News news, boolean outvoted, Context context) {
    boolean isFresh = news.freshFor().equals(Optional.of(context.incarnation()));
    boolean overrules =
        (isFresh || outvoted) && news.isWhole() && !news.eras().yieldsTo(eras, chart);
    boolean isLater = chart.epoch() < news.changes().epoch();
    if (isLater || !eras.equals(news.eras())) {
      Chart changes = news.changes().since(chart.epoch());
      Chart theirs = chart.with(changes);
      // Otherwise the news leaves a gap, or comes from a cluster whose history has diverged.
      boolean follows =
          theirs.epoch() >= chart.epoch() && theirs.fingerprint() == news.fingerprint();
      if (follows
          && (overrules
              ? news.changes().descendsFrom(chart)
              : eras.yieldsTo(news.eras(), theirs))) {
        adopt(changes, news.eras(), context);
      } else if (overrules) {
        replace(news, context);
        return false;
      }
    }
    int self = context.self().node();
    if (news.isWhole()
        && news.changes().isRemoved(self)
        && !chart.isRemoved(self)
        && eras.yieldsTo(news.eras(), news.changes())) {
      // It has gone on from an old disk by itself. The watchers stop the node.
      setting.watchers().forEach(watcher -> context.send(watcher, news.changes()));
    }
    boolean caughtUp =
        eras.includes(news.eras())
            && (chart.epoch() > news.changes().epoch()
                || chart.fingerprint() == news.fingerprint());
    if (!sure && caughtUp && isFresh) {
      sure = true;
      settle(context);
    }
    finishSyncIfDue(context);
    if (news.leader() != Post.HEARSAY) {
      leader = news.leader();
      if (news.changes().epoch() < chart.epoch() || !eras.equals(news.eras())) {
        var recalled = new Post.Recalled(self, context.incarnation(), chart, eras);
        context.send(Post.directoryAt(leader), recalled);
      }
      if (reportedTo != leader) {
        reportedTo = leader;
        report(context);
      }
    }
    return caughtUp;
  }

  /** A host without a chart starts no replica, not even one of the directory, which has a chart. */
  private void takeTheSeedIfNobodyHasAChart(Context context) {
    if (chart.equals(Chart.NONE) && sync.mayTakeTheSeed()) {
      context.mark("founding chart taken");
      adopt(setting.seed(), eras, context);
    }
  }

  private void stopWaitingFor(List<Integer> nodes, Context context) {
    if (sync != null) {
      nodes.forEach(sync::stopWaitingFor);
      finishSyncIfDue(context);
    }
  }

  private void finishSyncIfDue(Context context) {
    if (sync != null && (sure || sync.isComplete(chart))) {
      sync = null;
      syncedAt = chart.epoch();
      settle(context);
    }
  }

  private void adopt(Chart changes, Eras itsEras, Context context) {
    chart = chart.with(changes);
    var rows = new ArrayList<>(Rows.of(changes));
    if (!itsEras.equals(eras)) {
      eras = itsEras;
      rows.add(new Disk.Put(Rows.ERAS, eras));
    }
    rows.add(tenants.reserve(chart, context.self().node()));
    context.disk().write(rows);
    context.disk().sync(new Stored(chart.epoch()));
    publish(context);
  }

  /** Its node's machines may hold routes of the old chart, so the watchers restart the node. */
  private void replace(Post.News whole, Context context) {
    context.mark("chart of an abandoned history replaced");
    replaced = true;
    chart = whole.changes();
    var rows = new ArrayList<>(Rows.erasure());
    rows.add(tenants.abandonNamesakes(chart));
    rows.addAll(Rows.of(chart));
    rows.add(new Disk.Put(Rows.ERAS, whole.eras()));
    rows.add(tenants.reserve(chart, context.self().node()));
    context.disk().write(rows);
    context.disk().sync(new Replaced());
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
    if (sync == null) {
      tenants.list(chart, context);
    }
    if (sure) {
      tenants.evict(chart, context);
    }
  }

  /** A node whose disk hangs keeps silent, so that it is replaced as if it were dead. */
  private void report(Context context) {
    if (context.isDiskHung()) {
      return;
    }
    if (!chart.equals(Chart.NONE) && !chart.isRecovered()) {
      List<Integer> strays =
          setting.tables().stream().filter(id -> chart.group(id).isEmpty()).toList();
      if (!strays.isEmpty()) {
        tell(new Post.StrayTables(strays), context);
      }
    }
    Optional<Long> unsure = sure ? Optional.empty() : Optional.of(context.incarnation());
    int self = context.self().node();
    List<Integer> kept = tenants.kept(chart, self);
    tell(new Post.Report(self, setting.addresses(), chart.epoch(), ready, unsure, kept), context);
  }

  /**
   * A removed node may boot from an old disk on which it knows only other removed nodes, and would
   * then take the silence for a power cut. It must hear better before its {@link TopologySync}
   * ends. Every host tells it, since it may reach only one. A node of a history that was given up
   * believes only the directory, so it is told where that is.
   */
  private void tellOutsiders(Context context) {
    outsiders.addAll(chart.removedAtTheirOwnAddress());
    outsiders.remove(context.self().node());
    int named = chart.isRecovered() ? reportedTo : Post.HEARSAY;
    for (int node : outsiders) {
      context.send(Post.HOST.at(node), news(Chart.NONE.epoch(), named));
    }
    outsiders.clear();
  }

  private void askAround(Context context) {
    int self = context.self().node();
    int nodes = nodes();
    if (nodes > 1) {
      int other = (self + 1 + context.choose(nodes - 1)) % nodes;
      TopologySync.ask(other, chart, context);
    }
  }

  private int nodes() {
    return Math.max(chart.members().size(), setting.seed().members().size());
  }

  private Post.News hearsay(long known) {
    return news(known, Post.HEARSAY);
  }

  private Post.News news(long known, int named) {
    return new Post.News(chart.fingerprint(), chart.since(known), named, Optional.empty(), eras);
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
