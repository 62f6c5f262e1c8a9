package dev.piecewise.store.identity.generation;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Admission;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.identity.generation.GenerationState.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the rules of {@link GenerationState} to one run of a node: stores each change, and admits
 * only peers of the same generation. Any thread may call it. A change waits for the disk, but a
 * node makes only a few in each recovery.
 */
public final class NodeGeneration implements Admission {
  private static final Logger log = LoggerFactory.getLogger(NodeGeneration.class);

  /** The rest of the node. */
  public interface Listener {
    /** Peers must be shown new credentials, and judged again. */
    void changed();

    /** The node's machines must not go on, and it has to start again. */
    void restart(String reason);

    void removed();

    /** The node has no place in the generation that has replaced its own. */
    void unknown(String reason);

    void failed(UncheckedIOException failure);
  }

  private final GenerationFile file;
  private volatile GenerationState state;
  private volatile Membership membership;
  private volatile boolean stopping;

  /** Null until the node's machines are about to start. */
  private volatile Listener listener;

  /** Why a change could not be stored, or null. */
  private UncheckedIOException unstored;

  /**
   * Reads the node's folder, which need not exist yet.
   *
   * @param described the peer addresses in the node's description, by id
   */
  public NodeGeneration(Path folder, boolean hasStores, int self, Map<Integer, String> described)
      throws IOException {
    file = new GenerationFile(folder);
    state = file.read(hasStores);
    membership = new Membership(self, described, Topology.NONE);
  }

  public GenerationState state() {
    return state;
  }

  /** Whether the node has learned that it must restart or exit, and has yet to do so. */
  public boolean isStopping() {
    return stopping;
  }

  public PeerAddresses addresses() {
    return membership.addresses();
  }

  /** The node has locked its folder, and has set any abandoned stores aside. */
  public synchronized void opened() throws IOException {
    state = state.started();
    file.write(state);
  }

  /** The node's stores have been given the founding's rows. */
  public synchronized void founded() throws IOException {
    state = GenerationState.FOUNDED;
    file.write(state);
  }

  /** From now on, the node's machines may act on its state. */
  public synchronized void listen(Listener node) {
    listener = node;
    if (unstored != null) {
      node.failed(unstored);
    } else if (state.isSuperseded()) {
      log.warn(supersession());
    }
  }

  /** The folder may be in use by the node's next run once this returns. */
  public synchronized void close() {
    stopping = true;
    state = new GenerationState(state.current(), Stores.ABANDONED, state.pending(), 0);
  }

  public void noteTopology(Topology topology) {
    Membership before = membership;
    membership = before.with(topology);
    if (before.isAtHome() != membership.isAtHome()) {
      listener.changed();
    }
  }

  /** See {@link GenerationState#prepare}. */
  public void prepare(long parent, long witnessed, long next) {
    change(before -> before.prepare(parent, witnessed, next));
  }

  /** See {@link GenerationState#learn}. */
  public void learn(long effective) {
    change(before -> before.learn(effective));
  }

  @Override
  public Bytes credentialsFor(int peer) {
    return membership.credentialsFor(peer, state).encode();
  }

  @Override
  public Verdict judge(int peer, Bytes credentials, boolean dialled) {
    Credentials theirs = Credentials.decode(credentials).orElse(null);
    if (theirs == null) {
      return new Refused("its credentials are unreadable", false);
    } else if (membership.isOfACopy(peer, theirs)) {
      return new Refused(
          "it has most nodes at other addresses, so it is taken for a copy of this cluster", false);
    }
    // Two descriptions may spell one address in different ways.
    boolean isKnown = dialled || membership.knows(peer, theirs.address());
    change(before -> before.meet(theirs.state(), isKnown));
    if (state.yieldsTo(theirs.state())) {
      yieldTo(theirs);
    }
    GenerationState own = state;
    if (own.admits(theirs.state())) {
      return new Admitted();
    }
    return new Refused(
        "it has %s, and this node has %s".formatted(describe(theirs.state()), describe(own)), true);
  }

  private synchronized void yieldTo(Credentials theirs) {
    Credentials.Standing standing = theirs.standing();
    if (standing == Credentials.Standing.NO_TOPOLOGY || !state.yieldsTo(theirs.state())) {
      return;
    }
    stopping = true;
    if (standing == Credentials.Standing.REMOVED) {
      listener.removed();
    } else if (standing == Credentials.Standing.MEMBER
        && theirs.receiverAddress() == membership.ownAddress()) {
      change(it -> it.abandonFor(theirs.state()));
    } else {
      listener.unknown(
          "A recovery has given up the history that this node's folder is of, and the cluster has"
              + " no node with its id and address: erase the folder, and join as a new node.");
    }
  }

  private void change(UnaryOperator<GenerationState> rule) {
    GenerationState seen = state;
    if (!rule.apply(seen).equals(seen)) {
      store(rule);
    }
  }

  private synchronized void store(UnaryOperator<GenerationState> rule) {
    GenerationState before = state;
    GenerationState after = rule.apply(before);
    if (after.equals(before)) {
      return;
    }
    if (listener != null && endsTheRun(before, after)) {
      stopping = true;
    }
    try {
      file.write(after);
    } catch (IOException failure) {
      // It has learned something that it cannot store, so it must not go on as it was.
      close();
      unstored = new UncheckedIOException(failure);
      if (listener != null) {
        listener.failed(unstored);
      }
      return;
    }
    state = after;
    if (listener != null) {
      announce(before, after);
    }
  }

  /** An empty node's machines have nothing to go on from. */
  private static boolean endsTheRun(GenerationState before, GenerationState after) {
    return after.stores() == Stores.ABANDONED
        || (after.isSuperseded() && !before.isSuperseded() && before.stores() != Stores.EMPTY);
  }

  private void announce(GenerationState before, GenerationState after) {
    listener.changed();
    if (after.stores() == Stores.ABANDONED) {
      listener.restart(
          "This node's folder is from a history that a recovery has given up. It starts again"
              + " empty, and copies its replicas anew.");
    } else if (endsTheRun(before, after)) {
      listener.restart("A recovery has replaced this node's generation, so it stops serving.");
    } else if (after.current().id() != before.current().id()) {
      log.info("This node is now of generation {}.", Generation.nameOf(after.current().id()));
    }
  }

  private String supersession() {
    return ("This node's folder is of generation %s, which a recovery has replaced by %s. It serves"
            + " nothing until it meets a node of that generation, or recover is run on it.")
        .formatted(Generation.nameOf(state.current().id()), Generation.nameOf(state.successor()));
  }

  private static String describe(GenerationState state) {
    return switch (state.stores()) {
      case EMPTY -> "an empty folder";
      case CURRENT -> "generation " + Generation.nameOf(state.current().id());
      case ABANDONED -> "to restart";
    };
  }
}
