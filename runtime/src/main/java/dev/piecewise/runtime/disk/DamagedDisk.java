package dev.piecewise.runtime.disk;

/** Something that was synced is missing or has changed. That store must be salvaged first. */
public final class DamagedDisk extends RuntimeException {
  private final boolean inTable;

  DamagedDisk(String reason) {
    this(reason, null);
  }

  DamagedDisk(String reason, Throwable cause) {
    this(reason, cause, false);
  }

  private DamagedDisk(String reason, Throwable cause, boolean inTable) {
    super(reason, cause);
    this.inTable = inTable;
  }

  static DamagedDisk inTable(String reason, Throwable cause) {
    return new DamagedDisk("the table is damaged: " + reason, cause, true);
  }

  /** Whether it is the {@link RocksStore} that is damaged, and not the {@link SharedLog}. */
  public boolean isInTable() {
    return inTable;
  }
}
