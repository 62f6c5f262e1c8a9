package dev.piecewise.store.identity.lease;

import dev.piecewise.machine.Interface;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.List;

/** What passes between a {@link NodeIdentity} and the process that hosts it. All of it is local. */
public final class IdentityControl {
  public static final Interface<Command> CONTROL = Interface.of("identity control", Command.class);
  public static final Interface<Notice> HOST = Interface.of("identity host", Notice.class);

  private IdentityControl() {}

  public sealed interface Command {}

  /** The node has stored these. */
  public record InGeneration(long current, List<Long> pending) implements Command {
    public InGeneration {
      pending = List.copyOf(pending);
    }
  }

  /** An operator has loaded new witnesses. A set that is not newer is ignored. */
  public record UseSet(WitnessSet set) implements Command {}

  /** The lease has ended early, as after a step of the wall clock. */
  public record RenewNow() implements Command {}

  /** The node has sent its last acknowledgement. Its next start need not wait for this lease. */
  public record Stop() implements Command {}

  public sealed interface Notice permits IdentityStatus, GenerationFound {}

  /** A quorum has this generation, which is later than the node's. */
  public record GenerationFound(long generation) implements Notice {}
}
