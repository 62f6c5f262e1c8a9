"""A till on a real node that records, its model, and the checker's half of `conform` as conform.md describes it."""
import socket, subprocess
from own_suite import Project, end

SOURCE = """import dev.piecewise.checker.conform.*;
import dev.piecewise.runtime.*;
import dev.piecewise.runtime.codec.*;
import dev.piecewise.runtime.record.*;
import java.nio.file.*;
public class Checks implements Suite {
  record Add() {}
  record Total(int number) {}
  static final Interface<Add> TILL = Interface.of("till", Add.class);
  static final Interface<Total> SHOPPER = Interface.of("shopper", Total.class);
  static final Codec CODEC = Codec.of(List.of(TILL, SHOPPER), List.of());
  static final Bytes KEY = Bytes.of("total");

  /** Counts on disk, and answers once that is durable. At the wrong number, if it is given one, it skips. */
  static class Till implements Machine<Add> {
    final int wrong;
    Till(int wrong) { this.wrong = wrong; }
    public void receive(Add add, Context context) {
      int total = 1 + (context.disk().get(KEY) instanceof Integer stored ? stored : 0);
      total += total == wrong ? 1 : 0;
      context.disk().put(KEY, total);
      context.disk().sync(new Total(total));
    }
    public void remind(Object total, Context context) { context.send(SHOPPER.at(0), (Total) total); }
  }
  static class Shopper implements Machine<Total> {
    int left;
    Shopper(int adds) { left = adds; }
    public void start(Context context) { context.send(TILL.at(0), new Add()); }
    public void receive(Total total, Context context) { if (--left > 0) start(context); }
  }
  /** It takes each input silently, and answers in a step of its own. */
  static class TillModel implements SharedModel<Add> {
    int waiting, total;
    FIELD
    public void receive(Add add, Context context) { waiting++; }
    public void offer(Actions actions) {
      if (waiting > 0) actions.will("add", step -> { waiting--; step.send(SHOPPER.at(0), new Total(++total)); });
    }
    public void crashed(int node, Crash crash) { waiting = 0; }
  }

  public List<Check> checks() {
    return List.of(Check.named("till").of(Piece.real("till").bind(_ -> new Till(0), TILL).start(TILL.at(0)))
        .refines(Piece.model("till model").share(TillModel::new, List.of(TILL.at(0))))
        .within(Piece.model("shopper").bind(_ -> new Shopper(3), SHOPPER).start(SHOPPER.at(0)))
        .faults(Faults.reordering().crashing(Crash.INTACT_DISK)).search(Search.exhaustive(Bounds.standard().crashes(3))));
  }

  public static void main(String[] words) throws Exception {
    if (words[0].equals("node")) serve(Integer.parseInt(words[1]), Integer.parseInt(words[2]), Integer.parseInt(words[3]));
    else conform();
  }

  static void serve(int port, int adds, int wrong) throws Exception {
    var settings = new NodeSettings("shop", 0, Path.of("data"), Map.of(0, new java.net.InetSocketAddress("127.0.0.1", port)))
        .recording(new RecordingScope(Path.of("recording"), "all",
            machine -> Optional.of(new RecordingScope.Watch("till", _ -> true, false)).filter(_ -> machine.face().equals(TILL)), 1L << 28));
    var node = Node.open(settings, CODEC, List.of(
        MachineBinding.of(_ -> new Till(wrong), TILL).storing(StorageKind.SHARED_LOG), MachineBinding.of(_ -> new Shopper(adds), SHOPPER)));
    node.start(List.of(TILL.at(0), SHOPPER.at(0)));
    while (node.inspect(SHOPPER.at(0), Shopper.class, it -> it.left).get() > Math.max(0, adds - 400)) Thread.sleep(5);
    System.out.println("served");
    Thread.sleep(60_000);
    System.exit(0);
  }

  static void conform() throws Exception {
    var recording = new Recording(List.of(Path.of("recording")), CODEC);
    RecordingPartition all = (_, sink) -> {
      var follower = new SearchingValidator("till", new Boundary(TILL, List.of(TILL, SHOPPER)), new TillModel());
      try {
        recording.read(_ -> true, it -> sink.test(follower,
            new RecordedStep(it.stamp(), it.machine(), RecordedStep.Kind.valueOf(it.kind().name()), it.to(), it.message(), it.bytes())));
      } catch (RecordingGap gap) {
        throw new ValidationInconclusive(gap.getMessage());
      }
    };
    var findings = new Conformance(Path.of("scratch"), Path.of("excerpts")).check(List.of(all));
    findings.forEach(it -> System.out.println(it.messages() + " messages explained. " + it.detail()));
    System.out.println(Conformance.verdictOf(findings));
  }
}
"""


class Till(Project):
    def __init__(self, field=""):
        super().__init__(SOURCE.replace("FIELD", field))
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.port = probe.getsockname()[1]

    def life(self, adds, wrong=0):
        """Runs the node, and kills it once 400 adds, or all of them, are answered."""
        node = subprocess.Popen(self.java("shop.Checks", "node", self.port, adds, wrong), cwd=self.work, stdout=subprocess.PIPE, text=True)
        try: served = any(line == "served\n" for line in node.stdout)
        finally: node.kill(); node.wait()
        if not served: end(2, "the node did not serve")

    def conform(self):
        """PASS, FAIL or INCONCLUSIVE, or else None, and all that was printed."""
        done = subprocess.run(self.java("shop.Checks", "conform"), cwd=self.work, capture_output=True, text=True, timeout=200)
        print(done.stdout + "\n".join(line[:250] for line in done.stderr.splitlines() if not line.startswith(("WARNING", "\t")))[:1500], flush=True)
        return done.stdout.split()[-1] if done.returncode == 0 else None, done.stdout + done.stderr
