package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Decides when a node that has started may count in an election from disks. Three things must hold:
 * it has compared its {@link DiskMarks} with the record, it has the record's topology or a later
 * one, and its new start is on record, so that the disk as it was before is now known to be old.
 *
 * <p>Its {@link RestartRules} add two. A record that is well behind the disk had stopped, so later
 * marks may be missing from both. No mark is written then, so the next start has the same doubt.
 * And a disk may be a clone whose original still runs: the node outwaits that one's lease, and then
 * looks whether it has made further marks.
 *
 * <p>The record is the directory's. If the directory is silent, as after a power cut, it is the
 * witness's. An operator's word stands in for both. See docs/old-disks.md.
 */
final class RestartCheck {
  /** Far longer than an election takes. */
  static final int SILENT_DIRECTORY_TICKS = 15;

  /** The first tick may come at once, so this is between one and two of them. */
  private static final int LOOK_TICKS = 2;

  private final DiskMarks marks;
  private final String foundingWitness;
  private final RestartRules rules;

  /** Whether the disk has not been compared, since the record was too far behind it. */
  private boolean isRecordStale;

  /** Whether the process that last ran on this disk may still answer elsewhere. */
  private boolean mayHaveRival;

  /** Until that one's lease has run out. They count once {@link #isAnnounced}. */
  private int leaseTicksLeft;

  /** Whether the witness has acknowledged this start, so that a rival would see it. */
  private boolean isAnnounced;

  /** The witness that gets every mark and took the last, or null. */
  private String recordedAt;

  /** How much longer the directory alone is asked. */
  private int ticksLeft;

  private int silentDirectoryTicks;
  private boolean hasRecentTopology;
  private boolean hasComparedWithDirectory;
  private boolean isLogged;
  private boolean mustRestart;

  /**
   * For so much longer, it awaits a read of the witness though the directory has vouched for it. A
   * directory that has been away, and cannot read the witness itself, lacks the latest marks.
   */
  private int lookTicksLeft;

  private boolean isOfAnotherHistory;

  /** Whether this start is in the witness, or need not be. */
  private boolean isWitnessed;

  /** The witness that it has compared its disk and topology with, or null. */
  private String comparedAt;

  /** The settings in a former witness's record, which name its successor, or null. */
  private ClusterSettings forwarding;

  /** The witness whose answer it waits for, or null. */
  private String asked;

  /** The epoch of its topology when it asked. A witness that has not gone back has it too. */
  private long epochWhenAsked;

  private Optional<String> problem = Optional.empty();

  RestartCheck(DiskMarks marks, String foundingWitness, int directoryTicks, RestartRules rules) {
    this.rules = rules;
    leaseTicksLeft = rules.leaseTicks();
    // The replicas of any other disk count as lost.
    mayHaveRival = leaseTicksLeft > 0 && marks.isOriginal();
    lookTicksLeft =
        rules.recordsEveryMark() && marks.isOriginal() && !mayHaveRival ? LOOK_TICKS : 0;
    this.marks = marks;
    this.foundingWitness = foundingWitness;
    ticksLeft = directoryTicks;
  }

  boolean hasPassed() {
    return isWithoutRival() && lookTicksLeft == 0;
  }

  private boolean isWithoutRival() {
    return isOnRecord() && !mayHaveRival;
  }

  /**
   * Whether it has a recent topology, and lacks only what an election from disks needs. Leaders
   * that have brought all its replicas up to date make up for that.
   */
  boolean lacksOnlyProofOfDisk() {
    return mayElectAsALostLog() || (isOnRecord() && mayHaveRival);
  }

  /**
   * One disk that may be old is no worse than one that is erased, and must not stop an election.
   */
  boolean mayElectAsALostLog() {
    return hasRecentTopology && isRecordStale;
  }

  private boolean isOnRecord() {
    return hasRecentTopology && (isLogged || isWitnessed) && marks.durable().isPresent();
  }

  /**
   * Whether the disk is old, and has a topology that the record has not come from. Only the
   * directory can replace that, and after a power cut its election may need this node, as a lost
   * log.
   */
  boolean mayElectOnlyTheDirectory() {
    return isOfAnotherHistory && marks.durable().isPresent();
  }

  /** Whether the directory has logged this start. Until then, the node keeps asking it. */
  boolean isLogged() {
    return isLogged;
  }

  /** Logging a mark would erase the directory's earlier one, so that must be compared first. */
  Optional<DiskMark> markToReport() {
    return marks.durable().filter(_ -> hasComparedWithDirectory);
  }

