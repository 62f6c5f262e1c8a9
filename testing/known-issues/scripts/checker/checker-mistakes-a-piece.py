"""A till takes only the constant `Price.FREE` for free, and wants any other price to be positive. A `main` method uses the checker on it.

`equal` (B2277): a plan about a till with `new Price(0)` must be refused with a check of one with `FREE`. That is fixed.
`twice` (B2276): a sound plan is accepted, and then refused, since its check was built before the agent loaded. `control` loads the agent first.
`copied` (B2279): the right till is checked without a suite, and is inconclusive, since the second JVM gets a copy of `FREE`.
`control` after `equal` or `copied` makes the till compare with `equals`.
"""
import subprocess, sys
from own_suite import Project, end

case, control = sys.argv[1], "control" in sys.argv
project = Project("""
public class Checks implements Suite {
  static final Interface<Object> TILL = Interface.of("till", Object.class);
  static final class Price {
    static final Price FREE = new Price(0);
    final int cents;
    Price(int cents) { this.cents = cents; }
    public boolean equals(Object other) { return other instanceof Price that && that.cents == cents; }
    public int hashCode() { return cents; }
  }
  record Till(Price price) implements Machine<Object> {
    public void start(Context context) { Require.that(IS_FREE || price.cents > 0, "it charges something"); }
    public void receive(Object message, Context context) {}
  }
  static Piece till(Price price) { return Piece.real("till").bind(_ -> new Till(price), TILL).start(TILL.at(0)); }
  static Check of(String name, Price price) { return Check.named(name).of(till(price)); }
  public List<Check> checks() { return List.of(of("till.free", Price.FREE), of("till.whole", new Price(0))); }
}
class Main {
  static void verify(Checks.Price price, Check check) {
    try {
      Plan.named("shop").about(Checks.till(price)).by(check).verify();
      System.out.println("accepted");
    } catch (CompositionError refusal) {
      System.out.println("refused");
    }
  }
  public static void main(String[] words) {
    if (words[1].equals("True")) Checks.of("first", new Checks.Price(1)).run();
    Check free = words[0].equals("copied") ? Check.named("free").of(Checks.till(Checks.Price.FREE)) : Checks.of("free", Checks.Price.FREE);
    switch (words[0]) {
      case "equal" -> verify(new Checks.Price(0), free);
      case "twice" -> { verify(Checks.Price.FREE, free); verify(Checks.Price.FREE, free); }
      default -> System.out.println(free.run().verdict());
    }
  }
}
""".replace("IS_FREE", "price.equals(Price.FREE)" if control and case != "twice" else "price == Price.FREE"))
done = subprocess.run(project.java("-XX:+EnableDynamicAgentLoading", "shop.Main", case, control and case == "twice"),
                      cwd=project.work, capture_output=True, text=True, timeout=100)
if done.returncode: end(2, "the program failed: " + done.stderr[-500:])
said = done.stdout.split()
if case == "twice": end(int(said != ["accepted", "accepted"]), "the same plan is " + ", and then ".join(said))
if case == "copied": end(int(said != ["EXHAUSTED"]), "the verdict on right code is " + said[-1])
part, whole = (project.check(name)["verdict"] for name in ("till.free", "till.whole"))
end(int(said == ["accepted"] and part == "pass" and whole != "pass"), f"the plan is {said[-1]}, its check says {part}, and the whole {whole}")
