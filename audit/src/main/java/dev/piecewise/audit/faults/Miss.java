package dev.piecewise.audit.faults;

/** A fault that touched nothing: no packet, no call to the disk, no file. It does not count. */
final class Miss extends RuntimeException {
  Miss(String why) {
    super(why);
  }

  static long unlessAny(long count, String what) {
    if (count == 0) {
      throw new Miss("there were no " + what);
    }
    return count;
  }
}
