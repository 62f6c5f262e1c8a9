package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * A real replica, on a disk that may take any time to prefetch, to read a chunk or to store one.
 * The checker's own never does.
 */
final class ColdDiskReplica implements Machine<Object> {
  private final TableReplica replica;

  ColdDiskReplica(TableSettings settings) {
    replica = new TableReplica(settings);
  }

  long saved() {
    return replica.status().saved();
  }

  @Override
  public void start(Context context) {
    replica.start(context);
  }

  @Override
  public void receive(Object message, Context context) {
    replica.receive(message, new WithColdDisk(context));
  }

  @Override
  public void remind(Object reminder, Context context) {
    replica.remind(reminder, new WithColdDisk(context));
  }

  private record WithColdDisk(Context actual) implements Context, Disk {
    @Override
    public boolean prefetch(List<Bytes> keys, Object reminder) {
      boolean isCold = actual.chooseBoolean();
      if (isCold) {
        actual.setTimer(reminder, Duration.ofMillis(1));
      }
      return isCold;
    }

    @Override
    public boolean readInBackground(
        Bytes from, Bytes to, int bytes, Function<Range, Object> reminder) {
      actual.mark("read in the background");
      Range range = Page.readRange(from, to, bytes, actual.disk());
      actual.setTimer(reminder.apply(range), Duration.ofMillis(1));
      return true;
    }

    @Override
    public boolean isBacklogged() {
      return actual.choose(4) == 0;
    }

    @Override
    public Disk disk() {
      return this;
    }

    @Override
    public Object get(Bytes key) {
      return actual.disk().get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return actual.disk().scan(from, to, limit);
    }

    @Override
    public void write(List<? extends Change> changes) {
      actual.disk().write(changes);
    }

    @Override
    public void sync(Object reminder) {
      actual.disk().sync(reminder);
    }

    @Override
    public Ref<?> self() {
      return actual.self();
    }

    @Override
    public <M> void send(Ref<M> to, M message) {
      actual.send(to, message);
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
    public int choose(int bound) {
      return actual.choose(bound);
    }

    @Override
    public long incarnation() {
      return actual.incarnation();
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