  Optional<String> problem() {
    return problem
        .or(
            () ->
                Optional.of(RestartRules.STALE_RECORD)
                    .filter(_ -> isRecordStale && comparedAt != null))
        .filter(_ -> !hasPassed());
  }

  String witness(Topology topology) {
    return forwarding != null && forwarding.epoch() > topology.epoch()
        ? forwarding.witness()
        : topology.withFoundingWitness(foundingWitness).witness();
  }

  /** A founder's first start has no directory to wait for. Without a witness, it is trusted. */
  void beginAsFounder(Topology topology, Context context) {
    ticksLeft = 0;
    if (witness(topology).equals(Witness.NONE)) {
      resume(context);
    } else {
      askWitness(topology, context);
    }
  }

  /** Takes an operator's word for the disk and the topology. */
  void resume(Context context) {
    distrustIfOld(context);
    marks.compare(List.of(), context);
    hasRecentTopology = true;
    isWitnessed = true;
    isRecordStale = false;
    lookTicksLeft = 0;
    mayHaveRival = false;
  }

  /** The node {@code isCaughtUp} if it has the topology that came with the mark. */
  void hearDirectory(Optional<DiskMark> logged, boolean isCaughtUp, Context context) {
    hasRecentTopology |= isCaughtUp;
    if (isLogged && marks.covers(logged.stream().toList())) {
      return;
    }
    if (rules.recordsEveryMark() && logged.filter(this::isOfALaterStart).isPresent()) {
      mustRestart = true;
      return;
    }
    // If it was logged, another process with this node's id has taken the record since.
    isLogged = false;
    compareUnlessStale(logged.stream().toList(), context);
    hasComparedWithDirectory = true;
    if (logged.isPresent() && logged.get().start() == context.incarnation()) {
      isLogged = true;
      marks.onLogged();
    }
  }

  void lookAtTheWitness(Topology topology, Context context) {
    if (lookTicksLeft == 0 || !isOnRecord()) {
      return;
    }
    if (witness(topology).equals(Witness.NONE)) {
      lookTicksLeft = 0;
    } else if (asked == null) {
      askWitness(topology, context);
    }
  }

  private boolean isOfALaterStart(DiskMark mark) {
    return marks.durable().filter(own -> own.serial() < mark.serial()).isPresent();
  }

  /**
   * Whether this process has outlived its replacement. Only a start makes its logs count as lost.
   */
  boolean mustRestart() {
    return mustRestart;
  }

  private void distrustIfOld(Context context) {
    if (rules.isDiskOld()) {
      marks.distrust(context);
    }
  }

  private void compareUnlessStale(List<DiskMark> onRecord, Context context) {
    distrustIfOld(context);
    boolean seemsCurrent = marks.verdict() == DiskVerdict.WAITING && marks.covers(onRecord);
    // Leaders may have refilled such a disk and counted on it, so it may be from any time since.
    boolean ranUnrecorded =
        seemsCurrent && rules.recordsEveryMark() && marks.ranUnrecorded(onRecord);
    if (ranUnrecorded && marks.isStillOld()) {
      marks.distrust(context);
    }
    isRecordStale =
        marks.isOriginal()
            ? seemsCurrent && marks.marksBeyond(onRecord) >= rules.staleAtMarks()
            : ranUnrecorded && !marks.isStillOld();
    if (isRecordStale) {
      context.mark("stale record found");
    } else {
      marks.compare(onRecord, context);
      if (marks.verdict() == DiskVerdict.OLD) {
        // The witness can show nothing worse.
        mayHaveRival = false;
        lookTicksLeft = 0;
      }
    }
  }

  void tick(Topology topology, Context context) {
    ticksLeft = Math.max(0, ticksLeft - 1);
    if (isOnRecord()) {
      lookTicksLeft = Math.max(0, lookTicksLeft - 1);
    }
    if (isAnnounced) {
      leaseTicksLeft = Math.max(0, leaseTicksLeft - 1);
    }
    // Without a witness, nothing would tell a rival to stop.
    mayHaveRival &= !witness(topology).equals(Witness.NONE);
    if (witness(topology).equals(Witness.NONE)) {
      marks.forgetOldStarts();
    }
    if (ticksLeft > 0 || hasPassed()) {
      return;
    }
    if (witness(topology).equals(asked)) {
      problem = Optional.of("the witness does not answer");
    } else {
      askWitness(topology, context);
    }
  }

