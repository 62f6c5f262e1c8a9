package dev.piecewise.checker.conform;

/** The recording shows something that the model does not allow. */
public final class Unexplained extends RuntimeException {
  private final transient Entry entry;

  Unexplained(Entry entry, String why) {
    super(why);
    this.entry = entry;
  }

  public Entry entry() {
    return entry;
  }
}
