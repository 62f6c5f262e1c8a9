package dev.piecewise.store.placement;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.UserList;
import java.util.Optional;

/** What a {@link UserReplica} hears and says. */
public final class UserProtocol {
  public static final Interface<ToReplica> REPLICA = Interface.of("user replica", ToReplica.class);
  public static final Interface<ToClient> CLIENT = Interface.of("user client", ToClient.class);

  private UserProtocol() {}

  public static Ref<ToReplica> replicaAt(int node) {
    return REPLICA.at(node, "users");
  }

  public sealed interface ToReplica {}

  public sealed interface ToClient {}

  /** From its own node, as that starts. */
  public record Enable(Ref<ToClient> client) implements ToReplica {}

  /** From the directory on its own node, which gets {@link DirectoryProtocol.RecallUsers}. */
  public record QueryLatest() implements ToReplica {}

  /**
   * From the client, which asks again if no reply comes.
   *
   * @param number never used for a read that began earlier
   * @param change the id of a request whose outcome is wanted
   */
  public record Read(long number, Optional<Long> change) implements ToReplica {}

  /**
   * What the directory had logged at some time after the read began.
   *
   * @param fence for a change that is judged by these users
   * @param unwitnessed the change's outcome, if it is logged and the witness is out of reach
   */
  public record ReadReply(
      long number, UserList users, long fence, Optional<ChangeOutcome> unwitnessed)
      implements ToReplica, ToClient {}

  /**
   * Users that the directory has logged. They hold at once, whether or not the witness has them.
   */
  public record Logged(UserList users) implements ToReplica, ToClient {}

  /**
   * The epochs of a node's users.
   *
   * @param committed of those in its topology
   * @param latest of those by which it lets clients in
   */
  public record Digest(int node, long committed, long latest, boolean wantsReply)
      implements ToReplica {}
}
