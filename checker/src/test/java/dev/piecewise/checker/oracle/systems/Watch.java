package dev.piecewise.checker.oracle.systems;

import dev.piecewise.machine.Ref;
import java.util.List;

/**
 * The description of a monitor. It counts its way through a forbidden sequence of sights, and
 * starts again when it sees its pardon.
 *
 * @param part the index of the part that it is attached to, or {@link #WHOLE}
 * @param insider whether it is attached before that part hides anything
 */
public record Watch(int part, boolean insider, List<String> forbidden, String pardon) {
  public static final int WHOLE = -1;

  public static String sent(Ref<?> to, Trigger kind) {
    return "sent " + kind + " to " + to.face();
  }

  public static String delivered(Ref<?> to, Trigger kind) {
    return "delivered " + kind + " to " + to.face();
  }

  public static String created(Ref<?> machine) {
    return "created " + machine.face();
  }

  public static String crashed(int node) {
    return "crashed " + node;
  }

  public int after(int count, String sight) {
    if (isBroken(count)) {
      return count;
    }
    if (forbidden.get(count).equals(sight)) {
      return count + 1;
    }
    return pardon.equals(sight) ? 0 : count;
  }

  public boolean isBroken(int count) {
    return count == forbidden.size();
  }
}
