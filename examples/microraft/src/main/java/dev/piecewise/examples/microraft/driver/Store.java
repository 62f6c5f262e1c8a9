package dev.piecewise.examples.microraft.driver;

import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A disk that loses, in a crash, all that came after its last sync. It is the kindest that the
 * library's contract allows for: saving the term syncs the log too, as one database would.
 */
final class Store implements RaftStore {
  private static final DefaultRaftModelFactory MODELS = new DefaultRaftModelFactory();

  private final List<Runnable> unsynced = new ArrayList<>();
  private final NavigableMap<Long, LogEntry> log = new TreeMap<>();
  private RaftEndpointPersistentState endpoint;
  private RaftGroupMembersView members;
  private RaftTermPersistentState term = MODELS.createRaftTermPersistentStateBuilder().build();

  /** A snapshot of a register is one chunk. */
  private SnapshotChunk snapshot;

  void crash() {
    unsynced.clear();
  }

  /** Empty if the node has never run. */
  Optional<RestoredRaftState> restore() {
    if (members == null) {
      return Optional.empty();
    }
    SnapshotEntry entry =
        snapshot == null
            ? null
            : MODELS
                .createSnapshotEntryBuilder()
                .setIndex(snapshot.getIndex())
                .setTerm(snapshot.getTerm())
                .setSnapshotChunks(List.of(snapshot))
                .setGroupMembersView(snapshot.getGroupMembersView())
                .build();
    var entries = List.copyOf(log.tailMap(entry == null ? 0 : entry.getIndex(), false).values());
    return Optional.of(new RestoredRaftState(endpoint, members, term, entry, entries));
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    endpoint = state;
    flush();
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView initial) {
    members = initial;
    flush();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    term = state;
    flush();
  }

  /** What 0.5 calls in the place of {@link #persistLogEntries}. */
  public void persistLogEntry(LogEntry entry) {
    unsynced.add(() -> log.put(entry.getIndex(), entry));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(this::persistLogEntry);
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    unsynced.add(() -> snapshot = chunk);
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    unsynced.add(() -> log.tailMap(index, true).clear());
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    unsynced.add(() -> log.headMap(index, true).clear());
  }

  @Override
  public void deleteSnapshotChunks(long index, int count) {
    // Only a snapshot that lacks some chunks is deleted, and none here can.
  }

  @Override
  public void flush() {
    unsynced.forEach(Runnable::run);
    unsynced.clear();
  }
}
