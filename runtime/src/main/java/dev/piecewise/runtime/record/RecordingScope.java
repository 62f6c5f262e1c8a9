package dev.piecewise.runtime.record;

import dev.piecewise.machine.Ref;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a node records, and where.
 *
 * @param label a node that starts with another label sets the old recording aside
 * @param watches says what is recorded of the machine with this main address, if anything
 * @param mostBytes the recording ends in a gap once the node's folder holds this much
 */
public record RecordingScope(
    Path folder, String label, Function<Ref<?>, Optional<Watch>> watches, long mostBytes) {
  /**
   * @param subject the machines of one subject, on whatever nodes, are checked together
   * @param messages which of those that the machine takes and sends
   * @param startingRows whether its disk is copied before its first recorded start
   */
  public record Watch(String subject, Predicate<Object> messages, boolean startingRows) {}
}
