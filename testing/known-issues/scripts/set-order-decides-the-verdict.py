"""One pair of checks for each route that journal/bug-28-set-order.md lists as left.

Both checks of a pair work out a value that is up to the JVM, and they expect different ones. So each fails in some JVM, and none may pass.
"""
from probe import *


def in_a_machine(declarations, bit):
    return declarations + """
      record Expecter(int expected) implements Machine<Object> {
        public void receive(Object m, Context c) { Require.that((%s & 1) == expected, "it is as expected"); }
      }
      static Check expecting(int n) { return check("expects-" + n, () -> new Expecter(n), 1); }
    """ % bit


def in_a_library(declarations, bit):
    return declarations + """
      record Expecter(int expected) implements dev.piecewise.checker.drive.Driver {
        public Node start(dev.piecewise.checker.drive.Host host) {
          Require.that((%s & 1) == expected, "it is as expected");
          return (_, _) -> {};
        }
      }
      static Check expecting(int n) {
        return Check.named("probe.expects-" + n).drives(new dev.piecewise.checker.drive.Library("toy", 1, _ -> new Expecter(n)));
      }
    """ % bit


WITH_A_SUITE = {
    "colliding keys": in_a_machine("""
      record Key(String text) {}
      static final List<Key> KEYS = java.util.stream.IntStream.range(16, 32)
          .mapToObj(bits -> new Key(Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB"))).toList();
      static int first() { Set<Key> all = new HashSet<>(KEYS); return KEYS.indexOf(all.iterator().next()); }""", "first()"),
    "an unchecked cast": in_a_machine("""
      enum Name { ANN, BOB }
      @SuppressWarnings("unchecked") static int first() {
        Set<Name> all = new HashSet<>(List.of(Name.ANN, Name.BOB));
        Set<String> texts = (Set<String>) (Set<?>) all;
        return texts.toArray()[0] == Name.ANN ? 0 : 1;
      }""", "first()"),
    "an identity inside a text": in_a_machine("record Blob(byte[] bytes) {} static final Blob BLOB = new Blob(new byte[1]);", '("" + BLOB).hashCode()'),
    "an identity printed as an Object": in_a_machine("static final Object LOCK = new Object();", '("" + LOCK).hashCode()'),
    "an input that is not known as a draw": in_a_machine("static final long FREE = Runtime.getRuntime().freeMemory();", "Long.bitCount(FREE)"),
    "an initializer that is set off by name": in_a_machine("""
      static int jitter;
      static final class Tuner { static { jitter = new Random().nextInt(2); } }
      static int tuned() {
        try { Class.forName("Probe$Tuner"); } catch (ClassNotFoundException e) { throw new IllegalStateException(e); }
        return jitter;
      }""", "tuned()"),
    "reflection in a library": in_a_library("""
      public static final class Hidden { public static int first() { return Set.of(0, 1).iterator().next(); } }
      static int call(Class<?> type, String name) {
        try { return (int) type.getMethod(name).invoke(null); } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
      }""", 'call(Hidden.class, "first")'),
    "the order of methods in a library": in_a_library("interface Two { void ann(); void bob(); }", 'Two.class.getDeclaredMethods()[0].getName().charAt(0)'),
    "a draw that a library keeps": in_a_library("""
      static Integer drawn;
      static synchronized int draw() { return drawn == null ? drawn = new Random().nextInt(2) : drawn; }""", "draw()"),
}

WITHOUT_A_SUITE = {
    "the code that builds a check": """
      static Check expecting(int n) {
        boolean holds = Set.of(0, 1).iterator().next() == n;
        return check("built", Idle::new, 1).invariant("it is first", _ -> holds);
      }""",
    "a wrapped predicate": """
      static Check expecting(int n) {
        return check("wrapped", Idle::new, 1).invariant("it is first", Predicate.not(_ -> Set.of(0, 1).iterator().next() != n));
      }""",
}

BOTH = """
  public List<Check> checks() { return List.of(expecting(0), expecting(1)); }
  public static void main(String[] none) {
    new Probe().checks().forEach(each -> System.out.println(each.run(Options.standard().threads(1)).verdict()));
  }
"""


def passes_with_its_suite():
    ran, found = check("probe", "--all", "--threads", 1)
    return any(map(passed, found.values())), bool(found), ran.out + ran.err


def passes_without():
    ran = subprocess.run([jdk("java"), "-cp", PROJECT + "/cli/target/lib/*:" + os.environ["PIECEWISE_CLASSPATH"], "Probe"],
                         cwd=FOLDER, text=True, capture_output=True, timeout=120)
    return "EXHAUSTED" in ran.stdout, ran.returncode == 0, ran.stdout + ran.stderr


shown = []
for routes, run in (WITH_A_SUITE, passes_with_its_suite), (WITHOUT_A_SUITE, passes_without):
    for route, body in routes.items():
        suite(body + BOTH)
        passes, ended, output = run()
        if not ended and "is not deterministic" not in output:
            cannot_tell("no report for " + route)
        print(route + (": a check passes" if passes else ": none passes"), flush=True)
        shown += [route] * passes
conclude(shown, len(WITH_A_SUITE) + len(WITHOUT_A_SUITE))
