package dev.piecewise.runtime.record;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.MalformedValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The recordings of a cluster's nodes, as far as they went when they were opened. Any number of
 * threads may read it, each in one pass and in constant memory.
 */
public final class Recording {
  private final Codec codec;
  private final SortedMap<Integer, List<IncarnationRecording>> lives = new TreeMap<>();
  private final Map<Integer, Path> folders = new HashMap<>();
  private final Set<Long> allLives = new HashSet<>();
  private final String label;

  /** Whatever is stamped above this may have a cause that is not here. */
  private long horizon = Long.MAX_VALUE;

  /** Why, unless it is only that a node is still running. */
  private String gapAtHorizon;

  /**
   * @param nodeFolders one for each node
   * @throws IllegalArgumentException if they are not the parts of one recording
   */
  public Recording(List<Path> nodeFolders, Codec codec) throws RecordingGap {
    this.codec = codec;
    var labels = new HashSet<String>();
    for (Path folder : nodeFolders) {
      if (!Files.exists(folder.resolve("scope"))) {
        throw new IllegalArgumentException(folder + " holds no recording");
      }
      try {
        labels.add(Files.readString(folder.resolve("scope")));
        open(folder);
      } catch (IOException failure) {
        throw new RecordingGap(folder + " cannot be read: " + failure);
      }
    }
    if (labels.size() != 1) {
      throw new IllegalArgumentException("these are not the parts of one recording");
    }
    label = labels.iterator().next();
    for (List<IncarnationRecording> ofNode : lives.values()) {
      try {
        lowerHorizon(ofNode.getLast());
      } catch (IOException failure) {
        throw new RecordingGap(folders.get(ofNode.getLast().node) + " cannot be read: " + failure);
      }
    }
  }

  private void open(Path folder) throws IOException {
    var ofNode = new ArrayList<IncarnationRecording>();
    for (Path life : IncarnationRecording.foldersIn(folder)) {
      ofNode.add(new IncarnationRecording(life));
      allLives.add(ofNode.getLast().id);
    }
    if (ofNode.isEmpty()) {
      throw new IOException("it has no life");
    }
    int node = ofNode.getFirst().node;
    if (lives.put(node, ofNode) != null) {
      throw new IllegalArgumentException("node " + node + " is given twice");
    }
    folders.put(node, folder);
  }

  /**
   * If a peer has heard a later stamp than a node's last, the node did more than is here. One that
   * is paused or cut off has caused nothing since, and must not hide all that the others went on to
   * do.
   */
  private void lowerHorizon(IncarnationRecording last) throws IOException {
    long heard =
        lives.values().stream()
            .flatMap(List::stream)
            .mapToLong(peer -> peer.heard.getOrDefault(last.node, 0L))
            .max()
            .orElseThrow();
    boolean cutShort = heard > last.clock;
    // A running node sets its clock before it adds the record.
    if (cutShort || (heard == last.clock && last.hasGrown())) {
      horizon = Math.min(horizon, last.clock - 1);
    }
    if (last.ending != RecordingHeader.Ending.WITH_THE_LIFE) {
      gapAtHorizon = "node " + last.node + " stopped recording: " + last.ending.reason;
    } else if (cutShort && !last.running) {
      gapAtHorizon = "node " + last.node + " went on after the end of its recording";
    }
  }

  /** The {@link RecordingScope#label}. */
  public String label() {
    return label;
  }

  public List<Integer> nodes() {
    return List.copyOf(lives.keySet());
  }

  public long bytes() {
    return lives.values().stream()
        .flatMap(List::stream)
        .mapToLong(IncarnationRecording::bytes)
        .sum();
  }

  /** How many records each subject has, from a quick pass: for sharing the work out evenly. */
  public Map<String, Long> weights() {
    return lives.values().stream().flatMap(List::stream).toList().parallelStream()
        .flatMap(incarnationRecording -> incarnationRecording.weights(codec).entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  /** Whether some node is still adding to it. */
  public boolean isGrowing() {
    return lives.values().stream().anyMatch(ofNode -> ofNode.getLast().running);
  }

  /** Whether a machine ever started, and had its starting rows recorded. */
  public boolean hasStartingRows(Ref<?> machine) {
    Path folder = folders.get(machine.node());
    return folder != null && StartingRows.of(folder, machine, codec).exist();
  }

  /** Reads the rows in the order of their keys. */
  public void readStartingRows(Ref<?> machine, Consumer<Disk.Row> reader) throws RecordingGap {
    try {
      StartingRows.of(folders.get(machine.node()), machine, codec).read(reader);
    } catch (IOException | MalformedValue failure) {
      throw new RecordingGap("the starting rows of " + machine + " cannot be read: " + failure);
    }
  }

  /**
   * Reads what some subjects' machines did, every cause before its effects, for as long as the
   * reader returns true.
   *
   * @throws RecordingGap once all that comes before one has been read
   */
  public void read(Predicate<String> subjects, Predicate<RecordedAction> reader)
      throws RecordingGap, IOException {
    List<RecordingCursor> cursors =
        lives.values().stream()
            .map(it -> new RecordingCursor(it, allLives, subjects, codec))
            .toList();
    var next =
        new PriorityQueue<>(
            Comparator.<RecordingCursor>comparingLong(it -> it.stamp)
                .thenComparingInt(it -> it.node));
    try {
      cursors.stream().filter(RecordingCursor::advance).forEach(next::add);
      while (!next.isEmpty() && next.peek().stamp <= horizon) {
        RecordingCursor recordingCursor = next.remove();
        if (!reader.test(recordingCursor.take())) {
          return;
        }
        if (recordingCursor.advance()) {
          next.add(recordingCursor);
        }
      }
    } finally {
      for (RecordingCursor recordingCursor : cursors) {
        recordingCursor.close();
      }
    }
    if (gapAtHorizon != null) {
      throw new RecordingGap(gapAtHorizon);
    }
  }
}
