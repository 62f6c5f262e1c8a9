package dev.piecewise.store.admin;

import dev.piecewise.audit.faults.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Snapshots of the disks of nodes that are stopped or paused.
 *
 * @param data gives a node's data folder
 */
record Backups(Path folder, IntFunction<Path> data) {
  void take(List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      DurabilityTest.copy(data.apply(node), folder.resolve("node-" + node));
    }
  }

  /** In place, so that the folders do not show as copies. */
  void putBack(List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      Snapshot.putBack(folder.resolve("node-" + node), data.apply(node));
    }
  }
}
