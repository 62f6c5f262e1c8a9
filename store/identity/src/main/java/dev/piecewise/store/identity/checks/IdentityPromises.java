package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityRecord;
import dev.piecewise.store.identity.lease.IdentityStatus;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.lease.NodeIdentity;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.NodeReport;
import dev.piecewise.store.identity.quorum.NodeRow;
import dev.piecewise.store.identity.quorum.Witness;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquire;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquired;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Look;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Raise;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renew;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renewed;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Request;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What the witnesses and a node's processes promise together. It keeps its own account of every
 * disk's past, in a row of that disk, and trusts none of the machines' records.
 */
final class IdentityPromises {
  private static final Bytes PAST = Bytes.of("check/past");

  /**
   * The agreed mark when the disk's replicas last became lost or doubted. It need not have that.
   */
  private static final Bytes EXCUSED = Bytes.of("check/excused");

  /** The number of the last write that was confirmed from this disk. */
  private static final Bytes CONFIRMED = Bytes.of("check/confirmed");

  /** What had happened when a process started, and when it last asked for an epoch. */
  private static final class Start {
    long generation;
    long position;
    Epoch asked = Epoch.NONE;
    Mark agreedWhenAsked = Mark.NONE;

    /** Whether it is old by its own account. */
    boolean isKnownOld;

    boolean isDrill;
    boolean isJudged;
    Epoch renewed = Epoch.NONE;
    long trustSince;
    long confirmedAtMillis = Long.MIN_VALUE;
    boolean hasAskedToClaim;
  }

  private record Holding(WitnessSet set, Mark mark) {}

  private final TreeMap<String, Start> starts = new TreeMap<>();

  /** The witnesses that have ever held each mark after {@link #agreed}, under each set. */
  private final LinkedHashMap<Holding, TreeSet<String>> holdings = new LinkedHashMap<>();

  /** The latest mark that a quorum has held. */
  private Mark agreed = Mark.NONE;

  /** The last marks since then of each process that was entitled to send them. */
  private final TreeMap<Epoch, Mark> rightful = new TreeMap<>();

  /** The latest that anybody has acted on. */
  private long usedGeneration;

  /** Of the latest topology that anybody has used in that generation. */
  private long usedPosition;

  /** That of the last recovery which has finished its wait. */
  private long recoveredGeneration;

  /** Whether the witnesses may know too little to vouch for a disk. */
  private boolean haveWitnessesLost;

  /** How many writes the node has confirmed, and under which words about its disk, in order. */
  private long confirmed;

  private final List<Long> confirmedUnder = new ArrayList<>();

  void onStart(Host process, boolean isEmptyOrCopied, boolean isDrill) {
    var start = new Start();
    start.generation = usedGeneration;
    start.position = usedPosition;
    start.isDrill = isDrill;
    start.isKnownOld =
        isEmptyOrCopied
            || (process.rows.get(NodeIdentity.RECORD) instanceof IdentityRecord record
                && (record.verdict() == DiskVerdict.OLD || record.floor().equals(Epoch.NONE)));
    starts.put(process.name, start);
  }

  void onClaim(Host process) {
    starts.get(process.name).hasAskedToClaim = true;
  }

  /** The topology is then the latest that the nodes have, and these have none. */
  void onLossAtTheWitnesses() {
    haveWitnessesLost = true;
    confirmedUnder.clear();
    usedPosition = 0;
    starts.values().forEach(start -> start.position = 0);
  }

  void onRightful(Mark mark) {
    rightful.merge(mark.epoch(), mark, Mark::max);
  }

  void onRecovered(long generation) {
    recoveredGeneration = generation;
    use(generation);
  }

  private void use(long generation) {
    if (generation > usedGeneration) {
      usedGeneration = generation;
      usedPosition = 0;
      starts.values().forEach(start -> start.position = 0);
    }
  }

  /** Whether a node that says this does not vouch for a disk which has gone back. */
  boolean isTrue(NodeReport report) {
    return !report.vouchesForItsDisk() || !agreed.isAfter(report.row().mark());
  }

  void onSent(Host sender, Object message, IdentityControl.InGeneration generation) {
    Start start = starts.get(sender.name);
    switch (message) {
      case WitnessLink.Send(_, Call call, _) -> onCall(sender, start, call.request());
      case IdentityControl.GenerationFound(long found) -> use(found);
      case Identity.TrustSince(long since) -> start.trustSince = since;
      case Identity.Written(TopologyRecord record) -> usePosition(record.position(), generation);
      case Identity.Judged(_, Optional<TopologyRecord> latest) -> {
        long position = latest.map(TopologyRecord::position).orElse(0L);
        Require.that(
            position >= start.position || generation.current() < usedGeneration,
            "a start misses no topology that has been used");
        usePosition(position, generation);
      }
      default -> {}
    }
  }

  private void usePosition(long position, IdentityControl.InGeneration generation) {
    if (generation.current() == usedGeneration) {
      usedPosition = Math.max(usedPosition, position);
    }
  }

  private void onCall(Host sender, Start start, Request request) {
    Require.that(
        !start.isDrill || request instanceof Look || request instanceof Raise,
        "a drill only looks at the witnesses of the cluster that it copies");
    if (request instanceof Acquire acquire && !acquire.epoch().equals(start.asked)) {
      start.asked = acquire.epoch();
      start.agreedWhenAsked = agreed;
    } else if (request instanceof Renew renew) {
      Require.that(
          renew.mark().equals(Mark.NONE)
              || (sender.durable.get(NodeIdentity.RECORD) instanceof IdentityRecord record
                  && record.has(renew.mark())),
          "a mark is synced before it is sent");
      if (!renew.epoch().equals(start.renewed)) {
        Require.that(
            start.renewed.equals(Epoch.NONE)
                || sender.status().verdict() != DiskVerdict.CURRENT
                || isUpToDate(sender, start),
            "a process that serves on in a new epoch has every mark that a quorum held");
        start.renewed = renew.epoch();
      }
      if (sender.status().verdict() == DiskVerdict.CURRENT || start.hasAskedToClaim) {
        onRightful(renew.mark());
      }
    }
  }

