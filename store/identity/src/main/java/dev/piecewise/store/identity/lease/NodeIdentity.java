package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.identity.lease.IdentityStatus.State;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.NodeRow;
import dev.piecewise.store.identity.quorum.QuorumClient;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Acquired;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Held;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Look;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Looked;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Moment;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renew;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Renewed;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Vacancy;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Decides whether this process, on this disk, may serve as its node. It acquires an epoch from the
 * witnesses, judges the disk by their marks, and then renews its lease each second. It also reads
 * and writes the topology there. See docs/witnesses.md.
 *
 * <p>Every input changes what it knows, and {@link #advance} then takes the steps that have become
 * possible. Nothing is shown to a witness before it is synced, and no renewal waits for the disk.
 */
public final class NodeIdentity implements Machine<Object> {
  public static final Bytes RECORD = Bytes.of("identity");

  /** So that the renewals of nodes which started together drift apart. */
  private static final Duration SHORTEST_TICK =
      LeaseTimes.TICK.minus(LeaseTimes.TICK.dividedBy(10));

  private record Tick() {}

  private record Synced(IdentityRecord record) {}

  private final IdentitySettings settings;
  private QuorumClient witnesses;
  private GenerationWatch generations;
  private Grants grants;

  private IdentityRecord written;
  private IdentityRecord synced;

  /** The last epoch that this process has been promised. */
  private Epoch acquired = Epoch.NONE;

  /** The last that it has synced, and so renews. */
  private Epoch epoch = Epoch.NONE;

  /** Null unless it needs a new epoch. */
  private Acquisition acquisition;

  /** Null until the agent has said what it found on its disk. */
  private Identity.Open open;

  private DiskVerdict verdict = DiskVerdict.WAITING;
  private boolean isCopyOfLatestDisk;
  private boolean isVerdictTold;

  private boolean isVerdictStored;
  private boolean isClaimWanted;
  private boolean isClaimed;

  private long rounds;

  /** Each is null unless one is under way. */
  private TopologyRead read;

  private TopologyWrite write;

  /** What it becomes once its record is synced. Null unless it has given up its lease for good. */
  private State end;

  private IdentityStatus published = IdentityStatus.OPENING;

  public NodeIdentity(IdentitySettings settings) {
    this.settings = settings;
  }

  public static Blueprint blueprint(IdentitySettings settings) {
    return new Blueprint(
        List.of(Identity.NODE, IdentityControl.CONTROL, WitnessLink.CLIENT),
        _ -> new NodeIdentity(settings));
  }

  /** The last that it has sent to its host. */
  public IdentityStatus status() {
    return published;
  }

  @Override
  public void start(Context context) {
    synced = context.disk().get(RECORD) instanceof IdentityRecord it ? it : IdentityRecord.NONE;
    written = synced;
    witnesses =
        new QuorumClient(
            settings.founding(), synced.set(), settings.witnesses(), settings.isMoved());
    grants = new Grants(witnesses);
    generations =
        new GenerationWatch(
            witnesses, new IdentityControl.InGeneration(settings.generation(), settings.pending()));
    if (settings.hasAllOfEnded() && synced.last().epoch().equals(settings.ended())) {
      // The next start could not tell any more.
      store(written.sealing(settings.ended()), context);
    }
    acquireAfter(settings.ended().max(synced.sealed()), context);
    acquisition.lookAgain(context);
    context.setTimer(new Tick(), SHORTEST_TICK, LeaseTimes.TICK);
    advance(context);
  }

  private void acquireAfter(Epoch ended, Context context) {
    int node = context.self().node();
    var look = new Look(node, ended, settings.sampleOfAddresses(node));
    acquisition = new Acquisition(witnesses, look, written.last().epoch());
  }

  @Override
  public void receive(Object message, Context context) {
    if (end != null) {
      return;
    }
    switch (message) {
      case WitnessLink.Received received -> hear(received, context);
      case WitnessLink.Failed(String address) -> witnesses.onFailed(address);
      case Identity.Request request -> serve(request, context);
      case IdentityControl.Command command -> obey(command, context);
      default -> throw new UnexpectedInput("an identity does not take " + message);
    }
    advance(context);
  }

  private void serve(Identity.Request request, Context context) {
    switch (request) {
      case Identity.Open opened -> open = opened;
      case Identity.VerdictStored() -> isVerdictStored = true;
      case Identity.Claim() -> isClaimWanted = true;
      case Identity.Get() -> beginRead(context);
      case Identity.Put put -> beginWrite(put, context);
    }
  }

  /** For operators: whether the disk counts as old only because it is in another place. */
  public boolean isCopyOfLatestDisk() {
    return isCopyOfLatestDisk;
  }

  private void obey(IdentityControl.Command command, Context context) {
    switch (command) {
      case IdentityControl.InGeneration stored -> {
        generations.enter(stored);
        if (write != null) {
          beginWrite(write.request(), context);
        }
        renew(context);
      }
      case IdentityControl.UseSet(WitnessSet set) -> {
        witnesses.stopShunning(set);
        if (witnesses.adopt(set)) {
          store(written.with(set), context);
          onSetChanged(context);
        }
      }
      case IdentityControl.RenewNow() -> renew(context);
      case IdentityControl.Stop() -> {
        store(written.sealing(acquired), context);
        endAs(State.STOPPED, context);
      }
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder instanceof Synced(IdentityRecord record)) {
      onSynced(record, context);
    } else {
      tick(context);
    }
    advance(context);
  }

  private void tick(Context context) {
    context.setTimer(new Tick(), SHORTEST_TICK, LeaseTimes.TICK);
    renew(context);
    generations.tick(context);
    if (acquisition != null) {
      acquisition.tick(context);
    }
    if (read != null) {
      read.send(context);
    }
    sendWrite(context);
  }

  private void hear(WitnessLink.Received received, Context context) {
    Answer answer = received.answer();
    if (answer.caller() != context.incarnation()) {
      return;
    }
    if (witnesses.follow(received)) {
      onSetChanged(context);
    }
    if (!witnesses.counts(received)) {
      return;
    }
    long witness = answer.name();
    generations.hear(witness, answer.generation(), context);
    switch (answer.reply()) {
      case Looked looked when acquisition != null -> acquisition.hear(witness, looked);
      case Acquired promise when acquisition != null -> acquisition.hear(witness, promise);
      case Renewed renewed -> onRenewed(witness, renewed, context);
      case Held held -> onHeld(witness, held, context);
      default -> {}
    }
  }

  private void onSetChanged(Context context) {
    grants.countAnew();
    generations.onSetChanged();
    if (acquisition != null) {
      acquisition.onSetChanged(context);
    }
    if (read != null) {
      read.onSetChanged(context);
    }
    if (write != null) {
      beginWrite(write.request(), context);
    }
    renew(context);
  }

  private void renew(Context context) {
    if (!epoch.equals(Epoch.NONE)) {
      var now = new Moment(context.elapsedMillis(), context.clockMillis());
      int node = context.self().node();
      witnesses.callAll(
          new Renew(node, epoch, synced.markToSend(), settings.address(), generations.all(), now),
          context);
    }
  }

  private void onRenewed(long witness, Renewed renewed, Context context) {
    NodeRow row = renewed.row();
    if (endsIfReplaced(row, context) || !renewed.epoch().equals(epoch)) {
      return;
    }
    if (renewed.isGranted()) {
      boolean hadLease = hasLease(context);
      grants.add(witness, renewed);
      if (!hadLease) {
        sendWrite(context);
      }
    } else if (acquisition == null
        && epoch.equals(acquired)
        && (row.promised().isAfter(epoch) || epoch.era() != witnesses.set().era())) {
      // It looks only at its next tick, or two rivals could outbid each other for ever.
      context.mark("epoch refused");
      acquireAfter(epoch, context);
    }
  }

  private boolean endsIfReplaced(NodeRow row, Context context) {
    if (row.ran().isAfter(acquired)) {
      context.mark("process replaced");
      endAs(State.REPLACED, context);
    } else if (row.mark().epoch().equals(acquired) && row.mark().isAfter(written.last())) {
      // Only a copy of this process's memory can have sent that mark.
      context.mark("process has a twin");
      store(written.with(DiskVerdict.OLD), context);
      endAs(State.REPLACED, context);
    }
    return end != null;
  }

  private void endAs(State state, Context context) {
    end = state;
    grants.giveUp();
    acquisition = null;
    context.cancel(new Tick());
  }

  private void beginRead(Context context) {
    read = new TopologyRead(witnesses, ++rounds);
    read.send(context);
  }

  private void beginWrite(Identity.Put put, Context context) {
    write = new TopologyWrite(witnesses, ++rounds, put, generations.current());
    sendWrite(context);
  }

  /** A process that may have been replaced must not pass for the directory. */
  private void sendWrite(Context context) {
    if (write != null && hasLease(context)) {
      write.send(context);
    }
  }

  private void onHeld(long witness, Held held, Context context) {
    if (write != null && write.hear(witness, held, context)) {
      write = null;
    }
    if (read != null && read.hear(witness, held, context)) {
      Optional<TopologyRecord> latest =
          read.latest().filter(it -> generations.isOwn(it.generation())).map(it -> it.record());
      context.send(
          open.agent(),
          isVerdictTold ? new Identity.Latest(latest) : new Identity.Judged(verdict, latest));
      isVerdictTold = true;
      read = null;
    }
  }

  private void advance(Context context) {
    if (acquisition != null && open != null && generations.agrees()) {
      acquisition.askIfFree(context);
      acquisition.promised().ifPresent(promised -> onPromised(promised, context));
    }
    if (end == null && !epoch.equals(Epoch.NONE)) {
      if (!isVerdictTold && read == null && !grants.lease().equals(Lease.NONE)) {
        beginRead(context);
      }
      advanceRecord(context);
    }
    IdentityStatus status = status(context);
    if (!status.equals(published)) {
      published = status;
      context.send(IdentityControl.HOST.at(context.self().node()), status);
    }
  }

  private void onPromised(Epoch promised, Context context) {
    NodeRow row = acquisition.row();
    acquisition = null;
    DiskVerdict standing = written.verdict();
    long trustSince = written.trustSince();
    if (acquired.equals(Epoch.NONE)) {
      verdict = written.judge(row, promised.era(), settings.place(), open);
      standing = verdict;
      isCopyOfLatestDisk = written.isCopyAt(settings.place()) && written.has(row.mark());

      context.mark("disk judged " + verdict.name().toLowerCase(Locale.ROOT));
      if (verdict == DiskVerdict.CURRENT && written.isProved(row, promised.era())) {
        context.mark("start proved");
      } else {
        trustSince = promised.id();
      }
    } else if (endsIfReplaced(row, context)) {
      return;
    } else if (hasMissedReset(row, promised.era())) {
      context.mark("process missed a reset");
      endAs(State.REPLACED, context);
      return;
    } else if (standing == DiskVerdict.CURRENT && written.lacks(row.mark())) {
      // A reset has vouched for a rival's disk, though this process has the later epoch.
      context.mark("process lacks a mark");
      endAs(State.REPLACED, context);
      return;
    } else {
      context.mark("epoch acquired again");
    }
    acquired = promised;
    long count = row.mark().count();
    store(
        written
            .beginning(promised, settings.place(), count, standing)
            .trustingSince(trustSince)
            .with(witnesses.set()),
        context);
  }

  /** A process whose disk counts as lost vouches for none at a reset, but its epoch is noted. */
  private boolean hasMissedReset(NodeRow row, long era) {
    boolean wasHeard = written.verdict() != DiskVerdict.CURRENT && row.ran().equals(acquired);
    return row.knownInEra() < era && !wasHeard;
  }

  private void advanceRecord(Context context) {
    if (written.verdict() != DiskVerdict.CURRENT && isClaimWanted && isVerdictStored) {
      context.mark("disk claimed");
      store(written.with(DiskVerdict.CURRENT), context);
    }
    if (written.last().equals(synced.last()) && grants.hasQuorumFor(synced.last())) {
      isClaimed = true;
      store(written.advanced(), context);
    }
    if (!written.set().equals(witnesses.set())) {
      store(written.with(witnesses.set()), context);
    }
  }

  private void store(IdentityRecord record, Context context) {
    written = record;
    context.disk().put(RECORD, record);
    context.disk().sync(new Synced(record));
  }

  private void onSynced(IdentityRecord record, Context context) {
    boolean isNewlyClaimed = record.verdict() != synced.verdict();
    boolean isNewEpoch = !epoch.equals(acquired) && record.last().epoch().equals(acquired);
    synced = record;
    if (isNewEpoch) {
      if (epoch.equals(Epoch.NONE)) {
        context.send(open.agent(), new Identity.TrustSince(record.trustSince()));
      }
      epoch = acquired;
      grants.countAnew();
    }
    if (end == null && (isNewEpoch || isNewlyClaimed)) {
      renew(context);
    }
  }

  private boolean hasLease(Context context) {
    return grants.lease().isHeldAt(context.elapsedMillis(), context.clockMillis());
  }

  private IdentityStatus status(Context context) {
    State state = state(context);
    return new IdentityStatus(
        state,
        epoch,
        verdict,
        isClaimed,
        grants.lease(),
        witnesses.set(),
        report(),
        grants.answering(context.elapsedMillis()),
        explain(state));
  }

  /** A disk that has just been found old has no mark to show, though that may not be synced yet. */
  private NodeRow report() {
    Mark mark = written.verdict() == DiskVerdict.CURRENT ? synced.markToSend() : Mark.NONE;
    return NodeRow.renewed(written.last().epoch(), mark, settings.address());
  }

  private State state(Context context) {
    if (end != null) {
      return written.equals(synced) ? end : State.STOPPING;
    } else if (hasLease(context)) {
      return State.SERVING;
    } else if (acquisition != null && acquisition.hasFound(Vacancy.ELSEWHERE)) {
      return State.DRILL;
    } else if (generations.isSuperseded()) {
      return State.SUPERSEDED;
    } else if (!grants.lease().equals(Lease.NONE)) {
      return State.LAPSED;
    } else if (acquisition == null) {
      return State.JUDGING;
    } else if (acquisition.isAsking()) {
      return State.ACQUIRING;
    }
    return witnesses.isForeign() ? State.FOREIGN : State.WAITING;
  }

  private String explain(State state) {
    return switch (state) {
      case SERVING, STOPPING, STOPPED -> "";
      case DRILL ->
          "it is taken for a copy, since most nodes' addresses are not those at which its witnesses"
              + " know them. A copy needs witnesses of its own: see `recover --witness`";
      case SUPERSEDED -> "a recovery has gone on without this node";
      case FOREIGN -> "its witnesses belong to another cluster: " + witnesses.describeFaults();
      case REPLACED -> "another process may have run as this node";
      case WAITING, ACQUIRING, JUDGING, LAPSED -> explainWait();
    };
  }

  private String explainWait() {
    if (acquisition != null && acquisition.hasFound(Vacancy.HELD)) {
      return "another process has renewed this node's lease, or the witnesses have started, within "
          + LeaseTimes.SILENCE.toSeconds()
          + " s";
    } else if (acquisition != null && acquisition.hasFound(Vacancy.FREE) && !generations.agrees()) {
      return "its witnesses are of another generation";
    } else if (witnesses.addresses().isEmpty()) {
      return "it knows no witness's address";
    }
    String faults = witnesses.describeFaults();
    return "it awaits a majority of its witnesses" + (faults.isEmpty() ? "" : ": " + faults);
  }
}
