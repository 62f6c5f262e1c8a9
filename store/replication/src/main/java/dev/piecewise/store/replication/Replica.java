package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.replication.ReplicaTimer.Plain;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One replica of a log, at {@link Log#REPLICA} and {@link Raft#PEER}. It is a {@link Leader}, or a
 * {@link Follower} of one, or else takes part in an {@link Election}. This class owns only the
 * changes between those roles.
 */
public final class Replica implements Machine<Object> {
  private final ReplicationSettings settings;
  private final long place;
  private final int group;
  private ReplicaState self;
  private StoredLog log;
  private LogApplier client;
  private Election election;
  private HandBackDelay handBackDelay;

  // At most one of these is set.
  private Leader leader;
  private Follower follower;

  /** From {@link Log.Retire} on, it only waits to be erased. */
  private Log.Retire retirement;

  /** Null unless a forced restart is under way. It then has no role, and hears no peer. */
  private ForcedRestart restart;

  /**
   * @param place one that a copy of its disk would not have: see {@link ReplicaIncarnation#place}
   * @param group a shard's id, or {@link ReplicaGroup#DIRECTORY}, on whose log no other depends
   */
  Replica(ReplicationSettings settings, long place, int group) {
    this.settings = settings;
    this.place = place;
    this.group = group;
  }

  /** Until it has, it knows nothing, and the other accessors must not be called. */
  public boolean hasStarted() {
    return self != null;
  }

  public ReplicaStatus status() {
    return new ReplicaStatus(
        self.node(),
        self.term(),
        leader != null,
        client.isLeading(),
        leader != null ? self.node() : followed(),
        self.isTrusted(),
        log.isRefilling(),
        log.isCopied(),
        !self.floor().isWithin(log),
        election.isContradicted(),
        uncorroborated(),
        log.lastMark().unchecked(),
        !client.isWhole(),
        restart != null,
        log.members(),
        log.place(),
        log.lastMark().registrations(),
        log.history(),
        self.witness().origin(),
        log.base().index(),
        log.commitIndex(),
        log.durableIndex(),
        log.lastIndex(),
        log.lastMark().term(),
        log.base().position(),
        client.applied(),
        log.positionAt(log.lastIndex()));
  }

  private List<Integer> uncorroborated() {
    if (election.mayMissWrites()) {
      return List.of(group);
    }
    return leader != null || follower != null || self.isCorroborated()
        ? List.of()
        : log.dependencyState().uncorroborated().stream().map(LogDependency::shard).toList();
  }

  /** That of the registration by which it was last cleared, or 0 while it is a suspect. */
  public long clearedEpoch() {
    return self.epoch();
  }

  /** The last entry that this replica knows to be committed. */
  public LogId committed() {
    return log.pointAt(log.commitIndex());
  }

  public LogId last() {
    return log.pointAt(log.lastIndex());
  }

  /** The last entry that a crash would leave, counting a snapshot that the client has saved. */
  public LogId lastDurable() {
    return log.pointAt(Math.max(log.durableIndex(), log.base().index()));
  }

  /** Whether this replica has a committed entry, or has had it and forgotten it. */
  public boolean holds(LogId committed) {
    return log.holds(committed);
  }

  /** For operators: the command at a position, committed or not, if the log holds it. */
  public Optional<Object> commandAt(long position, Disk disk) {
    return position > log.base().position() && position <= log.positionAt(log.lastIndex())
        ? Optional.of(((RaftEntry.Command) log.entryAt(log.indexOf(position), disk)).value())
        : Optional.empty();
  }

  @Override
  public void start(Context context) {
    log = new StoredLog(place, context.disk());
    self = new ReplicaState(log, group, context);
    client = new LogApplier(settings, log);
    client.budget().refresh(context);
    election = new Election(settings.timing(), self, log);
    handBackDelay = new HandBackDelay(settings.timing());
    restart = ForcedRestart.resume(self, log, client, context.disk());
    if (restart == null) {
      election.start(context);
    }
  }

  @Override
  public void receive(Object message, Context context) {
    if (retirement != null || message instanceof Log.Retire) {
      retire(message, context);
      return;
    }
    switch (message) {
      case Log.Request request -> serve(request, context);
      case Raft.Message _ when restart != null -> {}
      case Raft.Message fromPeer -> hear(fromPeer, context);
      default -> throw new UnexpectedInput("a replica does not take " + message);
    }
    // These conclude nothing until they are flushed.
    if (!(message instanceof Log.Propose || message instanceof Log.ConfirmLeadership)) {
      settle(context);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (retirement != null) {
      retire(reminder, context);
      return;
    }
    switch ((ReplicaTimer) reminder) {
      case Plain.ERASED -> throw new BrokenPromise("only a retired replica is erased");
      case Plain.TIMEOUT, Plain.LEADER_SUSPECTED -> seekLeader(context);
      case Plain.HEARTBEAT -> beat(context);
      case Plain.FLUSH -> {
        leader.flush(context);
        leader.advance(context);
      }
      case Plain.ROOM_AWAITED -> {}
      case Plain.GATHERED -> leader.release(context);
      case Plain.RESTART_SYNCED -> restart.onSynced();
      case Plain.ROLLBACK_SYNCED -> context.send(context.self(Log.OWNER), new Log.RollbackStored());
      case Plain.CLEARANCE_STORED -> {}
      case Plain.CLEARANCE_ERASED -> {
        self.clearance().onErased();
        if (follower != null) {
          follower.acknowledge(context);
        }
      }
      case Plain.ENTRIES_SYNCED -> onSynced(context);
      case ReplicaTimer.Refilled(var cleared) -> {
        log.onRefilled();
        self.becomeTrusted(cleared, context);
        onStandingChanged(context);
      }
      case ReplicaTimer.FollowerSuspected(int node) -> {
        leader.onSuspected(node);
        stepDownIfCutOff(context);
      }
      case ReplicaTimer.CandidacySynced(long term) ->
          leadIf(election.onCandidacySynced(term, context), context);
      case ReplicaTimer.VoteSynced(int candidate, var vote) -> self.send(candidate, vote, context);
    }
    settle(context);
  }

  private void serve(Log.Request request, Context context) {
    switch (request) {
      case Log.Open open -> {
        client.onOpen(open.applied());
        if (self.onOpen(open) && (keepsProvedClearance(context) || self.isListed())) {
          onStandingChanged(context);
        } else if (leader != null) {
          leader.advance(context);
        }
      }
      case Log.Applied(long position) -> client.onTaken(position);
      case Log.Checkpointed(long position) -> client.onSaved(position);
      case Log.Propose(long leadership, Object command) when client.isIn(leadership) ->
          leader.propose(command, context);
      case Log.ConfirmLeadership(long leadership, long id) when client.isIn(leadership) ->
          leader.confirm(id, context);
      case Log.ChangeMembers(long leadership, var members, long epoch)
          when client.isIn(leadership) ->
          leader.changeMembers(members, epoch, context);
      case Log.KeepLeadership(long leadership, boolean keep) when client.isIn(leadership) ->
          leader.keepLead(keep);
      case Log.SnapshotChunkSent piece when client.isIn(piece.leadership()) ->
          leader.onCopied(piece);
      case Log.Propose _,
          Log.ConfirmLeadership _,
          Log.ChangeMembers _,
          Log.KeepLeadership _,
          Log.SnapshotChunkSent _ -> {}
      case Log.Bootstrap(List<Integer> members) -> {
        if (restart == null && log.found(members, context.disk()) && follower == null) {
          election.start(context);
        }
      }
      case Log.CatchUp catchUp -> {
        if (leader != null) {
          leader.catchUp(catchUp, context);
        }
      }
      case Log.ListedInTopology listing -> {
        if (leader != null) {
          leader.onMoveEnded(listing.membersEpoch(), context);
        }
        self.becomeListed(listing);
        if (self.isListed()) {
          onStandingChanged(context);
        }
      }
      case Log.DiskInDoubt(boolean isInDoubt) -> {
        self.setDiskInDoubt(isInDoubt);
        if (self.isListed()) {
          onStandingChanged(context);
        }
      }
      case Log.SetFitness(Fitness fitness) -> {
        self.setFitness(fitness);
        if (follower != null) {
          follower.reportFitness(context);
        }
      }
      case Log.TrustSince word -> {
        self.clearance().hear(word);
        if (keepsProvedClearance(context)) {
          onStandingChanged(context);
        }
      }
      case Log.DiskVouched(List<Integer> absent) -> {
        if (self.awaitsAnyOf(absent) && keepsClearance(context)) {
          context.mark("clearance kept on an operator's word");
          onStandingChanged(context);
        }
      }
      case Log.DiskRolledBack() -> {
        if (self.witness().isSuspect()) {
          log.markRolledBack(context.disk());
        }
        context.disk().sync(Plain.ROLLBACK_SYNCED);
      }
      case Log.VerifyDependency(var origin, int node) -> {
        if (log.members().includes(self.node())) {
          LogDependency held = log.reachSince(origin).orElse(LogDependency.startOf(group));
          context.send(context.self(Log.OWNER), new Log.HeldPosition(held, node));
        }
      }
      case Log.DependenciesVerified(var dependencies) -> {
        log.dependencyState().corroborate(dependencies);
        if (self.isCorroborated()) {
          onStandingChanged(context);
        }
      }
      // It answers as a suspect only if it stays one, and so asks for itself.
      case Log.RollbackCheck _ when self.mayYetKeepClearance() -> {}
      case Log.RollbackCheck(var ends, var against, int node, long round) -> {
        List<Integer> shards =
            Stream.concat(against.stream(), log.dependencyState().missingFrom(ends).stream())
                .distinct()
                .toList();
        if (!shards.isEmpty()) {
          // A restarted replica's objection stops nobody else, so it must stop itself.
          log.dependencyState().doubt();
          self.staySuspect(context);
        }
        boolean leading = leader != null && client.isLeading();
        var answer =
            new Log.RollbackCheckReply(
                shards,
                self.isTrusted(),
                self.term(),
                leading,
                node,
                round,
                Electors.excusedBy(self, log.members()));
        context.send(context.self(Log.OWNER), answer);
      }
      case Log.RollbackCheckResult outcome -> election.onCanvassed(outcome, context);
      case Log.DeferredCheckResult outcome -> onDeferredCheck(outcome, context);
      case Log.ForceIfUnchanged(long term, long stored, var order) -> {
        if (stored == log.positionAt(log.lastIndex()) && (order.salvage() || term == self.term())) {
          force(order, context);
        }
      }
      case Log.ForceRestart order -> force(order, context);
      case Log.Retire _, Log.Closed _ -> throw new UnexpectedInput("Closed answers Closing");
    }
  }

  private boolean keepsProvedClearance(Context context) {
    boolean isKept = self.clearance().isProved() && keepsClearance(context);
    if (isKept) {
      context.mark("clearance kept");
    }
    return isKept;
  }

  private boolean keepsClearance(Context context) {
    return self.keepClearance(restart == null && client.isBackedByLog(), context);
  }

  private void onDeferredCheck(Log.DeferredCheckResult outcome, Context context) {
    if (leader == null || !self.hasOrigin(outcome.origin())) {
      return;
    }
    if (outcome.missesWrites()) {
      context.mark("deferred rollback check failed");
      election.dispute(outcome.origin());
      seekLeader(context);
    } else {
      leader.onCompared(outcome.unchecked(), context);
    }
  }

  private void force(Log.ForceRestart order, Context context) {
    boolean leaderless = leader == null && follower == null;
    boolean due = order.salvage() ? !client.isLeading() : leaderless && client.isWhole();
    if (due && restart == null) {
      dropRole(context);
      election.end();
      context.cancel(Plain.TIMEOUT);
      restart = ForcedRestart.begin(order, self, log, client, context);
    }
  }

  /** A quorum may have been waiting for just this replica to count. */
  private void onStandingChanged(Context context) {
    if (leader != null) {
      leader.advance(context);
    } else if (follower != null) {
      follower.acknowledge(context);
    } else if (restart == null) {
      election.onStandingChanged(context);
    }
  }

  private void retire(Object input, Context context) {
    if (retirement == null) {
      retirement = (Log.Retire) input;
      context.send(context.self(Log.CLIENT), new Log.Closing());
    } else if (input instanceof Log.Closed) {
      self.clearance().erase(context);
      log.erase(retirement.abandoned(), context.disk());
      context.disk().sync(Plain.ERASED);
    } else if (input.equals(Plain.ERASED)) {
      context.send(context.self(Log.OWNER), new Log.Erased());
      context.stop();
    }
  }

  private void hear(Raft.Message message, Context context) {
    switch (message) {
      case Raft.AppendEntries appendEntries -> {
        if (follow(appendEntries, appendEntries.entries().isEmpty(), context)) {
          follower.onAppend(appendEntries, context);
        }
      }
      case Raft.InstallSnapshot installSnapshot -> {
        if (follow(installSnapshot, true, context)) {
          client.follow(installSnapshot.leader(), context);
          follower.onInstall(installSnapshot.base(), installSnapshot.history(), context);
        }
      }
      case Raft.EvictDiverged(long term, long incarnation) -> {
        if (term == self.term() && incarnation == self.incarnation()) {
          context.send(context.self(Log.OWNER), new Log.HistoryDiverged());
        }
      }
      case Raft.Reply reply -> {
        if (leader != null
            && reply.term() == self.term()
            && reply.leaderIncarnation() == self.incarnation()) {
          leader.onReply(reply, context);
        }
      }
      case Raft.PreVoteRequest preVoteRequest -> onPoll(preVoteRequest, context);
      case Raft.PreVote preVote -> election.onSupport(preVote, context);
      case Raft.VoteRequest request -> {
        if (catchUpWith(request.term(), context)) {
          election.onVoteRequest(request, context);
        }
      }
      case Raft.Vote vote -> leadIf(election.onVote(vote, context), context);
      case Raft.StaleTerm(long term) -> {
        if (catchUpWith(term, context)) {
          election.poll(context);
        }
      }
      case Raft.TransferLeadership(long term) -> {
        if (leader != null && term == self.term()) {
          handOverTo(leader.deputy(context), context);
          context.mark(leader == null ? "lead transferred" : "no deputy for a transfer");
        }
      }
      case Raft.FitnessReport report -> {
        if (leader != null && report.term() == self.term()) {
          leader.onFitnessReport(report);
        }
      }
      case Raft.TimeoutNow(long term) -> {
        if (term == self.term()) {
          dropRole(context);
          election.onHandover(context);
        }
      }
    }
  }

  /** A replica with a leader supports nobody else (§4.2.3), unless the leader itself is polling. */
  private void onPoll(Raft.PreVoteRequest preVoteRequest, Context context) {
    if (leader != null) {
      leader.onPoll(preVoteRequest.candidate(), context);
    } else if (follower == null
        || (preVoteRequest.candidate() == follower.leader()
            && preVoteRequest.term() > self.term())) {
      if (follower != null) {
        dropRole(context);
      }
      election.onPoll(preVoteRequest, context);
    }
  }

  private void onSynced(Context context) {
    log.onSynced();
    if (leader != null) {
      leader.advance(context);
    } else if (follower != null) {
      follower.acknowledge(context);
    }
  }

  /**
   * Returns whether the sender is the leader of this replica's term, and is now followed. Beats
   * come however busy the log is, so entries need not set the timer again.
   */
  private boolean follow(Raft.FromLeader message, boolean isBeat, Context context) {
    long term = message.term();
    int sender = message.leader();
    if (term < self.term()) {
      self.send(sender, new Raft.StaleTerm(self.term()), context);
      return false;
    }
    catchUpWith(term, context);
    if (isLedInAnotherHistory(message.history())) {
      context.mark("term used in two histories");
      return false;
    }
    if (isBeat || follower == null) {
      client.budget().refresh(context);
      var patience = settings.timing().patience();
      context.setTimer(Plain.TIMEOUT, patience, patience.plus(patience.dividedBy(2)));
    }
    if (follower == null) {
      Require.that(leader == null, "a term has one leader");
      election.end();
      self.endRecovery();
      handBackDelay.onLedBy(sender);
      follower = new Follower(self, log, client, message);
      context.onSuspicion(sender, Plain.LEADER_SUSPECTED);
      if (self.fitness() != Fitness.FIT) {
        follower.reportFitness(context);
      }
    }
    Require.that(
        follower.leader() == sender && follower.leaderIncarnation() == message.incarnation(),
        "a term has one leader");
    return true;
  }

  /** A term has one leader only among logs with the same last origin. The first one heard stays. */
  private boolean isLedInAnotherHistory(RecoveryHistory offered) {
    return follower != null
        ? !follower.leaderOrigin().equals(offered.last())
        : leader != null && !log.history().last().equals(offered.last());
  }

  /** Enters a term if it is later than this replica's, and returns whether it was. */
  private boolean catchUpWith(long term, Context context) {
    if (term <= self.term()) {
      return false;
    }
    dropRole(context);
    self.enter(term, context);
    return true;
  }

  private void leadIf(boolean won, Context context) {
    if (won) {
      var voters = election.voters();
      var unchecked = election.unchecked();
      election.end();
      context.cancel(Plain.TIMEOUT);
      context.mark("elected");
      client.budget().refresh(context);
      leader = new Leader(settings, self, log, client, handBackDelay);
      leader.begin(voters, unchecked, context);
      if (log.history().origins().size() > 1) {
        context.send(context.self(Log.OWNER), new Log.RecoveredFromDisks(log.history().origins()));
      }
    }
  }

  private void beat(Context context) {
    client.budget().refresh(context);
    stepDownIfCutOff(context);
    if (leader != null) {
      handOverTo(leader.beat(context), context);
    }
  }

  /** Its clients should look elsewhere, and its followers should be free to vote (§6.2). */
  private void stepDownIfCutOff(Context context) {
    if (!leader.hasReachableQuorum()) {
      context.mark("leader cut off");
      seekLeader(context);
    }
  }

  private void handOverTo(int successor, Context context) {
    if (successor != NOBODY) {
      context.mark("lead handed over");
      handBackDelay.onHandedTo(successor);
      self.send(successor, new Raft.TimeoutNow(self.term()), context);
      dropRole(context);
      client.follow(NOBODY, context);
    }
  }

  private void seekLeader(Context context) {
    dropRole(context);
    election.poll(context);
  }

  private void dropRole(Context context) {
    if (leader != null) {
      leader.end(context);
    }
    leader = null;
    follower = null;
    context.cancel(Plain.LEADER_SUSPECTED);
    election.await(context);
  }

  /** After every input: tells the client what has changed, and lets go of what is not needed. */
  private void settle(Context context) {
    log.noteCommittedOrigin(context.disk());
    self.storeClearance(follower != null, context);
    if (restart != null && restart.advance(context)) {
      restart = null;
      election.poll(context);
    }
    if (leader == null || !client.isLeading()) {
      client.follow(followed(), context);
    }
    client.applyCommitted(context);
    if (client.hasGap()) {
      fillGap(context);
    }
    if (leader != null) {
      handOverTo(leader.heir(), context);
    }
    if (leader != null && leader.isEstablished()) {
      client.lead(group, context);
    }
    if (client.hasSavedBeyondBase() && (leader != null || follower != null)) {
      client.budget().refresh(context);
      client.forgetSaved(leader != null ? leader.forgettable() : follower.forgettable(), context);
    }
    log.releaseCommitted(leader != null ? leader.heldBack() : 0);
    // A leader's client limits what it proposes.
    if (leader == null) {
      log.releaseBeyond(client.budget().backlogBytes());
    }
  }

  /** Even a leader may have to fetch: its log can be the best one, though its client's is old. */
  private void fillGap(Context context) {
    List<Integer> sources =
        leader != null ? leader.sources() : follower != null ? List.of(followed()) : List.of();
    if (!sources.isEmpty()) {
      client.fetch(context.choose(sources), log.base().position(), context);
    }
  }

  private int followed() {
    return follower != null ? follower.leader() : NOBODY;
  }
}
