package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Counts who sends to one shard's leader, and works out the {@link Forwarding} advice for them. It
 * is no machine: the coordinator is checked against any advice at all.
 */
public final class ShardAdviser {
  /** {@link #advise} is to be called this often. */
  public static final Duration PERIOD = Duration.ofSeconds(1);

  /** A leader that hears no more nodes than this gains nothing from delegates. */
  public static final int FEW_NODES = 16;

  /** About as many requests a second as one core takes, if each has packets of its own. */
  private static final int HOT_PER_LOOP = 800;

  /** Those take about half of a delegate's core, at 11 packets each. */
  private static final int PER_DELEGATE = 300;

  /** Fewer would suffice for a shard that has just become hot, but not for its clients' resends. */
  private static final int LEAST_DELEGATES = 4;

  private static final int MOST_DELEGATES = 16;

  /** The candidates are few, so that nodes which take clients are seldom mistaken for them. */
  private static final int NODES_FOR_A_CANDIDATE = 3;

  private static final int FEWEST_CANDIDATES = 8;

  /** A delegate is replaced if it sends less than the mean of them all, divided by this. */
  private static final int LEAST_SHARE_DIVISOR = 3;

  /** A coordinator that sends fewer a second has no use for more than a permit or two. */
  private static final int BUSY_PER_SECOND = 20;

  /** For so many periods, a replaced delegate is not named again, and a sender comes last. */
  private static final int PERIODS_PASSED_OVER = 60;

  private final int shard;
  private final int hotPerSecond;
  private final Ref<Forwarding.Message> ownCoordinator;
  private final Map<Ref<Shard.Reply>, Integer> requests = new HashMap<>();
  private final Map<Integer, Long> passedOverUntil = new HashMap<>();

  /** The nodes that send without being its delegates: they take clients, or serve another shard. */
  private final Map<Integer, Long> sendsUntil = new HashMap<>();

  private List<Integer> delegates = List.of();
  private long period;

  /**
   * The period's requests, without the look-ups and aborted attempts that clients' resends cause.
   * Those reach all shards alike, and delegates would only add hops to them.
   */
  private int heat;

  /**
   * @param loops how many threads of the leader's node read its sockets
   * @param ownCoordinator one on the leader's node, with a name that every node has
   */
  public ShardAdviser(int shard, int loops, Ref<Forwarding.Message> ownCoordinator) {
    this.shard = shard;
    this.hotPerSecond = HOT_PER_LOOP * loops;
    this.ownCoordinator = ownCoordinator;
  }

  public void count(Shard.Request request) {
    if (request instanceof Shard.Prepare prepare) {
      requests.merge(prepare.client(), 1, Integer::sum);
      heat += prepare.slots().size() == 1 ? 1 : 0;
    } else if (request instanceof Shard.Read read) {
      requests.merge(read.client(), 1, Integer::sum);
      heat += read.part().ops().isEmpty() ? 0 : 1;
    } else if (request instanceof Shard.Decide decide && decide.commit()) {
      heat++;
    }
  }

  /** Ends a period, and advises the coordinators that were heard in it. */
  public void advise(ShardMap map, BiConsumer<Ref<Forwarding.Message>, Forwarding.Message> send) {
    period++;
    passedOverUntil.values().removeIf(until -> until <= period);
    sendsUntil.values().removeIf(until -> until <= period);
    requests.keySet().stream()
        .filter(sender -> !delegates.contains(sender.node()))
        .forEach(sender -> sendsUntil.put(sender.node(), period + PERIODS_PASSED_OVER));
    int total = requests.values().stream().mapToInt(it -> it).sum();
    delegates = 2 * total < hotPerSecond ? List.of() : chooseDelegates(total, map);
    var hot =
        new Forwarding.HotShard(shard, total, delegates.stream().map(ownCoordinator::on).toList());
    int busy = (int) requests.keySet().stream().filter(this::isBusy).count();
    for (Ref<Shard.Reply> sender : requests.keySet()) {
      if (!delegates.isEmpty()) {
        send.accept(sender.as(Forwarding.COORDINATOR), hot);
      }
      if (isBusy(sender)) {
        send.accept(sender.as(Forwarding.COORDINATOR), new Forwarding.WindowShare(shard, busy));
      }
    }
    for (Ref<Forwarding.Message> delegate : hot.delegates()) {
      if (!requests.containsKey(delegate.as(Shard.CLIENT))) {
        send.accept(delegate, hot);
      }
    }
    requests.clear();
    heat = 0;
  }

