"""An edit makes a check's goal unreachable. The gate, which passed before it, must not pass again."""
import json, os, shutil, subprocess, sys, tempfile
from pathlib import Path

SUITE = """
package shop.till;
import dev.piecewise.checker.*;
import dev.piecewise.machine.*;
import java.net.*;
import java.util.*;
public class Checks implements Suite {
  static final Interface<Object> FACE = Interface.of("till", Object.class);
  static class Till implements Machine<Object> {
    public void receive(Object message, Context context) {}
    public void start(Context context) {
      if (context.choose(3) == REFUND) context.mark("a refund");
    }
  }
  static Check of(String name) {
    return Check.named(name).of(Piece.real("till").bind(_ -> new Till(), FACE).start(FACE.at(0)));
  }
  public List<Check> checks() {
    return List.of(of("a"), of("b"), of("long").reachesMark("a refund").search(Search.deep(Bounds.standard(), 1L << 30, 5)));
  }
  /** Runs a verb without the store's suites, whose gate takes a minute. */
  public static void main(String[] arguments) {
    URL[] own = {Checks.class.getProtectionDomain().getCodeSource().getLocation()};
    Thread.currentThread().setContextClassLoader(new URLClassLoader(own) {
      public Enumeration<URL> getResources(String name) throws java.io.IOException {
        return name.endsWith(Suite.class.getName()) ? findResources(name) : super.getResources(name);
      }
    });
    dev.piecewise.cli.Piecewise.main(arguments);
  }
}
"""
CLI = Path(os.environ["PROJECT"], "cli/target").resolve()
JDK = Path(os.environ.get("JAVA_HOME") or Path(shutil.which("javac")).resolve().parents[1], "bin")


def end(code, text):
    print(("PASS: ", "BUG: ", "CANNOT TELL: ")[code] + text)
    sys.exit(code)


def gate(work, refund):
    path = f"{work}/classes:{CLI}/classes:{CLI}/lib/*"
    services = work / "classes/META-INF/services"
    services.mkdir(parents=True, exist_ok=True)
    (services / "dev.piecewise.checker.Suite").write_text("shop.till.Checks\n")
    (work / "Checks.java").write_text(SUITE.replace("REFUND", str(refund)))
    subprocess.run([JDK / "javac", "-g", "-proc:none", "-cp", path, "-d", "classes", "Checks.java"], cwd=work, check=True)
    done = subprocess.run([JDK / "java", "-ea", "-Xmx2g", "-XX:+EnableDynamicAgentLoading", "-cp", path, "shop.till.Checks",
                           "check", "--json", "--threads", "2", "--time", "12s"], cwd=work, stdout=subprocess.PIPE)
    return json.loads(done.stdout)


with tempfile.TemporaryDirectory(dir=os.environ.get("WORK")) as folder:
    before = gate(Path(folder), 2)
    if before["verdict"] != "pass" or any(check["partial"] for check in before["checks"]):
        end(2, "the gate does not reach every goal before the edit")
    after = gate(Path(folder), 3)
    if after["verdict"] == "pass":
        end(1, "the gate passes an edit after which no run can reach a goal")
    end(0, "the gate's verdict is " + after["verdict"])
