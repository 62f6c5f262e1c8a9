package dev.piecewise.store.replication.checks;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import java.time.Duration;

/**
 * A real replica in a group in which two processes have one node id. The checker runs one machine
 * at an address, so the second process is on a node of its own, with its own disk and client, and
 * is told that it is on the first one's. What peers send to that id goes to both, and the lossy
 * network decides which of them gets it. A copy from that id comes from either.
 */
final class ReplicaProcess implements Machine<Object> {
  /** The id that two processes have, and the node of the first. */
  static final int ORIGINAL = 0;

  /** The node of the second. */
  static final int DUPLICATE = 3;

  /** The checker numbers the starts of each machine from 1, and those of the two must differ. */
  private static final long DUPLICATE_INCARNATIONS = 100;

  private enum Timer {
    CONNECT
  }

  private final Replica replica;

  /** The second process is off the network until a timer fires, so that it may come at any time. */
  private boolean connected;

  ReplicaProcess(Ref<?> self) {
    replica = (Replica) RaftPieces.blueprint(RaftPieces.TINY).factory().apply(self);
  }

  Replica replica() {
    return replica;
  }

  @Override
  public void start(Context context) {
    connected = context.self().node() != DUPLICATE;
    if (!connected) {
      context.setTimer(Timer.CONNECT, Duration.ofSeconds(1));
    }
    replica.start(new Readdressed(context));
  }

  @Override
  public void receive(Object message, Context context) {
    if (connected || !(message instanceof Raft.Message)) {
      replica.receive(message, new Readdressed(context));
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    if (reminder.equals(Timer.CONNECT)) {
      connected = true;
    } else {
      replica.remind(reminder, new Readdressed(context));
    }
  }

  private record Readdressed(Context actual) implements Context {
    private boolean isDuplicate() {
      return actual.self().node() == DUPLICATE;
    }

    @Override
    public Ref<?> self() {
      return isDuplicate() ? actual.self().on(ORIGINAL) : actual.self();
    }

    @Override
    public long incarnation() {
      return actual.incarnation() + (isDuplicate() ? DUPLICATE_INCARNATIONS : 0);
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      if (message instanceof Raft.Message) {
        actual.send(to, message);
        if (to.node() == ORIGINAL) {
          actual.send(to.on(DUPLICATE), message);
        }
      } else if (message instanceof Log.FetchSnapshot(int from, long atLeast) && from == ORIGINAL) {
        int source = actual.chooseBoolean() ? DUPLICATE : ORIGINAL;
        actual.send(actual.self(Log.CLIENT), new Log.FetchSnapshot(source, atLeast));
      } else {
        actual.send(to.on(actual.self().node()), message);
      }
    }

    @Override
    public <M> Ref<M> create(Interface<M> face) {
      return actual.create(face);
    }

    @Override
    public <M> Ref<M> create(Interface<M> face, String name) {
      return actual.create(face, name);
    }

    @Override
    public void stop() {
      actual.stop();
    }

    @Override
    public void setTimer(Object reminder, Duration earliest, Duration latest) {
      actual.setTimer(reminder, earliest, latest);
    }

    @Override
    public void onSuspicion(int node, Object reminder) {
      actual.onSuspicion(node, reminder);
    }

    @Override
    public void soon(Object reminder) {
      actual.soon(reminder);
    }

    @Override
    public void cancel(Object reminder) {
      actual.cancel(reminder);
    }

    @Override
    public Disk disk() {
      return actual.disk();
    }

    @Override
    public int choose(int bound) {
      return actual.choose(bound);
    }

    @Override
    public long clockMillis() {
      return actual.clockMillis();
    }

    @Override
    public void mark(String name) {
      actual.mark(name);
    }
  }
}
