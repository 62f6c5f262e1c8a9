package dev.piecewise.runtime.disk;

/** Where a value is in the shared log, with a checksum against damage that comes after recovery. */
record ValueLocation(LogBlock block, int offset, int length, int checksum) {
  byte[] read() {
    byte[] bytes = block.read(offset, length);
    if (Segment.checksum(bytes, 0, length) != checksum) {
      throw new DamagedDisk("a value in the log has changed since it was written");
    }
    return bytes;
  }
}
