package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Copies what the directory has logged to the witness, for one leader.
 *
 * <p>A record's position is logged before it is used, and the witness keeps the first record at
 * each. So once a leader's record is the latest, no earlier leader can replace it. The position
 * rises only on an answer from the witness. So a directory whose log has gone back keeps finding
 * its position taken, and does not count past a later topology than its own.
 */
final class WitnessWriter {
  /** The first tick may come at once, so this is between one and two of them. */
  private static final int TICKS_TO_HANG = 2;

  private final TopologyStore topologyStore;
  private final ReportedMarks reportedMarks;

  /** The write that awaits its answer, or null. */
  private Witness.Write open;

  /** The last record that the witness has taken, or null. */
  private WitnessRecord copied;

  /** The former witnesses whose answers it awaits. */
  private final TreeSet<String> forwarding = new TreeSet<>();

  private int silentTicks;
  private boolean hasHadAnAnswer;
  private Optional<String> problem = Optional.empty();

  WitnessWriter(TopologyStore topologyStore, ReportedMarks reportedMarks) {
    this.topologyStore = topologyStore;
    this.reportedMarks = reportedMarks;
  }

  /** Why the last record is not in the witness. */
  Optional<String> problem() {
    return problem.filter(_ -> !location().equals(Witness.NONE));
  }

  /** Whether it has the starts that nodes recorded without a directory, or cannot get them. */
  boolean hasTriedOnce() {
    return hasHadAnAnswer || location().equals(Witness.NONE);
  }

  void tick() {
    if (open != null || !hasHadAnAnswer) {
      silentTicks = Math.min(silentTicks + 1, TICKS_TO_HANG);
    }
    if (silentTicks == TICKS_TO_HANG) {
      hasHadAnAnswer = true;
      problem = open == null ? problem : Optional.of("the witness does not answer");
    }
  }

  /** Sends a record if the log has anything new, and a position for it. */
  void copy(Context context) {
    WitnessRecord record = topologyStore.loggedRecord();
    boolean isBusy = open != null && open.location().equals(location());
    if (location().equals(Witness.NONE) || isCopied(record)) {
      forward(record, context);
    } else if (!isBusy && topologyStore.isPositionLogged()) {
      silentTicks = 0;
      open = new Witness.Write(location(), record, context.self(Witness.WRITER));
      send(open, context);
    }
  }

  private boolean isCopied(WitnessRecord record) {
    return copied != null
        && copied.topology().equals(record.topology())
        && copied.marks().equals(record.marks());
  }

  void hear(Witness.Reply reply, Context context) {
    if ((reply instanceof Witness.Forwarded || reply instanceof Witness.Failed)
        && forwarding.remove(reply.location())) {
      if (reply instanceof Witness.Forwarded(String former, String successor)) {
        topologyStore.onForwarded(former, successor);
      }
      return;
    }
    if (open == null
        || !open.location().equals(reply.location())
        || (reply instanceof Witness.Written written && !written.record().equals(open.record()))) {
      return;
    }
    WitnessRecord record = open.record();
    open = null;
    silentTicks = 0;
    switch (reply) {
      case Witness.Written written -> {
        hasHadAnAnswer = true;
        problem = Optional.empty();
        copied = record;
        written.starts().forEach(reportedMarks::hearOf);
        topologyStore.usePositionAfter(record.position());
        topologyStore.onWitnessed(record.topology());
        forward(record, context);
      }
      case Witness.Superseded(_, WitnessRecord latest) when isOfAReplacement(latest) ->
          fail("the witness has later starts of the directory's nodes than the directory");
      case Witness.Superseded(_, WitnessRecord latest) when mayReplace(latest) -> {
        context.mark("witness record superseded");
        topologyStore.usePositionAfter(latest.position());
      }
      case Witness.Superseded _ -> fail("the witness has a later topology than the directory");
      case Witness.Failed(_, String reason) -> fail(reason);
      case Witness.Contents _, Witness.StartRecorded _, Witness.Forwarded _ -> {}
    }
  }

  /** A record is copied from the log, so one with such a start is from another directory's. */
  private boolean isOfAReplacement(WitnessRecord latest) {
    Topology topology = topologyStore.draft();
    List<Integer> members =
        topology.remaining(topology.group(ReplicaGroup.DIRECTORY).orElseThrow().members());
    return latest.marks().stream()
        .anyMatch(mark -> members.contains(mark.node()) && reportedMarks.isNewStart(mark));
  }

  private boolean mayReplace(WitnessRecord latest) {
    return latest.topology().epoch() <= topologyStore.draft().epoch();
  }

  private void fail(String reason) {
    hasHadAnAnswer = true;
    problem = Optional.of(reason);
  }

  /**
   * A disk that missed a change still reads a former witness, which must send it on. The topology
   * names each until it has answered, so every leader keeps trying.
   */
  private void forward(WitnessRecord record, Context context) {
    for (String former : record.topology().formerWitnesses()) {
      if (topologyStore.draft().formerWitnesses().contains(former) && forwarding.add(former)) {
        send(new Witness.Forward(former, record, context.self(Witness.WRITER)), context);
      }
    }
  }

  private String location() {
    return topologyStore.logged().witness();
  }

  private static void send(Witness.Request request, Context context) {
    context.send(Witness.STORE.at(context.self().node()), request);
  }
}
