package dev.piecewise.runtime;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.disk.TableSpace;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.record.Recorder;
import dev.piecewise.runtime.record.RecordingScope;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * One node of a cluster: {@link #open} it, {@link #prepare} disks if the cluster is being founded,
 * and {@link #start} its machines. From then on any thread may call any method.
 *
 * <p>If a handler throws or a disk fails, it stops: see {@link NodeSettings#onFailure}.
 */
public final class Node implements AutoCloseable {
  private static final Bytes AFTER_EVERY_KEY = Bytes.wrap(filled(1024, (byte) 0xff));

  private final int id;
  private final NodeHealth nodeHealth;
  private final MachineRegistry machineRegistry;
  private final DataFolder folder;
  private final InboundDispatcher inboundDispatcher;
  private final Network network;
  private final MachineLoopGroup machineLoopGroup;
  private final Optional<Recorder> recorder;
  private final Set<StorageKind> prepared = EnumSet.noneOf(StorageKind.class);
  private boolean started;
  private boolean closed;

  private Node(NodeSettings settings, Codec codec, List<MachineBinding> bindings) {
    id = settings.id;
    nodeHealth = new NodeHealth(settings.onFailure);
    machineRegistry = new MachineRegistry(bindings);
    folder = new DataFolder(settings, bindings, codec, nodeHealth);
    inboundDispatcher = new InboundDispatcher(machineRegistry, settings, folder, nodeHealth);
    network = new Network(settings.network(), codec, inboundDispatcher.newListener());
    network.describeAs(settings.details);
    network.admitBy(settings.admission);
    recorder = settings.recording.map(recordingScope -> record(recordingScope, codec));
    recorder.ifPresent(network::carry);
    var nodeServices =
        new NodeServices(
            id, machineRegistry, folder, network, nodeHealth, settings.observer, recorder);
    machineLoopGroup = new MachineLoopGroup(settings, nodeServices, inboundDispatcher);
    settings.peers.forEach(network::meet);
    machineRegistry.runOn(machineLoopGroup, nodeServices);
  }

  /**
   * Locks the folder and recovers its disks.
   *
   * @throws StartRefused if the folder is in use, another node's, or damaged beyond repair
   */
  public static Node open(NodeSettings settings, Codec codec, List<MachineBinding> bindings) {
    return new Node(settings, codec, bindings);
  }

  /** Whether a folder has a log or a table, as it does once a node has opened it. */
  public static boolean hasStores(Path folder) {
    return DataFolder.hasStores(folder);
  }

  /**
   * Gives a machine's disk its first rows, before {@link #start}. They are durable once that
   * returns, or {@link #syncPrepared} completes.
   *
   * @return false, having done nothing, if the disk is not empty
   */
  public synchronized boolean prepare(Ref<?> machine, Map<Bytes, ?> rows) {
    if (started) {
      throw new IllegalStateException("disks are prepared before the node starts");
    }
    MachineBinding machineBinding = machineRegistry.bindingOf(machine.face());
    Disk disk = folder.disk(machineBinding, machine.name(), _ -> {});
    if (!disk.scan(Bytes.EMPTY, AFTER_EVERY_KEY, 1).isEmpty()) {
      return false;
    }
    disk.write(
        rows.entrySet().stream().map(row -> new Disk.Put(row.getKey(), row.getValue())).toList());
    prepared.add(machineBinding.storage());
    return true;
  }

  /** The same for a machine in RocksDB, with a file from a {@code RowSorter}. */
  public void prepare(Ref<?> machine, Path sorted) {
    folder.adopt(machineRegistry.bindingOf(machine.face()), machine.name(), sorted);
  }

  /** Completes once all that is prepared is durable, and never if a disk fails first. */
  public synchronized CompletableFuture<Void> syncPrepared() {
    var all = new ArrayList<CompletableFuture<?>>();
    for (StorageKind storageKind : prepared) {
      var synced = new CompletableFuture<Void>();
      folder.sync(storageKind, () -> synced.complete(null));
      all.add(synced);
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new));
  }

  /**
   * Listens for peers, and starts machines. All of them exist before any starts.
   *
   * @throws StartRefused if the node's address cannot be had
   */
  public synchronized void start(List<? extends Ref<?>> roots) {
    if (started) {
      throw new IllegalStateException("a node starts once");
    }
    started = true;
    prepared.forEach(folder::awaitSync);
    try {
      network.listen();
    } catch (IOException e) {
      throw new StartRefused(e.getMessage(), e);
    }
    machineRegistry.create(roots).forEach(Node::launch);
    folder.startMonitoring();
    inboundDispatcher.open(machineLoopGroup);
  }

  public int id() {
    return id;
  }

  /** Creates the machine with this name, unless it is running. */
  public <M> Ref<M> create(Interface<M> face, String name) {
    Ref<M> address = face.at(id, name);
    machineRegistry.create(List.of(address)).forEach(Node::launch);
    return address;
  }

  /**
   * Runs a machine that needs no binding, under a generated name, on the thread of another. It may
   * be an <em>adapter</em>: one that is not checked, and touches the world outside, as long as it
   * never blocks.
   */
  public <M> Ref<M> attach(
      Ref<?> beside,
      Function<Ref<M>, Machine<? super M>> factory,
      Interface<M> face,
      Interface<?>... others) {
    return attach(beside, Map.of(), factory, face, others);
  }

  /** The same for a machine that draws on these pools. */
  public <M> Ref<M> attach(
      Ref<?> beside,
      Map<String, MemoryPool> pools,
      Function<Ref<M>, Machine<? super M>> factory,
      Interface<M> face,
      Interface<?>... others) {
    RunQueue runQueue = running(beside).runQueue;
    MachineBinding machineBinding =
        MachineBinding.of(self -> factory.apply(self.as(face)), face, others).drawingOn(pools);
    MachineInstance machineInstance = machineRegistry.createFresh(machineBinding, runQueue);
    launch(machineInstance);
    return machineInstance.address.as(face);
  }

  /** Sends from outside. What one thread sends to one local machine arrives in order. */
  public <M> void send(Ref<M> to, M message) {
    if (to.node() != id) {
      RunQueue runQueue = machineLoopGroup.inTurn(0);
      runQueue.post(new LoopTask.Chore(() -> runQueue.send(to, message)));
      return;
    }
    MachineInstance machineInstance = machineRegistry.find(to);
    if (machineInstance == null) {
      nodeHealth.mark(MachineRegistry.UNDELIVERABLE);
    } else {
      machineInstance.runQueue.post(new LoopTask.Message(machineInstance, message));
    }
  }

  /** Stops a machine, if it runs, once it has handled what this thread sent it. */
  public void stop(Ref<?> machine) {
    stop(machine, () -> {});
  }

  /** The same, and then does some short work. That is left undone if the node ends first. */
  public void stop(Ref<?> machine, Runnable then) {
    MachineInstance machineInstance = machineRegistry.find(machine);
    if (machineInstance == null) {
      then.run();
    } else {
      machineInstance.runQueue.post(
          Inbox.Kind.LOCAL,
          List.of(new LoopTask.Chore(machineInstance::stopFromOutside), new LoopTask.Chore(then)),
          0);
    }
  }

  /**
   * Looks at a machine between two of its handlers, on its own thread. The reader must change
   * nothing, and return nothing that the machine will change.
   *
   * @return fails with {@link NoSuchElementException} if the machine is not running
   */
  public <T, R> CompletableFuture<R> inspect(
      Ref<?> machine, Class<T> type, Function<? super T, ? extends R> reader) {
    MachineInstance machineInstance = machineRegistry.find(machine);
    if (machineInstance == null) {
      return CompletableFuture.failedFuture(notRunning(machine));
    }
    // A node that has failed never looks.
    var found = new CompletableFuture<Object>().orTimeout(1, TimeUnit.MINUTES);
    CompletableFuture<R> result = found.thenApply(type::cast).thenApply(reader);
    Runnable look =
        () -> {
          if (machineInstance.machine() == null) {
            found.completeExceptionally(notRunning(machine));
          } else {
            found.complete(machineInstance.machine());
          }
        };
    machineInstance.runQueue.post(new LoopTask.Chore(look));
    return result;
  }

  /** The same look, at a machine and its disk. */
  public <T, R> CompletableFuture<R> inspectDisk(
      Ref<?> machine, Class<T> type, BiFunction<? super T, Disk, ? extends R> reader) {
    return inspect(machine, type, found -> reader.apply(found, running(machine).disk()));
  }

  /**
   * The same look, at once, for a caller that is on the machine's own thread, as a client's socket
   * is. Empty on any other thread, and if no machine of this type runs there.
   */
  public <T> Optional<T> inspectNow(Ref<?> machine, Class<T> type) {
    MachineInstance machineInstance = machineRegistry.find(machine);
    return machineInstance != null
            && machineLoopGroup.isConfinedToThisThread(machineInstance.runQueue)
        ? Optional.ofNullable(machineInstance.machine()).filter(type::isInstance).map(type::cast)
        : Optional.empty();
  }

  /** For client sockets, which then need no hop to reach the machines on their loop. */
  public EventLoopGroup eventLoops() {
    return machineLoopGroup.eventLoops();
  }

  public EventLoop eventLoopOf(Ref<?> machine) {
    return running(machine).runQueue.loop;
  }

  /**
   * Whether a thread or the shared log is far behind. Messages from peers are then dropped, and
   * whoever calls {@link #send} should hold back too.
   */
  public boolean isCongested() {
    return !inboundDispatcher.hasRoomForAnyMessage();
  }

  /** Whether every checksum in the folder has been seen to hold since the start. */
  public boolean isVerified() {
    return folder.isVerified();
  }

  /** A random number that its folder keeps across restarts, and a copy of its files does not. */
  public long place() {
    return folder.place();
  }

  /** See {@link SharedLog#onBlockSynced}. */
  public void onLogSynced(LongConsumer listener) {
    folder.sharedLog().onBlockSynced(listener);
  }

  /** See {@link SharedLog#endedWith}. */
  public boolean logEndedWith(long stamp) {
    return folder.sharedLog().endedWith(stamp);
  }

  /** The names of the machines with this main interface that have ever stored a row in RocksDB. */
  public List<String> tablesOf(Interface<?> main) {
    return folder.tablesOf(main);
  }

  /** See {@link NodeSettings#replicated}. */
  public boolean isReplicated() {
    return folder.isReplicated();
  }

  /** Says that other nodes now have copies of all that this one stores, for later starts too. */
  public void noteReplicated() throws IOException {
    folder.noteReplicated();
  }

  /** Sets what machines are told by {@link dev.piecewise.machine.Context#isDiskFull}. */
  public void setDiskFull(boolean isFull) {
    folder.setFull(isFull);
  }

  /** Whether a write to the folder has been waiting for seconds. */
  public boolean isDiskHung() {
    return folder.isHung();
  }

  /** See {@link dev.piecewise.runtime.disk.RocksStore#space}. */
  public TableSpace tableSpace(Interface<?> main) {
    return folder.tableSpace(main);
  }

  /** See {@link dev.piecewise.runtime.disk.RocksStore#isWarm}. */
  public boolean areTablesWarm() {
    return folder.areTablesWarm();
  }

  /** See {@link dev.piecewise.runtime.disk.RocksStore#reclaim}. */
  public void reclaimTableSpace() {
    folder.reclaimTableSpace();
  }

  /** Whether the last attempt to reach a peer failed. */
  public boolean isSuspected(int peer) {
    return network.isSuspected(peer);
  }

  /** The peers that have spoken to this node in the last second and a half. */
  public List<Integer> heard() {
    return network.heard();
  }

  /** See {@link Network#brokenLinks}. */
  public SortedMap<Integer, Integer> brokenLinks() {
    return network.brokenLinks();
  }

  /** Says where a new or moved peer listens, or with null that it is not to be dialled. */
  public void meet(int peer, InetSocketAddress address) {
    network.meet(peer, address);
  }

  /** See {@link Network#exclude}. It may be called before {@link #start}. */
  public void exclude(IntPredicate peers, Set<Interface<?>> exempt) {
    network.exclude(peers, exempt);
  }

  /** See {@link Network#pace}. It is called before {@link #start}. */
  public void pace(Predicate<Object> isBroadcast) {
    network.pace(isBroadcast);
  }

  /** See {@link Network#restrict}. */
  public void restrict(Predicate<Object> condition) {
    network.restrict(condition);
  }

  /** See {@link Network#sendOnlyWhile}. It may be called before {@link #start}. */
  public void sendOnlyWhile(BooleanSupplier isLeaseHeld) {
    network.sendOnlyWhile(isLeaseHeld);
  }

  /** See {@link Network#reviewPeers}. */
  public CompletableFuture<Void> reviewPeers() {
    return network.reviewPeers();
  }

  public boolean isExcluded(int peer) {
    return network.isExcluded(peer);
  }

  /** How often each mark was made. The runtime's own start with "runtime: ". */
  public Map<String, Long> marks() {
    return nodeHealth.marks();
  }

  /** To the machines this is a crash, though one that loses no write. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      nodeHealth.end();
      machineLoopGroup.close();
      network.close();
      recorder.ifPresent(Recorder::close);
      folder.close();
    }
  }

  private Recorder record(RecordingScope recordingScope, Codec codec) {
    try {
      return new Recorder(id, recordingScope, codec);
    } catch (IOException failure) {
      network.close();
      folder.close();
      throw new StartRefused(
          "Cannot record in " + recordingScope.folder() + ": " + failure + ".", failure);
    }
  }

  private static void launch(MachineInstance machineInstance) {
    machineInstance.runQueue.post(new LoopTask.Start(machineInstance));
  }

  private MachineInstance running(Ref<?> machine) {
    MachineInstance machineInstance = machineRegistry.find(machine);
    if (machineInstance == null) {
      throw notRunning(machine);
    }
    return machineInstance;
  }

  private static NoSuchElementException notRunning(Ref<?> machine) {
    return new NoSuchElementException(machine + " is not running");
  }

  private static byte[] filled(int length, byte value) {
    var bytes = new byte[length];
    Arrays.fill(bytes, value);
    return bytes;
  }
}
