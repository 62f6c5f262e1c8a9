package dev.piecewise.audit.faults;

/** A fault that touched nothing: no packet, no call to the disk, no file. It does not count. */
final class IneffectiveFault extends RuntimeException {
  IneffectiveFault(String why) {
    super(why);
  }

  static long unlessAny(long count, String what) {
    if (count == 0) {
      throw new IneffectiveFault("there were no " + what);
    }
    return count;
  }
}
