package dev.piecewise.runtime.disk;

/** Something that was synced is missing or has changed. The files must not be used. */
public final class DamagedDisk extends RuntimeException {
  DamagedDisk(String reason) {
    super(reason);
  }

  DamagedDisk(String reason, Throwable cause) {
    super(reason, cause);
  }
}
