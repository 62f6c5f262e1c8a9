package dev.piecewise.runtime;

import dev.piecewise.runtime.disk.DamagedDisk;
import dev.piecewise.runtime.disk.DiskFault;

/** A node cannot start. The message is one sentence for its operator. */
public final class StartRefused extends RuntimeException {
  public StartRefused(String sentence) {
    super(sentence);
  }

  public StartRefused(String sentence, Throwable cause) {
    super(sentence, cause);
  }

  /** Whether the cause is a disk or a port that may come right by itself. */
  public boolean mayPass() {
    return DiskFault.behind(getCause())
        .filter(fault -> !(fault instanceof DamagedDisk))
        .isPresent();
  }
}
