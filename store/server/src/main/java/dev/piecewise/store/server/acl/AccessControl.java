package dev.piecewise.store.server.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.server.command.AclRequest;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.resp.RespReply;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's users, which follow its topology. Any thread may call this. */
public final class AccessControl {
  private final Predicate<Bytes> isOperatorToken;
  private final CursorCipher cursors;
  private final boolean secure;
  private final Function<TopologyChange, CompletableFuture<Optional<ChangeOutcome>>> directory;
  private volatile UserTable table = UserTable.UNKNOWN;
  private volatile UserList listed = UserList.NONE;
  private boolean current;

  /**
   * @param secure whether a client must log in, whatever the default user is
   * @param directory gives a change's outcome, or nothing if none has come in time
   */
  public AccessControl(
      Predicate<Bytes> isOperatorToken,
      ClusterSecret secret,
      boolean secure,
      Function<TopologyChange, CompletableFuture<Optional<ChangeOutcome>>> directory) {
    this.isOperatorToken = isOperatorToken;
    this.cursors = new CursorCipher(secret);
    this.secure = secure;
    this.directory = directory;
  }

  /** That of a server with no directory, which has only the default user and the operator. */
  public static AccessControl withoutUsers(Predicate<Bytes> isOperatorToken) {
    var control =
        new AccessControl(
            isOperatorToken,
            ClusterSecret.draw(),
            false,
            _ -> CompletableFuture.completedFuture(Optional.empty()));
    control.learn(UserList.NONE, true);
    return control;
  }

  /**
   * Takes the users of a topology. A node's disk may have some that were deleted while it was down,
   * so nobody is let in until the topology is known to be no older than the node's start. Only a
   * cluster that is open to all is not made to wait for that.
   */
  public synchronized void learn(UserList users, boolean isCurrent) {
    current |= isCurrent;
    if (users.epoch() > listed.epoch() || !knowsUsers()) {
      listed = users.epoch() > listed.epoch() ? users : listed;
      boolean isOpen = !secure && listed.users().isEmpty();
      table = current || isOpen ? UserTable.of(listed, secure) : UserTable.UNKNOWN;
    }
  }

  public boolean knowsUsers() {
    return table != UserTable.UNKNOWN;
  }

  CursorCipher cursors() {
    return cursors;
  }

  UserTable table() {
    return table;
  }

  boolean isOperatorToken(Bytes password) {
    return isOperatorToken.test(password);
  }

  /**
   * Takes only what {@link ClientAccess} has let through.
   *
   * @param isOverdue whether the request arrived so long ago that its client may have given up. Any
   *     thread may ask
   */
  public CompletableFuture<RespReply> answer(AclRequest request, BooleanSupplier isOverdue) {
    return switch (request) {
      case AclRequest.Show what -> CompletableFuture.completedFuture(show(what));
      case AclRequest.Change(TopologyChange change) ->
          isOverdue.getAsBoolean()
              ? CompletableFuture.completedFuture(ErrorReplies.REFUSED)
              : change(change);
    };
  }

  private RespReply show(AclRequest.Show what) {
    if (!knowsUsers()) {
      return ErrorReplies.REFUSED;
    }
    return new RespReply.Array(
        table.users().stream()
            .map(what == AclRequest.Show.LIST ? User::describe : User::name)
            .<RespReply>map(text -> new RespReply.Bulk(Bytes.wrap(text.getBytes(ISO_8859_1))))
            .toList());
  }

  private CompletableFuture<RespReply> change(TopologyChange change) {
    Optional<String> mistake =
        change instanceof TopologyChange.SetUser set ? mistakeIn(set) : Optional.empty();
    return mistake.isPresent()
        ? CompletableFuture.completedFuture(RespReply.error(mistake.get()))
        : directory.apply(change).thenApply(AccessControl::replyTo);
  }

  private Optional<String> mistakeIn(TopologyChange.SetUser set) {
    User user = listed.find(set.name()).orElse(User.named(set.name(), 0));
    for (String rule : set.rules()) {
      String subject = rule.substring(1);
      if (rule.matches("[+-].*") && CommandRights.selectedBy(subject).isEmpty()) {
        return Optional.of(
            "Error in ACL SETUSER modifier '"
                + rule
                + "': Unknown command or category name in ACL");
      } else if (rule.startsWith("!") && !user.passwords().contains(subject)) {
        return Optional.of("The password you are trying to remove from the user does not exist");
      }
      user = user.with(List.of(rule));
    }
    boolean opens = user.name().equals(User.DEFAULT.name()) && user.enabled() && user.anyPassword();
    return Optional.of(
            "the default user must be off or have a password, unless nodes run with --insecure")
        .filter(_ -> secure && opens);
  }

  private static RespReply replyTo(Optional<ChangeOutcome> outcome) {
    return switch (outcome.orElse(null)) {
      case null -> ErrorReplies.IN_DOUBT;
      case ChangeOutcome.Done() -> RespReply.OK;
      case ChangeOutcome.UsersDeleted(int count) -> new RespReply.Count(count);
      default ->
          RespReply.error(
              "all users together may have " + (UserList.MOST_BYTES >> 10) + " KiB of rules");
    };
  }
}
