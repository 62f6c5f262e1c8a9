"""Each check takes the first element of a set, which differs from one JVM to the next, and comes in two forms that expect different ones. So each fails in some JVM, and none may pass.

One set has sixteen constant keys with one hash code. A driver reaches the other by reflection.
Two more pairs depend on the JVM in other ways: by an identity hash inside a text, and by a random number that a driver keeps.
"""
from probe import *

COLLIDING = """
  record Key(String text) {}
  static final List<Key> KEYS = java.util.stream.IntStream.range(16, 32)
      .mapToObj(bits -> new Key(Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))).toList();
  record Collider(int parity) implements Machine<Object> {
    public void receive(Object m, Context c) {
      Set<Key> all = new HashSet<>(KEYS);
      Require.that(KEYS.indexOf(all.iterator().next()) % 2 == parity, "it is first");
    }
  }
  static Check expecting(int n) { return check("colliding-" + n, () -> new Collider(n), 1); }
"""

REFLECTED = """
  public static final class Hidden { public static int first() { return Set.of(0, 1).iterator().next(); } }
  record Reflector(int expected) implements dev.piecewise.checker.drive.Driver {
    public Node start(dev.piecewise.checker.drive.Host host) {
      try {
        Require.that(Hidden.class.getMethod("first").invoke(null).equals(expected), "it is first");
      } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
      return (_, _) -> {};
    }
  }
  static Check expecting(int n) {
    return Check.named("probe.reflected-" + n).drives(new dev.piecewise.checker.drive.Library("toy", 1, _ -> new Reflector(n)));
  }
"""

PRINTED = """
  record Blob(byte[] bytes) {}
  static final Blob BLOB = new Blob(new byte[1]);
  record Printer(int parity) implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that((("" + BLOB).hashCode() & 1) == parity, "it is as expected"); }
  }
  static Check expecting(int n) { return check("printed-" + n, () -> new Printer(n), 1); }
"""

KEPT = """
  static Integer drawn;
  static synchronized int draw() { return drawn == null ? drawn = new Random().nextInt(2) : drawn; }
  record Keeper(int expected) implements dev.piecewise.checker.drive.Driver {
    public Node start(dev.piecewise.checker.drive.Host host) {
      Require.that(draw() == expected, "it is as expected");
      return (_, _) -> {};
    }
  }
  static Check expecting(int n) {
    return Check.named("probe.kept-" + n).drives(new dev.piecewise.checker.drive.Library("toy", 1, _ -> new Keeper(n)));
  }
"""

shown = []
for body in COLLIDING, REFLECTED, PRINTED, KEPT:
    suite(body + "public List<Check> checks() { return List.of(expecting(0), expecting(1)); }")
    ran, found = check("probe", "--all")
    if not found and "is not deterministic" not in ran.out + ran.err:
        cannot_tell("no report")
    shown += [name + " passes" for name in found if passed(found[name])]
conclude(shown, 8)