  void afterProcess(Host process) {
    Start start = starts.get(process.name);
    DiskVerdict verdict = process.status().verdict();
    if (!start.isJudged && verdict != DiskVerdict.WAITING) {
      start.isJudged = true;
      checkVerdict(process, start, verdict);
      if (verdict != DiskVerdict.CURRENT) {
        process.rows.put(EXCUSED, agreed);
      }
    }
    if (process.rows.get(NodeIdentity.RECORD) instanceof IdentityRecord record) {
      addToPast(process, record.last());
    }
  }

  /** A process with a lease syncs a write or a vote and confirms it, once a second. */
  void confirmWrite(Host process, long nowMillis) {
    Start start = starts.get(process.name);
    IdentityStatus status = process.status();
    if (!status.lease().isHeldAt(nowMillis, nowMillis)
        || process.isDiskHung
        || start.confirmedAtMillis == nowMillis) {
      return;
    }
    if (confirmedUnder.contains(start.trustSince)) {
      Require.that(
          confirmedUnder.getLast() == start.trustSince
              && Long.valueOf(confirmed).equals(process.durable.get(CONFIRMED)),
          "a proved disk has all that its node has confirmed");
    } else {
      confirmedUnder.add(start.trustSince);
    }
    start.confirmedAtMillis = nowMillis;
    process.putDurably(CONFIRMED, ++confirmed);
  }

  private void checkVerdict(Host process, Start start, DiskVerdict verdict) {
    Require.that(
        verdict != DiskVerdict.CURRENT || isUpToDate(process, start),
        "a disk that passes has every mark that a quorum held");
    Require.that(
        verdict != DiskVerdict.OLD
            || start.isKnownOld
            || !rightful.values().stream().allMatch(mark -> has(process, mark)),
        "the latest disk is judged old only if another was entitled to send a mark");
    Require.that(
        verdict != DiskVerdict.UNVOUCHED || haveWitnessesLost,
        "witnesses that have lost nothing vouch for every disk that they do not find old");
  }

  private static boolean isUpToDate(Host process, Start start) {
    return has(process, start.agreedWhenAsked)
        || start.agreedWhenAsked.equals(process.rows.get(EXCUSED));
  }

  static void onAnswer(Host witness, Answer answer) {
    NodeRow shown =
        switch (answer.reply()) {
          case Acquired acquired -> acquired.row();
          case Renewed renewed -> renewed.row();
          default -> NodeRow.NONE;
        };
    NodeRow synced =
        witness.durable.get(Witness.keyOf(0)) instanceof Witness.Row it ? it.row() : NodeRow.NONE;
    Require.that(synced.max(shown).equals(synced), "a witness answers only from synced state");
  }

  void afterWitness(Host witness) {
    if (witness.durable.get(Witness.HEADER) instanceof Witness.Header header
        && witness.durable.get(Witness.keyOf(0)) instanceof Witness.Row(_, NodeRow row)
        && row.mark().isAfter(agreed)) {
      var holding = new Holding(header.set(), row.mark());
      var holders = holdings.computeIfAbsent(holding, _ -> new TreeSet<>());
      holders.add(witness.name);
      if (holders.size() >= header.set().majority()) {
        agreed = row.mark();
        holdings.keySet().removeIf(it -> !it.mark().isAfter(agreed));
        rightful.headMap(agreed.epoch()).clear();
      }
    }
  }

  void checkLeases(Deployment deployment) {
    long now = deployment.nowMillis();
    int holders = 0;
    for (Host process : deployment.running(NodeIdentity.class)) {
      if (process.status().lease().isHeldAt(now, now)) {
        holders++;
        long generation = NodeDisks.generationsOn(process).reduce(0L, Math::max);
        Require.that(
            generation >= recoveredGeneration,
            "after a recovery's wait, no process that it gave up holds a lease");
        Require.that(
            generation >= starts.get(process.name).generation,
            "a start misses no generation that has been used");
      }
    }
    Require.that(holders <= 1, "no two processes hold one node's lease");
  }

  /** Whether a process renews at every witness, if any may. */
  boolean isMended(Deployment deployment) {
    List<Host> processes = deployment.running(NodeIdentity.class);
    return processes.stream().noneMatch(this::mayServe)
        || processes.stream().map(Host::status).anyMatch(IdentityPromises::renewsEverywhere);
  }

  private boolean mayServe(Host process) {
    return !starts.get(process.name).isDrill
        && NodeDisks.generationsOn(process).anyMatch(it -> it == usedGeneration);
  }

  private static boolean renewsEverywhere(IdentityStatus status) {
    return status.state() == State.SERVING
        && status.answering().size() == status.set().members().size();
  }

  private static List<Mark> pastOf(Host process) {
    return process.rows.get(PAST) instanceof List<?> marks
        ? marks.stream().map(Mark.class::cast).toList()
        : List.of();
  }

  private static boolean has(Host process, Mark mark) {
    return mark.equals(Mark.NONE)
        || pastOf(process).stream()
            .anyMatch(own -> own.epoch().equals(mark.epoch()) && own.count() >= mark.count());
  }

  private static void addToPast(Host process, Mark mark) {
    if (!has(process, mark)) {
      Stream<Mark> others =
          pastOf(process).stream().filter(own -> !own.epoch().equals(mark.epoch()));
      process.rows.put(PAST, Stream.concat(others, Stream.of(mark)).toList());
    }
  }
}
