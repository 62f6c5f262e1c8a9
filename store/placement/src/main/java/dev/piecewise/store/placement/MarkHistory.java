package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.DiskMark;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The marks that one node's disk has reached. A record may lag by several starts, so the disk
 * remembers where each of its last ones ended.
 *
 * @param starts the last mark of each, oldest first
 * @param coversBelow marks with a lower serial are not compared: they are too old to be remembered,
 *     or the disk's replicas have been made lost for them
 * @param place the folder and the address at which the last mark was written
 * @param disk see {@link DiskMark#disk}
 * @param isErased whether it was found erased, and no start has been logged since. The marks of the
 *     disk before are then not compared. Its own are, or a snapshot from now would pass for ever
 */
public record MarkHistory(
    List<DiskMark> starts,
    long coversBelow,
    long place,
    Standing standing,
    long disk,
    boolean isErased) {
  /** A disk that was founded, or written by a release without marks. It is behind any mark. */
  static MarkHistory unmarked(long place) {
    return new MarkHistory(List.of(), 0, place, Standing.ORIGINAL, 0, false);
  }

  /**
   * A disk that was new, or set aside as damaged. The loss of its marks says nothing about the
   * node's replicas, each of which knows whether it has lost its own disk.
   */
  static MarkHistory erased(long place, long start) {
    return new MarkHistory(List.of(), 0, place, Standing.REPLACED, start, true);
  }

  /** What has happened to the disk since the directory last logged a mark of it. */
  public enum Standing {
    ORIGINAL,
    /** It was copied or erased. It may be a copy of a node that runs, so it writes no witness. */
    REPLACED,
    /** It was found to be behind. It writes no witness either. */
    OLD
  }

  private static final int USUAL_STARTS = 16;

  /** For a node that restarts again and again, and never reads the witness. */
  private static final int MOST_STARTS = 1_024;

  /** No start makes so many marks, and {@link #marksBeyond} can still add them up. */
  private static final long ENDLESS_COUNT = Long.MAX_VALUE / (4 * MOST_STARTS);

  public MarkHistory {
    starts = List.copyOf(starts);
  }

  /** Whether the disk has been at this mark, or has no need to have been. */
  boolean covers(DiskMark recorded) {
    return recorded.serial() < coversBelow
        || (isErased && recorded.disk() != disk)
        || starts.stream()
            .anyMatch(own -> own.start() == recorded.start() && own.count() >= recorded.count());
  }

  /** Whether the disk passes for the node's own, though it has not been through this start. */
  public boolean lacksStart(long serial) {
    return standing == Standing.ORIGINAL
        && serial >= coversBelow
        && starts.stream().noneMatch(own -> own.serial() == serial);
  }

  /** For about how many ticks the disk has run beyond the latest of these marks. */
  long marksBeyond(List<DiskMark> onRecord) {
    long beyond = 0;
    for (DiskMark own : starts.reversed()) {
      OptionalLong recorded =
          onRecord.stream().filter(own::continues).mapToLong(DiskMark::count).max();
      beyond += own.count() - recorded.orElse(0);
      if (recorded.isPresent()) {
        break;
      }
    }
    return beyond;
  }

  long lastSerial() {
    return starts.isEmpty() ? 0 : starts.getLast().serial();
  }

  /** With a later mark of the last start, or the first of a new one. */
  MarkHistory reaching(DiskMark mark) {
    var later = new ArrayList<>(starts);
    later.removeIf(own -> own.start() == mark.start());
    later.add(mark);
    return withLast(MOST_STARTS, later);
  }

  /** This also hides every earlier start that the disk lacks, so there must be none. */
  MarkHistory withoutOldStarts() {
    return withLast(USUAL_STARTS, starts);
  }

  private MarkHistory withLast(int most, List<DiskMark> all) {
    int first = Math.max(0, all.size() - most);
    long forgotten = first == 0 ? 0 : all.get(first - 1).serial() + 1;
    return new MarkHistory(
        all.subList(first, all.size()),
        Math.max(coversBelow, forgotten),
        place,
        standing,
        disk,
        isErased);
  }

  MarkHistory coveringUpTo(long serial) {
    return new MarkHistory(
        starts, Math.max(coversBelow, serial + 1), place, standing, disk, isErased);
  }

  MarkHistory at(long present) {
    boolean wasCopied = present != place && standing == Standing.ORIGINAL;
    return new MarkHistory(
        starts, coversBelow, present, wasCopied ? Standing.REPLACED : standing, disk, isErased);
  }

  MarkHistory foundOld() {
    return new MarkHistory(starts, coversBelow, place, Standing.OLD, disk, isErased);
  }

  /**
   * The directory has logged its last start, which has replaced every mark that it lost. A copy's
   * replicas were lost too, so it has no need of the marks that its original goes on to make.
   */
  MarkHistory logged() {
    long covered =
        isErased || standing == Standing.OLD ? Math.max(coversBelow, lastSerial()) : coversBelow;
    List<DiskMark> reached =
        standing == Standing.REPLACED && !isErased
            ? starts.stream().map(it -> it.serial() < lastSerial() ? pastItsEnd(it) : it).toList()
            : starts;
    return new MarkHistory(reached, covered, place, Standing.ORIGINAL, disk, false);
  }

  private static DiskMark pastItsEnd(DiskMark mark) {
    return new DiskMark(mark.node(), mark.serial(), mark.start(), ENDLESS_COUNT, mark.disk());
  }
}
