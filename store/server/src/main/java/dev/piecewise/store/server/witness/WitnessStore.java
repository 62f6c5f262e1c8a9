package dev.piecewise.store.server.witness;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** An adapter that serves a node's {@link Witness#STORE} from {@link WitnessFolder}s. */
public final class WitnessStore implements Machine<Witness.Request> {
  /** A start that has put so many marks in a witness has looked at the others there. */
  private static final int MARKS_TO_FORGET = 60;

  private final WitnessAccess access;
  private final WitnessRedirect redirect;
  private final Codec codec;
  private final LongSupplier nodeGeneration;
  private final Consumer<DiskMark> onOwnMark;
  private final BiConsumer<Ref<Witness.Reply>, Witness.Reply> sender;

  /** By location and node, the first mark of the logged start that this store has found there. */
  private final Map<Map.Entry<String, Integer>, DiskMark> firstSeen = new ConcurrentHashMap<>();

  /**
   * Makes a store.
   *
   * @param nodeGeneration a witness of any other generation is neither believed nor changed
   * @param onOwnMark is given each mark of this node before it is recorded
   * @param sender called on a witness's thread
   */
  public WitnessStore(
      WitnessAccess access,
      WitnessRedirect redirect,
      Codec codec,
      LongSupplier nodeGeneration,
      Consumer<DiskMark> onOwnMark,
      BiConsumer<Ref<Witness.Reply>, Witness.Reply> sender) {
    this.access = access;
    this.redirect = redirect;
    this.codec = codec;
    this.nodeGeneration = nodeGeneration;
    this.onOwnMark = onOwnMark;
    this.sender = sender;
  }

  @Override
  public void receive(Witness.Request request, Context context) {
    if (request instanceof Witness.RecordStart start) {
      onOwnMark.accept(start.mark());
    }
    var _ = answer(request).thenAccept(reply -> sender.accept(request.client(), reply));
  }

  CompletableFuture<Witness.Reply> answer(Witness.Request request) {
    WitnessAccess.Operation<Witness.Reply> operation = folder -> answer(request, folder);
    boolean isOfOwnMarks =
        request instanceof Witness.Read || request instanceof Witness.RecordStart;
    return (isOfOwnMarks
            ? redirect.submit(access, request.location(), operation)
            : access.submit(request.location(), operation))
        .exceptionally(
            failure -> new Witness.Failed(request.location(), WitnessAccess.explain(failure)));
  }

  private Witness.Reply answer(Witness.Request request, WitnessFolder folder) throws IOException {
    long generation = nodeGeneration.getAsLong();
    if (!(request instanceof Witness.Forward)) {
      requireGeneration(generation, folder.latestName(), folder);
    }
    var starts = new WitnessStarts(folder, generation);
    return switch (request) {
      case Witness.Read(String location, var client) -> {
        List<DiskMark> own =
            starts.list().stream().filter(mark -> mark.node() == client.node()).toList();
        WitnessFile latest = folder.latest();
        // A survivor had the recovery's topology, and no later one has been committed.
        boolean isSurvivor = !own.isEmpty() && latest.payload().equals(WitnessFolder.BY_A_RECOVERY);
        yield new Witness.Contents(
            location, isSurvivor ? Optional.empty() : recordIn(latest, generation, folder), own);
      }
      case Witness.RecordStart(String location, DiskMark mark, _) -> {
        starts.add(mark);
        yield new Witness.StartRecorded(location, mark);
      }
      case Witness.Forward(String location, WitnessRecord record, _) ->
          new Witness.Forwarded(
              location, new WitnessForwarding(codec).leave(location, folder, generation, record));
      case Witness.Write(String location, WitnessRecord record, _) -> {
        Optional<WitnessFile> later =
            folder.write(generation, record.position(), Bytes.wrap(codec.encode(record)));
        yield later.isPresent()
            ? new Witness.Superseded(
                location, recordIn(later.get(), generation, folder).orElseThrow())
            : new Witness.Written(location, record, prune(location, starts, record));
      }
    };
  }

  private Optional<WitnessRecord> recordIn(WitnessFile file, long generation, WitnessFolder folder)
      throws IOException {
    requireGeneration(generation, file.name(), folder);
    return switch (file.kind()) {
      case FOUNDING -> Optional.empty();
      case RESERVED ->
          throw new IOException("the directory has not yet written to " + folder.path());
      case RECORD -> Optional.of((WitnessRecord) codec.decode(file.payload().unwrap()));
    };
  }

  private static void requireGeneration(long own, WitnessFile.Name latest, WitnessFolder folder)
      throws IOException {
    if (latest.generation() != own) {
      throw new IOException(folder.path() + " is of another generation than this node");
    }
  }

  /**
   * Returns the starts that a durable record has not replaced. It deletes those of removed nodes,
   * and those that a later start has long replaced. A node's present start stays, so that a listing
   * shows it to the process that it has replaced.
   */
  private List<DiskMark> prune(String location, WitnessStarts starts, WitnessRecord record)
      throws IOException {
    Map<Integer, DiskMark> logged =
        record.marks().stream().collect(Collectors.toMap(DiskMark::node, mark -> mark));
    var kept = new ArrayList<DiskMark>();
    List<DiskMark> listed = starts.list();
    for (DiskMark start : listed) {
      DiskMark mark = logged.get(start.node());
      if (record.topology().isRemoved(start.node())) {
        starts.delete(start);
      } else if (mark == null || !mark.replaces(start)) {
        kept.add(start);
      } else if (mark.start() != start.start()
          && marksMadeAt(location, mark, listed) >= MARKS_TO_FORGET) {
        starts.delete(start);
      }
    }
    return kept;
  }

  /** A node that had no share has made marks without seeing the starts that are here. */
  private long marksMadeAt(String location, DiskMark logged, List<DiskMark> listed) {
    return listed.stream()
        .filter(own -> own.node() == logged.node() && own.start() == logged.start())
        .findFirst()
        .map(
            own ->
                firstSeen.merge(
                    Map.entry(location, own.node()),
                    own,
                    (first, it) -> first.start() == it.start() ? first : it))
        .map(first -> logged.count() - first.count())
        .orElse(0L);
  }
}
