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
  private final SortedMap<Integer, List<Life>> lives = new TreeMap<>();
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
  public Recording(List<Path> nodeFolders, Codec codec) throws Gap {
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
        throw new Gap(folder + " cannot be read: " + failure);
      }
    }
    if (labels.size() != 1) {
      throw new IllegalArgumentException("these are not the parts of one recording");
    }
    label = labels.iterator().next();
    for (List<Life> ofNode : lives.values()) {
      try {
        lowerHorizon(ofNode.getLast());
      } catch (IOException failure) {
        throw new Gap(folders.get(ofNode.getLast().node) + " cannot be read: " + failure);
      }
    }
  }

  private void open(Path folder) throws IOException {
    var ofNode = new ArrayList<Life>();
    for (Path life : Life.foldersIn(folder)) {
      ofNode.add(new Life(life));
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
  private void lowerHorizon(Life last) throws IOException {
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
    if (last.ending != Head.Ending.WITH_THE_LIFE) {
      gapAtHorizon = "node " + last.node + " stopped recording: " + last.ending.reason;
    } else if (cutShort && !last.running) {
      gapAtHorizon = "node " + last.node + " went on after the end of its recording";
    }
  }

  /** The {@link Scope#label}. */
  public String label() {
    return label;
  }

  public List<Integer> nodes() {
    return List.copyOf(lives.keySet());
  }

  public long bytes() {
    return lives.values().stream().flatMap(List::stream).mapToLong(Life::bytes).sum();
  }

  /** How many records each subject has, from a quick pass: for sharing the work out evenly. */
  public Map<String, Long> weights() {
    return lives.values().stream().flatMap(List::stream).toList().parallelStream()
        .flatMap(life -> life.weights(codec).entrySet().stream())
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
  public void readStartingRows(Ref<?> machine, Consumer<Disk.Row> reader) throws Gap {
    try {
      StartingRows.of(folders.get(machine.node()), machine, codec).read(reader);
    } catch (IOException | MalformedValue failure) {
      throw new Gap("the starting rows of " + machine + " cannot be read: " + failure);
    }
  }

  /**
   * Reads what some subjects' machines did, every cause before its effects, for as long as the
   * reader returns true.
   *
   * @throws Gap once all that comes before one has been read
   */
  public void read(Predicate<String> subjects, Predicate<Recorded> reader) throws Gap, IOException {
    List<Cursor> cursors =
        lives.values().stream().map(it -> new Cursor(it, allLives, subjects, codec)).toList();
    var next =
        new PriorityQueue<>(
            Comparator.<Cursor>comparingLong(it -> it.stamp).thenComparingInt(it -> it.node));
    try {
      cursors.stream().filter(Cursor::advance).forEach(next::add);
      while (!next.isEmpty() && next.peek().stamp <= horizon) {
        Cursor cursor = next.remove();
        if (!reader.test(cursor.take())) {
          return;
        }
        if (cursor.advance()) {
          next.add(cursor);
        }
      }
    } finally {
      for (Cursor cursor : cursors) {
        cursor.close();
      }
    }
    if (gapAtHorizon != null) {
      throw new Gap(gapAtHorizon);
    }
  }
}