  /**
   * A tick on one of the directory's nodes. The witness may have a topology of which no node was
   * told. An erased or old disk then counts only once another node has passed that on, and the
   * directory's election may need it. So this node reads the witness, as it would if it restarted.
   */
  void watchDirectory(boolean isSilent, Topology topology, Context context) {
    silentDirectoryTicks =
        isSilent && hasPassed() ? Math.min(silentDirectoryTicks + 1, SILENT_DIRECTORY_TICKS) : 0;
    String location = witness(topology);
    if (silentDirectoryTicks == SILENT_DIRECTORY_TICKS
        && marks.isOriginal()
        && !location.equals(Witness.NONE)
        && !location.equals(asked)) {
      silentDirectoryTicks = 0;
      send(new Witness.Read(location, context.self(Witness.CLIENT)), context);
    }
  }

  /** The new mark may be all that it was waiting for. */
  void onMarkSynced(Topology topology, Context context) {
    String location = witness(topology);
    if (!isOnRecord() && asked == null && location.equals(comparedAt)) {
      askWitness(topology, context);
    } else if (lookTicksLeft > 0) {
      lookAtTheWitness(topology, context);
    } else if (recordsMarksAt(location) && !location.equals(asked)) {
      DiskMark mark = marks.durable().orElseThrow();
      send(new Witness.RecordStart(location, mark, context.self(Witness.CLIENT)), context);
    }
  }

  private boolean recordsMarksAt(String location) {
    return rules.recordsEveryMark()
        && isOnRecord()
        && marks.isOriginal()
        && !location.equals(Witness.NONE);
  }

  /** Whether the witness has yet to take its marks, as a new one has. */
  boolean isUnrecorded(Topology topology) {
    String location = witness(topology);
    return recordsMarksAt(location) && !location.equals(recordedAt);
  }

  private void askWitness(Topology topology, Context context) {
    String location = witness(topology);
    var client = context.self(Witness.CLIENT);
    if (location.equals(Witness.NONE)) {
      problem = Optional.of("the cluster has no witness");
    } else if (isOnRecord()) {
      if (leaseTicksLeft == 0) {
        send(new Witness.Read(location, client), context);
      }
    } else if (!location.equals(comparedAt)) {
      epochWhenAsked = topology.epoch();
      send(new Witness.Read(location, client), context);
    } else if (!isWitnessed && marks.durable().isPresent()) {
      send(new Witness.RecordStart(location, marks.durable().get(), client), context);
    }
  }

  private void send(Witness.Request request, Context context) {
    asked = request.location();
    context.send(Witness.STORE.at(context.self().node()), request);
  }

  /** Returns the changes that the node must adopt before it does anything else. */
  Optional<Topology> hearWitness(Witness.Reply reply, Topology topology, Context context) {
    if (!reply.location().equals(asked)) {
      return Optional.empty();
    }
    asked = null;
    problem = Optional.empty();
    if (reply instanceof Witness.Contents read
        && marks.covers(marksIn(read, context.self().node()))) {
      marks.forgetOldStarts();
    }
    switch (reply) {
      case Witness.Contents contents when !isOnRecord() -> {
        return compare(contents, topology, context);
      }
      case Witness.Contents contents when mayHaveRival && leaseTicksLeft == 0 -> {
        context.mark("lease outwaited");
        marks.compare(marks.madeElsewhere(contents.starts()), context);
        mayHaveRival = false;
      }
      case Witness.Contents contents when lookTicksLeft > 0 -> {
        marks.compare(marks.madeElsewhere(contents.starts()), context);
        lookTicksLeft = 0;
        onMarkSynced(topology, context);
      }
      case Witness.Contents contents when hasPassed() -> {
        // The read may have held up a mark.
        onMarkSynced(topology, context);
        return untoldChangesIn(contents, topology, context);
      }
      case Witness.StartRecorded _ -> {
        if (!isOnRecord()) {
          context.mark("start recorded in the witness");
        }
        isWitnessed = true;
        isAnnounced = true;
        recordedAt = rules.recordsEveryMark() ? reply.location() : null;
      }
      case Witness.Failed(_, String reason) -> {
        problem = Optional.of(reason);
        lookTicksLeft = isOnRecord() ? 0 : lookTicksLeft;
        // The record is stale from now on, and a snapshot must show that without waiting for ticks.
        if (recordedAt != null && marks.advanceBy(RestartRules.STALE_AT_MARKS, context)) {
          recordedAt = null;
        }
      }
      case Witness.Contents _, Witness.Written _, Witness.Superseded _, Witness.Forwarded _ -> {}
    }
    return Optional.empty();
  }

