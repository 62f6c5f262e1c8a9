package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Input;

/** Sorts steps into kinds, in a way that is the same in every JVM. */
final class Features {
  private Features() {}

  /** The class of a message or reminder, or the first word of a spontaneous step. */
  static String nameOf(Input input) {
    return switch (input) {
      case Input.Deliver deliver -> nameOf(deliver.envelope().message());
      case Input.Duplicate duplicate -> nameOf(duplicate.envelope().message());
      case Input.Remind remind -> nameOf(remind.reminder());
      case Input.Act act ->
          act.name().indexOf(' ') < 0
              ? act.name()
              : act.name().substring(0, act.name().indexOf(' '));
      default -> input.getClass().getSimpleName();
    };
  }

  static String nameOf(Object value) {
    return value instanceof Enum<?> constant ? constant.name() : value.getClass().getSimpleName();
  }

  static long mix(long hash, long value) {
    long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L + 1;
  }

  /** A number from 0 up to 1 that depends only on the arguments. */
  static double fraction(long salt, long value) {
    return (mix(mix(salt, value), salt) >>> 11) * 0x1.0p-53;
  }
}
