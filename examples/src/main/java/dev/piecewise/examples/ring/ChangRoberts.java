package dev.piecewise.examples.ring;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chang and Roberts' election on a ring: the smallest id among the initiators wins. The TLA+
 * examples count 137 states for three nodes, over all eight sets of initiators.
 */
public final class ChangRoberts implements Suite {
  private static final int NODES = 3;
  private static final Interface<Integer> NODE = Interface.of("node", Integer.class);

  private enum Role {
    CANDIDATE,
    LOST,
    WON
  }

  private static final class Node implements Machine<Integer> {
    private Role role;

    Node(boolean initiator) {
      role = initiator ? Role.CANDIDATE : Role.LOST;
    }

    @Override
    public void start(Context context) {
      if (role == Role.CANDIDATE) {
        pass(context.self().node(), context);
      }
    }

    @Override
    public void receive(Integer id, Context context) {
      if (role == Role.LOST || id < context.self().node()) {
        role = Role.LOST;
        pass(id, context);
      } else if (id == context.self().node()) {
        role = Role.WON;
      }
    }

    private static void pass(int id, Context context) {
      context.send(NODE.at((context.self().node() + 1) % NODES), id);
    }
  }

  /** One check for each set of initiators. */
  @Override
  public List<Check> checks() {
    return IntStream.range(0, 1 << NODES).mapToObj(ChangRoberts::check).toList();
  }

  private static Check check(int initiators) {
    Piece ring =
        Piece.real("ring")
            .bind(self -> new Node((initiators >> self.node() & 1) == 1), NODE)
            .start(IntStream.range(0, NODES).mapToObj(NODE::at).toArray(Ref<?>[]::new));
    return Check.named("examples.chang-roberts." + initiators)
        .of(ring)
        .faults(Faults.reordering())
        .invariant("at most one node wins", view -> winners(view) <= 1)
        .finishes("someone wins if anyone stood", view -> winners(view) == Math.min(initiators, 1))
        .onRequest();
  }

  private static long winners(View view) {
    return view.all(Node.class).stream().filter(node -> node.role == Role.WON).count();
  }
}
