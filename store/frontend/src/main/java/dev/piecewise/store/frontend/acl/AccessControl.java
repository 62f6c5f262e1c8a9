package dev.piecewise.store.frontend.acl;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** A node's users, by which it judges its clients. Any thread may call this. */
public final class AccessControl {
  /** See {@link #answer}. */
  public record OperatorCall(AclRequest request, ConnectionFences.Choice fence) {}

  private final Predicate<Bytes> isOperatorToken;
  private final boolean secure;
  private final Function<OperatorCall, CompletableFuture<RespReply>> service;
  private volatile UserTable table = UserTable.UNKNOWN;
  private volatile Optional<CursorCipher> cursors = Optional.empty();
  private UserList listed = UserList.NONE;
  private boolean current;

  /**
   * @param secure whether a client must log in, whatever the default user is
   * @param service see {@link AclService#answer}
   */
  public AccessControl(
      Predicate<Bytes> isOperatorToken,
      boolean secure,
      Function<OperatorCall, CompletableFuture<RespReply>> service) {
    this.isOperatorToken = isOperatorToken;

    this.secure = secure;
    this.service = service;
  }

  /** That of a server with no directory, which has only the default user and the operator. */
  public static AccessControl withoutUsers(Predicate<Bytes> isOperatorToken) {
    var control =
        new AccessControl(
            isOperatorToken, false, _ -> CompletableFuture.completedFuture(ErrorReplies.REFUSED));
    control.learn(UserList.NONE, true);
    return control;
  }

  /**
   * Takes the users of a topology. They may have changed while the node was down, and its disk may
   * even be from before the first. So nobody is let in until the topology is known to be no older
   * than the node's start.
   */
  public synchronized void learn(UserList users, boolean isCurrent) {
    current |= isCurrent;
    if (users.epoch() > listed.epoch() || !knowsUsers()) {
      listed = users.epoch() > listed.epoch() ? users : listed;
      CursorKey.in(listed).ifPresent(key -> cursors = Optional.of(new CursorCipher(key)));
      table = current ? UserTable.of(listed, secure) : UserTable.UNKNOWN;
    }
  }

  public synchronized boolean hasCursorKey() {
    return listed.find(UserList.RESERVED).isPresent();
  }

  public synchronized boolean hasUsers() {
    return !listed.users().isEmpty();
  }

  public boolean knowsUsers() {
    return table != UserTable.UNKNOWN;
  }

  /**
   * Whether a client must log in to read and write every key.
   *
   * @throws IllegalArgumentException if the node cannot tell yet
   */
  public boolean needsLogins() {
    requireKnown();
    return table
        .anonymous()
        .map(UserTable.Account::permissions)
        .filter(it -> it.readsAll() && it.writesAll())
        .filter(it -> it.commands().containsAll(List.of("get", "set", "txn")))
        .isEmpty();
  }

  /**
   * Those that are in force here.
   *
   * @throws IllegalArgumentException if the node cannot tell yet
   */
  public synchronized GuardList guards() {
    requireKnown();
    return new GuardList(listed.epoch(), listed.guards());
  }

  private void requireKnown() {
    if (!knowsUsers()) {
      throw new IllegalArgumentException("this node has yet to learn the cluster's users");
    }
  }

  /** Empty until the {@link CursorKey} has been drawn. */
  Optional<CursorCipher> cursors() {
    return cursors;
  }

  UserTable table() {
    return table;
  }

  boolean isOperatorToken(Bytes password) {
    return isOperatorToken.test(password);
  }

  /** Takes only what {@link ClientAccess} has let through. */
  public CompletableFuture<RespReply> answer(AclRequest request, ConnectionFences.Choice fence) {
    return service.apply(new OperatorCall(request, fence));
  }
}
