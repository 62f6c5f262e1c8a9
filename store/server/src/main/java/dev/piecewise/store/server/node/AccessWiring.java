package dev.piecewise.store.server.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.FencedIds;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.UserProtocol;
import dev.piecewise.store.placement.UserProtocol.ReadReply;
import dev.piecewise.store.placement.UserReplica;
import dev.piecewise.store.server.acl.AccessControl;
import dev.piecewise.store.server.acl.AclService;
import dev.piecewise.store.server.acl.CursorKey;
import dev.piecewise.store.server.acl.UserAdmin;
import dev.piecewise.store.server.acl.UserDirectory;
import dev.piecewise.store.server.version.NodeVersion;
import dev.piecewise.store.server.witness.WitnessAccess;
import dev.piecewise.store.server.witness.WitnessFile;
import dev.piecewise.store.server.witness.WitnessFolder;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;

/**
 * Connects a node's {@link AccessControl} with its topology, its {@link UserReplica} and the
 * directory.
 */
final class AccessWiring implements UserDirectory, Machine<UserProtocol.ToClient> {
  /** The first that has the {@link UserProtocol} between nodes. */
  private static final int VERSION = 2;

  private static final Duration TOPOLOGY_POLL = Duration.ofMillis(10);
  private static final Duration VERSION_POLL = Duration.ofMillis(200);
  private static final Duration KEY_POLL = Duration.ofSeconds(1);
  private static final Duration WITNESS_WAIT = Duration.ofSeconds(4);
  private static final Duration READ_WAIT = Duration.ofMillis(500);

  /** For so long after its start, a node that cannot tell who may do what has its clients wait. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private final Node node;
  private final NodeVersion version;
  private final Ref<UserProtocol.ToReplica> replica;
  private final AclService service;
  private final AccessControl control;
  private final SecureRandom ids = new SecureRandom();
  private final Map<Long, CompletableFuture<Optional<ReadReply>>> reads = new ConcurrentHashMap<>();
  private final AtomicBoolean hasAsked = new AtomicBoolean();
  private volatile boolean isEnabled;
  private CompletableFuture<Void> hasStoredUsers;
  private ChangeSubmitter submitter;
  private volatile long graceEndNanos;

  AccessWiring(Node node, NodeVersion version, ClusterSecret secret, boolean secure) {
    this.node = node;
    this.version = version;
    replica = UserProtocol.replicaAt(node.id());
    service = new AclService(new UserAdmin(this, secure));
    control =
        new AccessControl(new OperatorToken(secret)::matches, secret, secure, service::answer);
  }

  AccessControl control() {
    return control;
  }

  AclService service() {
    return service;
  }

  /** Comes after the node's machines have started, and just before it lets clients in. */
  void start() {
    submitter = new ChangeSubmitter(node);
    graceEndNanos = System.nanoTime() + GRACE.toNanos();
    Ref<UserProtocol.ToClient> self = node.attach(replica, _ -> this, UserProtocol.CLIENT);
    node.send(replica, new UserProtocol.Enable(self, version.active() >= VERSION));
    enableWhenAllowed(self);
    hasStoredUsers =
        node.inspect(replica, UserReplica.class, UserReplica::latest)
            .thenAccept(stored -> control.learn(stored, false));
    awaitCurrentTopology();
  }

  boolean mayServe() {
    return control.knowsUsers() || System.nanoTime() - graceEndNanos > 0;
  }

  void noteTopology(Topology topology) {
    control.learn(topology.users().orElse(UserList.NONE), false);
  }

  private void letClientsIn() {
    var _ = hasStoredUsers.thenRun(() -> control.learn(UserList.NONE, true));
  }

  /**
   * A node that is informed and not sure may have missed users that the witness lacks. It asks the
   * directory for them once, and its clients wait meanwhile.
   */
  void noteStatus(NodeAgent.Status agent) {
    noteTopology(agent.chart());
    if (!agent.informed()) {
      return;
    }
    if (agent.sure() || !isEnabled) {
      letClientsIn();
    } else if (!hasAsked.getAndSet(true)) {
      graceEndNanos = System.nanoTime() + GRACE.toNanos();
      Thread.startVirtualThread(
          () -> {
            var _ = read(Optional.empty());
            letClientsIn();
          });
    }
  }

