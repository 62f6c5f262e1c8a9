package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.List;

/** A row that releases 0.1.0 and 0.2.0 kept in the directory's table. It is never read. */
public record LoggedMarks(List<DiskMark> marks) {
  public LoggedMarks {
    marks = List.copyOf(marks);
  }
}
