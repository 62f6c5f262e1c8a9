package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The witnesses, behind the {@link Identity} of every node. They never go back, whatever happens to
 * the nodes' disks. They answer as late as they like, and may store a record after its node has
 * crashed or has put another.
 *
 * <p>A mishap is what one witness alone, or a late answer, can cause. The check {@code
 * identity.refines-model} shows that the real machines do nothing else.
 */
public final class IdentityModel implements SharedModel<Identity.Request> {
  /** How the witnesses behave in a check. */
  public enum Witnesses {
    /** A disk that has gone back is found old. */
    SOUND,

    /** The same, and a disk may run so far ahead of its marks that it is found unvouched. */
    LAGGING,

    /** As fallible ones, and each start is told {@link Identity.TrustSince}. */
    PROVING,

    /** A disk that has gone back may be found old, or may pass. */
    FALLIBLE,

    /** A disk goes back by so little that it passes. */
    BLIND,

    /** They judge as sound ones do, and never store a record. */
    READ_ONLY
  }

  private static final class Node {
    /** Null until it has opened. */
    Ref<Identity.ToAgent> agent;

    /** What this start was told. */
    DiskVerdict verdict = DiskVerdict.WAITING;

    /** What the next start is told at best. */
    DiskVerdict due = DiskVerdict.CURRENT;

    boolean isAhead;
    boolean hasCrashedAhead;
    boolean mayPass;

    /** Counts the starts that were not proved. */
    long trustSince;

    boolean isToldOfTrust;
    boolean mayBeProved;

    /** Whether it has been found old, and may have sent no mark since. */
    boolean mayBeUnclaimed;

    /** The latest records when its open read and its open put began. */
    Optional<TopologyRecord> latestAtRead = Optional.empty();

    Optional<TopologyRecord> latestAtPut = Optional.empty();
    boolean awaitsLatest;

    /** Null unless one awaits its answer. */
    Identity.Put put;
  }

  private final Witnesses witnesses;
  private final TreeMap<Integer, Node> nodes = new TreeMap<>();

  /** Records that will get no answer, and may yet be stored. */
  private final List<TopologyRecord> abandoned = new ArrayList<>();

  /** Every record that has been put. Any may be on one witness. */
  private final List<TopologyRecord> offered = new ArrayList<>();

  private Optional<TopologyRecord> latest = Optional.empty();

  private boolean hasStoredLate;

  public IdentityModel(Witnesses witnesses) {
    this.witnesses = witnesses;
  }

  public Optional<TopologyRecord> latest() {
    return latest;
  }

  /** Whether a record has arrived for which nobody waited any more. */
  public boolean hasStoredLate() {
    return hasStoredLate;
  }

  /** Whether the node runs, and would be found unvouched after a crash. */
  public boolean isAhead(int node) {
    return nodes.containsKey(node) && nodes.get(node).isAhead;
  }

  public boolean hasCrashedAhead(int node) {
    return nodes.containsKey(node) && nodes.get(node).hasCrashedAhead;
  }

  @Override
  public void receive(Identity.Request request, Context context) {
    Node node = node(context.self().node());
    switch (request) {
      case Identity.Open open -> {
        Require.ofSender(node.agent == null, "an agent opens once in each start");
        node.agent = open.agent();
        node.latestAtRead = latest;
        if (open.origin() == Identity.Origin.EMPTY) {
          node.due = DiskVerdict.OLD;
          node.mayPass = false;
        }
      }
      case Identity.VerdictStored() -> {
        requireJudged(node);
        node.due = DiskVerdict.CURRENT;
      }
      case Identity.Claim() -> {}
      case Identity.Get() -> {
        requireJudged(node);
        node.awaitsLatest = true;
        node.latestAtRead = latest;
      }
      case Identity.Put put -> {
        abandonPut(node);
        node.put = witnesses == Witnesses.READ_ONLY ? null : put;
        node.latestAtPut = latest;
        if (node.put != null && !offered.contains(put.record())) {
          offered.add(put.record());
        }
      }
    }
  }

  private static void requireJudged(Node node) {
    Require.ofSender(node.verdict != DiskVerdict.WAITING, "an agent awaits the verdict");
  }

  @Override
  public void crashed(int id, Crash crash) {
    Node node = node(id);
    abandonPut(node);
    node.agent = null;
    node.verdict = DiskVerdict.WAITING;

    node.awaitsLatest = false;
    node.mayBeProved = !crash.damagesDisk() && (node.isToldOfTrust || node.mayBeProved);
    node.isToldOfTrust = false;
    node.mayPass =
        crash == Crash.OLDER_DISK
            && (witnesses == Witnesses.FALLIBLE || witnesses == Witnesses.PROVING);
    if (node.isAhead && node.due == DiskVerdict.CURRENT) {
      node.due = DiskVerdict.UNVOUCHED;
      node.hasCrashedAhead = true;
    } else if (crash == Crash.OLDER_DISK && witnesses != Witnesses.BLIND) {
      node.due = DiskVerdict.OLD;
    }
    node.isAhead = false;
  }

  @Override
  public void offer(Actions actions) {
    nodes.forEach((id, node) -> offer(id, node, actions));
    for (int index = 0; index < abandoned.size(); index++) {
      TopologyRecord record = abandoned.get(index);
      actions.may(
          "write " + index + " lands late",
          _ -> {
            abandoned.remove(record);
            hasStoredLate = true;
            store(record);
          });
    }
  }