  private boolean isBusy(Ref<Shard.Reply> sender) {
    return requests.get(sender) >= BUSY_PER_SECOND || delegates.contains(sender.node());
  }

  /**
   * A delegate stays for as long as it gets its share. Origins turn from one that answers late, so
   * a slow node loses its share, and then its place.
   */
  private List<Integer> chooseDelegates(int total, ShardMap map) {
    Map<Integer, Integer> byNode = new HashMap<>();
    requests.forEach((sender, count) -> byNode.merge(sender.node(), count, Integer::sum));
    List<Integer> ranked = candidates(map);
    List<Integer> serving = delegates.isEmpty() ? inherited(byNode, ranked, map) : delegates;
    int delegated = serving.stream().mapToInt(node -> byNode.getOrDefault(node, 0)).sum();
    boolean isDelegated = 2 * delegated > total;
    boolean isCrowded = heat >= hotPerSecond && byNode.size() > FEW_NODES;
    if (!isDelegated && !isCrowded) {
      return List.of();
    }
    List<Integer> kept = new ArrayList<>();
    for (int node : serving) {
      int count = byNode.getOrDefault(node, 0);
      if (count > 0 && count * serving.size() * LEAST_SHARE_DIVISOR >= delegated) {
        kept.add(node);
      } else {
        passedOverUntil.put(node, period + PERIODS_PASSED_OVER);
      }
    }
    int needed = Math.clamp(Math.ceilDiv(total, PER_DELEGATE), LEAST_DELEGATES, MOST_DELEGATES);
    // A new delegate has to dial every shard, so the number does not follow each dip of the load.
    int wanted = 4 * needed >= 3 * serving.size() ? Math.max(needed, serving.size()) : needed;
    Stream<Integer> others =
        ranked.stream()
            .filter(node -> !passedOverUntil.containsKey(node))
            .sorted(Comparator.comparing(sendsUntil::containsKey));
    return Stream.concat(kept.stream(), others).distinct().limit(wanted).toList();
  }

  /** Every node ranks the candidates alike, so a new leader recognizes the last one's delegates. */
  private static List<Integer> inherited(
      Map<Integer, Integer> byNode, List<Integer> ranked, ShardMap map) {
    int total = byNode.values().stream().mapToInt(it -> it).sum();
    List<Integer> busy =
        ranked.stream()
            .filter(node -> 2 * MOST_DELEGATES * byNode.getOrDefault(node, 0) >= total)
            .limit(MOST_DELEGATES)
            .toList();
    boolean areDelegates =
        map.nodeCount() > FEW_NODES
            && busy.size() > 1
            && 2 * busy.stream().mapToInt(byNode::get).sum() > total;
    return areDelegates ? busy : List.of();
  }

  /** Those that lead the fewest shards, in an order that differs from shard to shard. */
  private List<Integer> candidates(ShardMap map) {
    var leads = new HashMap<Integer, Integer>();
    for (ShardMap.Owner owner : map.owners()) {
      owner.nodes().forEach(node -> leads.putIfAbsent(node, 0));
      leads.merge(owner.nodes().getFirst(), 1, Integer::sum);
    }
    return leads.keySet().stream()
        .filter(node -> node != ownCoordinator.node())
        .sorted(
            Comparator.<Integer, Integer>comparing(leads::get)
                .thenComparingLong(node -> Rendezvous.rank(shard, node)))
        .limit(Math.max(FEWEST_CANDIDATES, leads.size() / NODES_FOR_A_CANDIDATE))
        .toList();
  }
}
