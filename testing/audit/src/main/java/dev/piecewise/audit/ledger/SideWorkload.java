package dev.piecewise.audit.ledger;

/** Work that runs beside the ledger, to show whether either starves the other. */
public enum SideWorkload {
  /** A {@code TXN} that credits a hundred accounts, the hot ones among them. */
  WIDE_TRANSACTIONS(0.002, 100),
  /** An {@code MGET} of as many. */
  WIDE_READS(0.002, 100),
  /** Two of a few shared counters are watched, read and written, until nobody interferes. */
  WATCH_LOOPS(0.01, 200),
  /** {@code SET} and {@code GET} in turn, of values up to 1 MiB. */
  LARGE_VALUES(0.004, 50),
  /** {@code INCRBY} of two accounts, which needs each to itself. */
  MULTI_EXEC(0.02, 500),
  /** {@code SET} and {@code GET} in turn, of 100 bytes. */
  SMALL_VALUES(0.2, 5_000);

  private final double perTransfer;
  private final double mostPerSecond;

  SideWorkload(double perTransfer, double mostPerSecond) {
    this.perTransfer = perTransfer;
    this.mostPerSecond = mostPerSecond;
  }

  double perSecondBeside(double transfersPerSecond) {
    return Math.min(mostPerSecond, perTransfer * transfersPerSecond);
  }
}
