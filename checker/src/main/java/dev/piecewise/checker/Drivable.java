package dev.piecewise.checker;

/** Code whose state cannot be copied. Its one implementation is {@code drive.Library}. */
public interface Drivable {
  /** What a violation blames. */
  String name();
}
