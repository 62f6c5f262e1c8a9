package dev.piecewise.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DamagedDisk;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.RpcServer;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.runtime.net.tls.Tls;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one machine that only answers calls, as a server of its own: one thread, one log, and no
 * peers. No reply leaves before all that the machine had written by then is synced, and one sync
 * serves all that wait. A damaged log is set aside, and the machine starts on an empty disk.
 *
 * @param <M> the machine's messages
 */
public final class MachineServer<M> implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(MachineServer.class);
  private static final String LOG = "journal";
  private static final long SEGMENT_BYTES = 1 << 20;

  /** A sync costs much the same whatever it carries. See journal/witness-process.md. */
  private static final Duration SYNC_SPACING = Duration.ofMillis(20);

  /** Of calls that the machine has not answered, and of replies that wait for the disk. */
  private static final int MOST_WAITING = 16_384;

  /**
   * What is served.
   *
   * @param messageOf makes the machine's message from the address for its reply and a request. It
   *     throws if the request is of another kind
   */
  public record Service<M>(
      Interface<M> face,
      Machine<M> machine,
      BiFunction<Ref<?>, Object, M> messageOf,
      Codec codec) {}

  /**
   * Where and to whom.
   *
   * @param onFailure is told if a handler throws or the disk fails. Nothing is answered afterwards
   */
  public record Settings(
      Path folder,
      InetSocketAddress address,
      ClusterSecret secret,
      Optional<Tls> tls,
      Consumer<Throwable> onFailure) {}

  private final Service<M> service;
  private final Settings settings;
  private final EventLoopGroup group = Transport.newGroup(1, "server");
  private final EventLoop loop = group.next();
  private final Context context;
  private final SequencedMap<String, Consumer<Object>> callers = new LinkedHashMap<>();
  private FileChannel lock;
  private Object lockIdentity;
  private SharedLog journal;
  private Disk rows;
  private RpcServer server;
  private long calls;

  /** What happens once the sync under way has finished, and once the next has. */
  private List<Runnable> afterThisSync = List.of();

  private List<Runnable> afterNextSync = new ArrayList<>();
  private boolean hasUnsyncedWrites;
  private boolean syncing;
  private long lastSyncNanos = System.nanoTime() - SYNC_SPACING.toNanos();
  private volatile boolean stopped;

  /**
   * Recovers the machine's disk, starts it, and listens.
   *
   * @throws StartRefused if the folder or the address is in use
   */
  public MachineServer(Service<M> service, Settings settings) throws IOException {
    this.service = service;
    this.settings = settings;
    context = new ServerContext();
    try {
      DurableFiles.occupy(settings.folder());
      lock = FileChannel.open(settings.folder().resolve("lock"), CREATE, WRITE);
      if (!DurableFiles.tryLock(lock)) {
        throw new StartRefused(settings.folder() + " is in use by another process.");
      }
      lockIdentity = identityOfLock();
      journal = openJournal();
      rows = journal.disk(service.face().name(), _ -> {});
      // A killed process may have left writes that only the page cache holds.
      hasUnsyncedWrites = true;
      loop.execute(() -> run(() -> service.machine().start(context)));
      server = listen();
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private SharedLog openJournal() throws IOException {
    Path folder = settings.folder().resolve(LOG);
    var tuning = new SharedLog.Settings(SEGMENT_BYTES, Duration.ZERO, service.face().name());
    try {
      return new SharedLog(folder, tuning, service.codec(), this::fail);
    } catch (DamagedDisk damage) {
      Path aside = settings.folder().resolve("damaged");
      log.error("Starting empty, and keeping the log in {}: {}", aside, damage.getMessage());
      DurableFiles.erase(aside);
      Files.move(folder, aside);
      DurableFiles.force(settings.folder());
      return new SharedLog(folder, tuning, service.codec(), this::fail);
    }
  }

  private RpcServer listen() {
    InetSocketAddress address = settings.address();
    try {
      return new RpcServer(
          loop, address, settings.secret(), settings.tls(), service.codec(), this::take);
    } catch (IOException failure) {
      throw new StartRefused(
          "Cannot listen on %s:%d: %s."
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
  }

  public InetSocketAddress address() {
    return server.address();
  }

  /** False once the folder has been erased, moved or replaced, or cannot be looked at. Blocks. */
  public boolean hasItsFolder() {
    try {
      return Objects.equals(identityOfLock(), lockIdentity);
    } catch (IOException _) {
      return false;
    }
  }

  private Object identityOfLock() throws IOException {
    return Files.readAttributes(settings.folder().resolve("lock"), BasicFileAttributes.class)
        .fileKey();
  }

  public int connections() {
    return server.connections();
  }

  /** Calls the machine from within this process. The reply may never come. */
  public CompletableFuture<Object> call(Object request) {
    var reply = new CompletableFuture<Object>();
    loop.execute(() -> take(request, reply::complete));
    return reply;
  }

  private void take(Object request, Consumer<Object> reply) {
    if (afterThisSync.size() + afterNextSync.size() >= MOST_WAITING) {
      return;
    }
    String name = Ref.GENERATED + Long.toString(++calls);
    M message = service.messageOf().apply(new Ref<>(service.face(), 0, name), request);
    callers.put(name, reply);
    if (callers.size() > MOST_WAITING) {
      callers.pollFirstEntry();
    }
    run(() -> service.machine().receive(message, context));
  }

  private void run(Runnable handler) {
    if (!stopped) {
      try {
        handler.run();
      } catch (RuntimeException | AssertionError failure) {
        fail(failure);
      }
    }
  }

  private void fail(Throwable failure) {
    if (!stopped) {
      stopped = true;
      settings.onFailure().accept(failure);
    }
  }

  /** Never at once, so nothing runs inside a handler, and in the order of asking. */
  private void onceDurable(Runnable step) {
    if (afterNextSync.isEmpty() && !syncing) {
      loop.execute(this::beginSync);
    }
    (syncing && !hasUnsyncedWrites && afterNextSync.isEmpty() ? afterThisSync : afterNextSync)
        .add(step);
  }

  private void beginSync() {
    if (syncing || afterNextSync.isEmpty() || stopped) {
      return;
    }
    syncing = true;
    if (hasUnsyncedWrites) {
      long pauseNanos = lastSyncNanos + SYNC_SPACING.toNanos() - System.nanoTime();
      var _ = loop.schedule(this::sync, pauseNanos, TimeUnit.NANOSECONDS);
    } else {
      closeGroup();
      endSync();
    }
  }

  private void closeGroup() {
    afterThisSync = afterNextSync;
    afterNextSync = new ArrayList<>();
    hasUnsyncedWrites = false;
  }

  private void sync() {
    if (!stopped) {
      closeGroup();
      lastSyncNanos = System.nanoTime();
      // Or damage to the last block would pass for a torn write, and the machine would go back.
      rows.markSoleCopy();
      journal.sync(this::reportSync);
    }
  }

  private void reportSync() {
    if (!stopped) {
      loop.execute(this::endSync);
    }
  }

  private void endSync() {
    syncing = false;
    afterThisSync.forEach(this::run);
    afterThisSync = List.of();
    beginSync();
  }

  @Override
  public void close() throws IOException {
    stopped = true;
    if (server != null) {
      server.close();
    }
    if (journal != null) {
      journal.close();
    }
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    if (lock != null) {
      lock.close();
    }
  }

  private final class ServerDisk implements Disk {
    @Override
    public Object get(Bytes key) {
      return rows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return rows.scan(from, to, limit);
    }

    @Override
    public void write(List<? extends Change> changes) {
      hasUnsyncedWrites = true;
      rows.write(changes);
    }

    @Override
    public void sync(Object reminder) {
      onceDurable(() -> service.machine().remind(reminder, context));
    }
  }

  private final class ServerContext extends StandaloneContext {
    private final Disk disk = new ServerDisk();

    ServerContext() {
      super(service.face().at(0), loop);
    }

    @Override
    protected void remind(Object reminder) {
      run(() -> service.machine().remind(reminder, this));
    }

    @Override
    public <R> void send(Ref<R> to, R message) {
      Consumer<Object> caller = callers.remove(to.name());
      if (caller != null) {
        onceDurable(() -> caller.accept(message));
      }
    }

    @Override
    public void stop() {
      throw new UnsupportedOperationException("a server's machine lasts as long as the server");
    }

    @Override
    public Disk disk() {
      return disk;
    }

    @Override
    public void mark(String name) {}
  }
}
