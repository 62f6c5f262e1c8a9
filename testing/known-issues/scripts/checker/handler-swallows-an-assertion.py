"""B2194. A handler's `catch (RuntimeException e)` swallows a failed Require.that, and the check is exhausted.

`control` catches only the NumberFormatException that was meant.
"""
import sys
from own_suite import Project, end, results

SOURCE = """
public class Checks implements Suite {
  static final Interface<String> FACE = Interface.of("till", String.class);
  static class Till implements Machine<String> {
    int stock = 1, malformed;
    public void start(Context context) { context.send(FACE.at(0), "1"); context.send(FACE.at(0), "1"); }
    public void receive(String order, Context context) {
      try {
        stock -= Integer.parseInt(order); // The bug: it does not look at the stock.
        Require.that(stock >= 0, "the last item is sold once");
      } catch (CAUGHT e) {
        malformed++;
      }
    }
  }
  public List<Check> checks() { return List.of(Check.named("till").of(Piece.real("till").bind(_ -> new Till(), FACE).start(FACE.at(0)))); }
}
"""
got = Project(SOURCE.replace("CAUGHT", "NumberFormatException" if "control" in sys.argv else "RuntimeException")).check("till")
end(int(got["exit"] == 0), "the only run breaks an assertion, and the check is " + results(got)[0])
