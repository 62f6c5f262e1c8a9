package dev.piecewise.store.contracts.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;

/** Rough sizes in bytes. Machines never see the encoding, and pacing needs no more than this. */
public final class SizeEstimates {
  private static final int SMALL_VALUE_BYTES = 32;

  private SizeEstimates() {}

  public static int of(Disk.Change change) {
    return switch (change) {
      case Disk.Put(var key, var value) -> of(key, value);
      case Disk.Delete(var key) -> key.length();
      case Disk.DeleteRange(var from, var to) -> from.length() + to.length();
    };
  }

  public static int of(Bytes key, Object value) {
    return key.length()
        + switch (value) {
          case Bytes bytes -> bytes.length();
          case Table.Sized sized -> sized.approximateBytes();
          default -> SMALL_VALUE_BYTES;
        };
  }
}