  /**
   * The users of a witness's record, if that is of one of these generations. A record that is
   * missing, damaged or out of reach has none, and so stops no recovery.
   */
  static CompletableFuture<Optional<UserList>> usersAt(
      WitnessAccess witness, String location, LongPredicate generations) {
    if (location.equals(Witness.NONE)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return witness
        .submit(location, WitnessFolder::latest)
        .thenApply(file -> usersIn(file).filter(_ -> generations.test(file.name().generation())))
        .completeOnTimeout(Optional.empty(), WITNESS_WAIT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  /** Blocks until the replica has these users, or later ones. */
  void take(UserList users) {
    node.send(replica, new UserProtocol.Logged(users));
    var _ = node.inspect(replica, UserReplica.class, UserReplica::latest).join();
  }

  private static Optional<UserList> usersIn(WitnessFile file) {
    return file.kind() == WitnessFile.Kind.RECORD
        ? ((WitnessRecord) NodeWiring.codec().decode(file.payload().unwrap())).topology().users()
        : Optional.empty();
  }

  @Override
  public void receive(UserProtocol.ToClient message, Context context) {
    switch (message) {
      case UserProtocol.Logged(UserList users) -> control.learn(users, false);
      case ReadReply reply -> {
        control.learn(reply.users(), false);
        Optional.ofNullable(reads.get(reply.number()))
            .ifPresent(it -> it.complete(Optional.of(reply)));
      }
    }
  }

  @Override
  public Optional<ReadReply> read(Optional<Long> change) {
    long number = ids.nextLong();
    if (!isEnabled) {
      return readByAnEmptyChange(FencedIds.ofRead(number));
    }
    var reply = new CompletableFuture<Optional<ReadReply>>();
    reads.put(number, reply);
    try {
      node.send(replica, new UserProtocol.Read(number, change));
      return reply
          .completeOnTimeout(Optional.empty(), READ_WAIT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } finally {
      reads.remove(number, reply);
    }
  }

  /** The directory tells a node of all earlier changes before it answers one. */
  private Optional<ReadReply> readByAnEmptyChange(long id) {
    Optional<ChangeOutcome> answer =
        submitter.submit(id, new TopologyChange.DeleteUsers(List.of())).join();
    Optional<NodeAgent.Status> agent = lookAtTopology().join();
    return answer
        .flatMap(_ -> agent)
        .filter(NodeAgent.Status::informed)
        .map(
            it ->
                new ReadReply(id, it.chart().users().orElse(UserList.NONE), id, Optional.empty()));
  }

  @Override
  public Optional<ChangeOutcome> submit(long id, TopologyChange.Fenced change) {
    if (FencedIds.isOfRead(change.fence())) {
      return submitter
          .submit(FencedIds.ofChange(change.fence(), id), change.change())
          .join()
          .map(FencedIds::meaningOf);
    }
    if (version.active() < VERSION) {
      return Optional.empty();
    }
    if (!control.hasCursorKey()
        && change.change() instanceof TopologyChange.SetUser(String name, _)
        && !name.equals(UserList.RESERVED)) {
      CursorKey.draw(this, change.fence());
    }
    return submitter.submit(id, change).join();
  }

  private void enableWhenAllowed(Ref<UserProtocol.ToClient> self) {
    if (version.active() >= VERSION) {
      node.send(replica, new UserProtocol.Enable(self, true));
      isEnabled = true;
      awaitCursorKey();
    } else {
      after(VERSION_POLL, () -> enableWhenAllowed(self));
    }
  }

  /** The key comes before the first user, unless that is from version 1. */
  private void awaitCursorKey() {
    if (control.hasUsers() && !control.hasCursorKey()) {
      Runnable draw =
          () -> read(Optional.empty()).ifPresent(it -> CursorKey.draw(this, it.fence()));
      var _ = CompletableFuture.runAsync(draw, Thread.ofVirtual()::start);
    }
    if (!control.hasCursorKey()) {
      after(KEY_POLL, this::awaitCursorKey);
    }
  }

  private void awaitCurrentTopology() {
    var _ =
        lookAtTopology()
            .thenAccept(
                agent -> {
                  if (agent.filter(NodeAgent.Status::informed).isEmpty()) {
                    after(TOPOLOGY_POLL, this::awaitCurrentTopology);
                  }
                });
  }

  private CompletableFuture<Optional<NodeAgent.Status>> lookAtTopology() {
    return node.inspect(DirectoryProtocol.HOST.at(node.id()), NodeAgent.class, NodeAgent::status)
        .thenApply(
            agent -> {
              noteStatus(agent);
              return Optional.of(agent);
            })
        .exceptionally(_ -> Optional.empty());
  }

  private void after(Duration delay, Runnable task) {
    var _ = node.eventLoops().schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
  }
}