  private void offer(int id, Node node, Actions actions) {
    if (node.agent != null && witnesses == Witnesses.PROVING && !node.isToldOfTrust) {
      offerTrust(id, node, actions);
    } else if (node.agent != null && node.verdict == DiskVerdict.WAITING) {
      offerVerdict(id, "judge node " + id, node.due, actions::will, actions);
      if (node.mayPass) {
        offerVerdict(id, "node " + id + " passes", DiskVerdict.CURRENT, actions::may, actions);
      }
      if (node.mayBeUnclaimed && node.due != DiskVerdict.OLD) {
        offerVerdict(id, "node " + id + " is old again", DiskVerdict.OLD, actions::may, actions);
      }
    } else if (node.agent != null && witnesses == Witnesses.LAGGING) {
      actions.may(
          "the marks of node " + id + (node.isAhead ? " catch up" : " lag"),
          _ -> node.isAhead = !node.isAhead);
    }
    if (node.awaitsLatest) {
      offerRead(
          id,
          "read for node " + id,
          actions::will,
          actions,
          found -> {
            node.awaitsLatest = false;
            return new Identity.Latest(found);
          });
    }
    if (node.put != null) {
      offerWrite(id, node.put.record(), actions);
    }
  }

  private static void offerTrust(int id, Node node, Actions actions) {
    Consumer<ModelContext> tell =
        step -> {
          node.isToldOfTrust = true;
          step.at(Identity.NODE.at(id)).send(node.agent, new Identity.TrustSince(node.trustSince));
        };
    Consumer<ModelContext> breakOff = _ -> node.trustSince++;
    if (node.mayBeProved && node.due == DiskVerdict.CURRENT) {
      actions.will("prove the start of node " + id, tell);
      actions.mishap("node " + id + " has rebooted", breakOff.andThen(tell));
    } else {
      actions.will("leave the start of node " + id + " unproved", breakOff.andThen(tell));
    }
  }

  /** A start's name is random. The identity's own checks hold it to its promise. */
  @Override
  public Optional<Object> abstractionOf(Object message) {
    return Optional.of(message).filter(it -> !(it instanceof Identity.TrustSince));
  }

  private void offerVerdict(
      int id,
      String name,
      DiskVerdict verdict,
      BiConsumer<String, Consumer<ModelContext>> usually,
      Actions actions) {
    Node node = node(id);
    offerRead(
        id,
        name,
        usually,
        actions,
        found -> {
          node.verdict = verdict;
          node.due = verdict;
          node.mayBeUnclaimed = verdict == DiskVerdict.OLD;
          return new Identity.Judged(verdict, found);
        });
  }

  /** A read finds the latest record when it began, or any later one, which it puts on a quorum. */
  private void offerRead(
      int id,
      String name,
      BiConsumer<String, Consumer<ModelContext>> usually,
      Actions actions,
      Function<Optional<TopologyRecord>, Identity.ToAgent> finish) {
    Node node = node(id);
    Function<Optional<TopologyRecord>, Consumer<ModelContext>> finding =
        found ->
            step -> {
              found.ifPresent(this::keepIfLater);
              node.latestAtRead = Optional.empty();
              step.at(Identity.NODE.at(id)).send(node.agent, finish.apply(found));
            };
    usually.accept(name, finding.apply(latest));
    if (node.latestAtRead.isEmpty() && latest.isPresent()) {
      actions.mishap(name + ", finding nothing", finding.apply(Optional.empty()));
    }
    for (int index = 0; index < offered.size(); index++) {
      Optional<TopologyRecord> other = Optional.of(offered.get(index));
      if (!other.equals(latest) && !isBefore(other.get(), node.latestAtRead)) {
        actions.mishap(name + ", finding record " + index, finding.apply(other));
      }
    }
  }

  private void offerWrite(int id, TopologyRecord record, Actions actions) {
    String name = "write for node " + id;
    actions.will(name, step -> answerPut(id, store(record), step));
    if (isSuperseded(record) && !isBefore(record, node(id).latestAtPut)) {
      actions.mishap(
          name + ", which was in time",
          step -> {
            keepIfLater(record);
            answerPut(id, new Identity.Written(record), step);
          });
    }
    for (int index = 0; index < offered.size(); index++) {
      TopologyRecord other = offered.get(index);
      if (supersedes(other, record) && !latest.equals(Optional.of(other))) {
        actions.mishap(
            name + ", which meets record " + index,
            step -> answerPut(id, new Identity.Superseded(record, other), step));
      }
    }
  }

  private void answerPut(int id, Identity.ToWriter answer, ModelContext step) {
    Node node = node(id);
    step.at(Identity.NODE.at(id)).send(node.put.writer(), answer);
    node.put = null;
    node.latestAtPut = Optional.empty();
  }

  private Identity.ToWriter store(TopologyRecord record) {
    if (isSuperseded(record)) {
      return new Identity.Superseded(record, latest.orElseThrow());
    }
    keepIfLater(record);
    return new Identity.Written(record);
  }

  private void keepIfLater(TopologyRecord record) {
    if (!isBefore(record, latest)) {
      Require.ofSender(
          latest.orElse(record).topology().epoch() <= record.topology().epoch(),
          "the witnesses' topology never goes back");
      latest = Optional.of(record);
    }
  }

  private boolean isSuperseded(TopologyRecord record) {
    return latest.filter(it -> supersedes(it, record)).isPresent();
  }

  private static boolean supersedes(TopologyRecord held, TopologyRecord record) {
    return !held.equals(record) && held.position() >= record.position();
  }

  private static boolean isBefore(TopologyRecord record, Optional<TopologyRecord> other) {
    return other.filter(it -> TopologyRecord.ORDER.compare(record, it) < 0).isPresent();
  }

  private void abandonPut(Node node) {
    if (node.put != null) {
      abandoned.add(node.put.record());
      node.put = null;
    }
  }

  private Node node(int id) {
    return nodes.computeIfAbsent(id, _ -> new Node());
  }
}
