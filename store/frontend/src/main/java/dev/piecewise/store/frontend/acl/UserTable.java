package dev.piecewise.store.frontend.acl;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.command.AclCommands;
import dev.piecewise.store.frontend.command.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The users and guards as one node has them at one time. Immutable. */
final class UserTable {
  /** That of a node which cannot tell yet who its users are. */
  static final UserTable UNKNOWN = new UserTable(List.of(), List.of());

  record Account(User user, Permissions permissions) {
    static final Account OPERATOR =
        new Account(User.named(AclCommands.OPERATOR, 0), Permissions.ALL);
  }

  private final Map<String, Account> accounts = new TreeMap<>();
  private final Guards guards;

  private UserTable(List<User> users, List<String> guards) {
    this.guards = Guards.of(guards);
    users.forEach(user -> accounts.put(user.name(), new Account(user, Permissions.of(user))));
  }

  /** A secure node takes a default user that has no password to be off. */
  static UserTable of(UserList listed, boolean secure) {
    User fallback = listed.find(User.DEFAULT.name()).orElseThrow();
    var users = new ArrayList<>(listed.users());
    users.removeIf(user -> user.name().equals(UserList.RESERVED));
    users.add(secure && fallback.anyPassword() ? fallback.with(List.of("off")) : fallback);
    return new UserTable(users, listed.guards());
  }

  Guards guards() {
    return guards;
  }

  Optional<Account> enabled(String name) {
    return Optional.ofNullable(accounts.get(name)).filter(it -> it.user().enabled());
  }

  /** Whom a client is taken for that has not logged in. */
  Optional<Account> anonymous() {
    return enabled(User.DEFAULT.name()).filter(it -> it.user().anyPassword());
  }

  /** Only hashes are compared, so the time that it takes says nothing of a password. */
  Optional<Account> logIn(String name, Bytes password) {
    String hash = AclCommands.hashOf(password);
    return enabled(name)
        .filter(it -> it.user().anyPassword() || it.user().passwords().contains(hash));
  }

  /** Whether a user who may use this id can credit keys that it cannot read. */
  boolean hasBlindWriterOf(Bytes id) {
    return accounts.values().stream()
        .map(Account::permissions)
        .anyMatch(it -> Glob.anyMatches(it.writable(), id) && !it.readsAllThatItWrites());
  }

  List<User> users() {
    return accounts.values().stream().map(Account::user).toList();
  }
}