  private Optional<Topology> compare(
      Witness.Contents contents, Topology topology, Context context) {
    Optional<WitnessRecord> latest = contents.latest();
    Topology recorded = latest.map(WitnessRecord::topology).orElse(topology);
    List<DiskMark> onRecord = marksIn(contents, context.self().node());
    if (latest.isEmpty() && !mayBeUnwritten(topology, contents)) {
      problem = Optional.of("the witness has no record");
      return Optional.empty();
    } else if (recorded.epoch() < epochWhenAsked && marks.covers(onRecord)) {
      problem = Optional.of("the witness has an older topology than this node");
      return Optional.empty();
    } else if (!recorded
        .withFoundingWitness(foundingWitness)
        .witness()
        .equals(contents.location())) {
      follow(recorded, topology, context);
      return Optional.empty();
    }
    if (marks.isUnmarked() && recorded.isRemoved(context.self().node())) {
      // It cannot show that it is a copy, and the record has dropped the mark that it is behind.
      marks.distrust(context);
    }
    compareUnlessStale(onRecord, context);
    isOfAnotherHistory =
        marks.verdict() == DiskVerdict.OLD
            && !topology.equals(Topology.NONE)
            && !isOfOneHistory(topology, recorded);
    // Any other disk keeps the topology that fits its data, in case it is to be recovered.
    boolean adopts =
        (marks.isOriginal() || topology.equals(Topology.NONE))
            && recorded.epoch() > topology.epoch()
            && recorded.descendsFrom(topology);
    if (isOfAnotherHistory
        || (!adopts && (topology.epoch() < recorded.epoch() || !topology.descendsFrom(recorded)))) {
      problem = Optional.of("the witness has a topology that this node's disk cannot take");
      return Optional.empty();
    }
    hasRecentTopology = true;
    comparedAt = contents.location();
    lookTicksLeft = 0;
    isWitnessed |= !marks.isOriginal();
    onMarkSynced(topology, context);
    return adopts ? Optional.of(recorded.since(topology.epoch())) : Optional.empty();
  }

  private Optional<Topology> untoldChangesIn(
      Witness.Contents contents, Topology topology, Context context) {
    Topology untold = contents.latest().map(WitnessRecord::topology).orElse(topology);
    if (untold.epoch() > topology.epoch()
        && untold.descendsFrom(topology)
        && untold.withFoundingWitness(foundingWitness).witness().equals(contents.location())
        && marks.isOriginal()
        && marks.covers(marksIn(contents, context.self().node()))) {
      context.mark("topology taken from the witness while the directory is silent");
      return Optional.of(untold.since(topology.epoch()));
    }
    return Optional.empty();
  }

  /** The node may have heard of a later topology since it asked, but had none before. */
  private boolean isOfOneHistory(Topology own, Topology recorded) {
    return recorded.epoch() > own.epoch()
        ? recorded.descendsFrom(own)
        : recorded.epoch() >= epochWhenAsked && own.descendsFrom(recorded);
  }

  /**
   * Any later witness had a record before a node was told of it. A recovery voids that, and keeps
   * only its survivors' starts.
   */
  private static boolean mayBeUnwritten(Topology topology, Witness.Contents contents) {
    return !topology.equals(Topology.NONE)
        && (topology.since(ShardMap.FOUNDING).settings().isEmpty() || !contents.starts().isEmpty());
  }

  private void follow(Topology recorded, Topology topology, Context context) {
    ClusterSettings settings = recorded.settings().orElse(null);
    if (settings != null && (forwarding == null || forwarding.epoch() < settings.epoch())) {
      context.mark("former witness named its successor");
      forwarding = settings;
      askWitness(topology, context);
    }
  }

  /**
   * The directory's mark has replaced every other start that is not above it, unless nodes record
   * marks of which the directory may never hear.
   */
  private List<DiskMark> marksIn(Witness.Contents contents, int node) {
    var onRecord = new ArrayList<DiskMark>();
    if (contents.latest().filter(record -> record.topology().isRemoved(node)).isPresent()) {
      // The directory is about to drop its mark. Until then too, it must learn that it is to stop.
      return onRecord;
    }
    contents.latest().stream()
        .flatMap(record -> record.marks().stream())
        .filter(mark -> mark.node() == node)
        .forEach(onRecord::add);
    long logged = onRecord.isEmpty() ? 0 : onRecord.getFirst().serial();
    onRecord.replaceAll(
        mark -> contents.starts().stream().reduce(mark, (a, b) -> b.continues(a) ? b : a));
    contents.starts().stream().filter(start -> start.serial() > logged).forEach(onRecord::add);
    if (rules.recordsEveryMark() && marks.isOriginal()) {
      onRecord.addAll(marks.madeElsewhere(contents.starts()));
    }
    return onRecord;
  }
}
