package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.acl.AclService;
import dev.piecewise.store.frontend.acl.CursorKey;
import dev.piecewise.store.frontend.acl.UserAdmin;
import dev.piecewise.store.frontend.acl.UserDirectory;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.UserProtocol;
import dev.piecewise.store.placement.UserProtocol.ReadReply;
import dev.piecewise.store.placement.UserReplica;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Connects a node's {@link AccessControl} with its topology, its {@link UserReplica} and the
 * directory.
 */
final class AccessWiring implements UserDirectory, Machine<UserProtocol.ToClient> {

  private static final Duration TOPOLOGY_POLL = Duration.ofMillis(10);

  private static final Duration KEY_POLL = Duration.ofSeconds(1);

  private static final Duration READ_WAIT = Duration.ofMillis(500);

  /** For so long after its start, a node that cannot tell who may do what has its clients wait. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private final Node node;

  private final Ref<UserProtocol.ToReplica> replica;
  private final AclService service;
  private final AccessControl control;
  private final SecureRandom ids = new SecureRandom();
  private final Map<Long, CompletableFuture<Optional<ReadReply>>> reads = new ConcurrentHashMap<>();
  private final AtomicBoolean hasAsked = new AtomicBoolean();

  private CompletableFuture<Void> hasStoredUsers;
  private ChangeSubmitter submitter;
  private volatile long graceEndNanos;

  AccessWiring(Node node, ClusterSecret secret, boolean secure) {
    this.node = node;

    replica = UserProtocol.replicaAt(node.id());
    service = new AclService(new UserAdmin(this, secure));
    control = new AccessControl(new OperatorToken(secret)::matches, secure, service::answer);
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
    node.send(replica, new UserProtocol.Enable(self));
    awaitCursorKey();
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
   * A node that is informed and not sure may have missed users that the witnesses lack. It asks the
   * directory for them once, and its clients wait meanwhile.
   */
  void noteStatus(NodeAgent.Status agent) {
    noteTopology(agent.topology());
    // Even the founding topology may have guards, so a node that has none knows nothing.
    if (!isInformed(agent)) {
      return;
    }
    if (agent.sure()) {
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

  /** Blocks until the replica has these users, or later ones. */
  void take(UserList users) {
    node.send(replica, new UserProtocol.Logged(users));
    var _ = node.inspect(replica, UserReplica.class, UserReplica::latest).join();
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

  @Override
  public Optional<ChangeOutcome> submit(long id, TopologyChange.Fenced change) {

    if (!control.hasCursorKey()
        && change.change() instanceof TopologyChange.SetUser(String name, _)
        && !name.equals(UserList.RESERVED)) {
      CursorKey.draw(this, change.fence());
    }
    return submitter.submit(id, change).join();
  }

  /**
   * The key comes before the first user, unless that is from a folder of version 1, or the drawing
   * failed.
   */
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

  private static boolean isInformed(NodeAgent.Status agent) {
    return agent.informed() && !agent.topology().equals(Topology.NONE);
  }

  private void awaitCurrentTopology() {
    var _ =
        lookAtTopology()
            .thenAccept(
                agent -> {
                  if (agent.filter(AccessWiring::isInformed).isEmpty()) {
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
