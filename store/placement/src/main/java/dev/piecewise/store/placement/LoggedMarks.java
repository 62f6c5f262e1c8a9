package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.List;
import java.util.Optional;

/**
 * The row of the directory's table that holds every node's last mark. It is one row, so that a
 * second's marks are one small write however many nodes there are.
 *
 * @param marks in order of node
 */
public record LoggedMarks(List<DiskMark> marks) {
  static final LoggedMarks NONE = new LoggedMarks(List.of());

  public LoggedMarks {
    marks = List.copyOf(marks);
  }

  Optional<DiskMark> of(int node) {
    return marks.stream().filter(mark -> mark.node() == node).findFirst();
  }
}
