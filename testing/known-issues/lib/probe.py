"""Shared by the scripts here: compiles a small suite against the built tree, and runs the launcher on it.

Exit codes: 1 while the bug shows, 0 when it is gone, 2 if the script could not tell.
"""
import atexit, collections, glob, json, os, shutil, signal, subprocess, sys, tempfile, time

PROJECT = os.path.abspath(os.environ["PROJECT"])
FOLDER = tempfile.mkdtemp(prefix="checker", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
Ran = collections.namedtuple("Ran", "code out err seconds")  # code is None if it had to be killed

PRELUDE = """
import dev.piecewise.checker.*;
import dev.piecewise.machine.*;
import java.time.Duration;
import java.util.*;
import java.util.function.*;

public final class Probe implements Suite {
  static final Interface<Object> A = Interface.of("a", Object.class), B = Interface.of("b", Object.class);
  static final Search ALL = Search.exhaustive(Bounds.standard()), DEEP = Search.deep(Bounds.standard(), 200, 50);

  /** Sends its messages to the subject, and takes any answer. */
  record Sender(List<Object> messages) implements Machine<Object> {
    public void start(Context c) { messages.forEach(m -> c.send(A.at(0), m)); }
    public void receive(Object m, Context c) {}
  }
  static final class Idle implements Machine<Object> { public void receive(Object m, Context c) {} }
  static final class Fails implements Machine<Object> {
    public void receive(Object m, Context c) { Require.that(false, "it gets no message"); }
  }
  static Piece real(Supplier<Machine<Object>> made) { return Piece.real("subject").bind(_ -> made.get(), A).start(A.at(0)); }
  static Piece sending(Object... all) { return Piece.model("sender").bind(_ -> new Sender(List.of(all)), B).start(B.at(1)); }
  static Check check(String name, Supplier<Machine<Object>> made, Object... messages) {
    return Check.named("probe." + name).of(real(made)).within(sending(messages)).faults(Faults.reordering());
  }
"""


def cannot_tell(why):
    print("CANNOT TELL:", why)
    sys.exit(2)


sys.excepthook = lambda *failure: (sys.__excepthook__(*failure), cannot_tell("the script failed"))


def conclude(shown, cases):
    print(f"BUG in {len(shown)} of {cases} cases: " + "; ".join(shown) if shown else f"OK in all {cases} cases")
    sys.exit(1 if shown else 0)


def jdk(tool):
    for home in [os.environ.get("JAVA_HOME", "")] + glob.glob("/usr/lib/jvm/*"):
        if os.path.isfile(home + "/release") and 'JAVA_VERSION="25' in open(home + "/release").read():
            return f"{home}/bin/{tool}"
    cannot_tell("no JDK 25")


def suite(body):
    """Compiles the class Probe with this body, and lists it as a suite."""
    classes = FOLDER + "/classes"
    shutil.rmtree(classes, ignore_errors=True)
    os.makedirs(classes + "/META-INF/services")
    open(classes + "/META-INF/services/dev.piecewise.checker.Suite", "w").write("Probe\n")
    open(FOLDER + "/Probe.java", "w").write(PRELUDE + body + "}\n")
    if subprocess.run([jdk("javac"), "-g", "-cp", PROJECT + "/cli/target/lib/*", "-d", classes, FOLDER + "/Probe.java"]).returncode:
        cannot_tell("the probe does not compile")
    os.environ["PIECEWISE_CLASSPATH"] = classes


def piecewise(*words, limit=120, options="-Xmx2g"):
    began = time.monotonic()
    child = subprocess.Popen([PROJECT + "/piecewise", *map(str, words)], cwd=FOLDER, text=True, errors="replace", start_new_session=True,
                             stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={**os.environ, "PIECEWISE_JAVA_OPTIONS": options})
    try:
        out, err = child.communicate(timeout=limit)
        return Ran(child.returncode, out, err, time.monotonic() - began)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        return Ran(None, *child.communicate(), time.monotonic() - began)


def results(ran):
    """The checks of a run with --json, by name. Empty if it printed no report."""
    try:
        return {each["name"].removeprefix("probe."): each for each in json.loads(ran.out)["checks"]}
    except ValueError:
        return {}


def check(*words, **how):
    ran = piecewise("check", "--json", "--no-diagnosis", *words, **how)
    return ran, results(ran)


def passed(result):
    return result is not None and result["result"] in ("exhausted", "sampled", "remembered")


def recurs(trace, **how):
    return "The violation recurs." in piecewise("replay", trace, **how).out
