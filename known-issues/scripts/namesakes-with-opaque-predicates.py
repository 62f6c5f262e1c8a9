"""A plan rests on a failing check that no suite lists. Its listed namesake differs only inside a predicate that the JDK made."""
from probe import *

suite("""
  static Check holding(boolean holds) { return check("it", Idle::new, 1).invariant("it holds", Predicate.not(_ -> !holds)); }
  public List<Check> checks() { return List.of(holding(true)); }
  public List<Plan> plans() {
    Check failing = holding(false);
    return List.of(Plan.named("probe.plan").about(failing.surrounding(failing.subject())).by(failing));
  }
""")
ran = piecewise("check", "probe.plan", "--all")
print(ran.out.strip(), ran.err.strip())
if ran.code not in (0, 1) and "Rename one" not in ran.out + ran.err:
    cannot_tell("the plan was refused for another reason")
conclude(["the plan is printed as proven"] * (ran.code == 0), 1)
