package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The entry of a {@link Topology} that has the users and the guards that an operator has set.
 *
 * @param epoch that of the topology in which this last changed
 * @param users in order of name
 * @param guards patterns of the keys that only a TXN may write, in order. Each character stands for
 *     one byte
 */
public record UserList(long epoch, List<User> users, List<String> guards) {
  public static final UserList NONE = new UserList(ShardMap.FOUNDING, List.of(), List.of());

  /** Each key of each plain write is tried against them all. */
  public static final int MOST_GUARDS = 64;

  /**
   * Of {@code ACL LIST}. Each change sends the whole list to every node, and the witness has it.
   */
  public static final int MOST_BYTES = 256 << 10;

  /** No client can set or see the entry of this name, so nodes keep a key in it. */
  public static final String RESERVED = "operator";

  /**
   * What the rule {@code reset} stands for. The first word marks the {@code off} as a part of it.
   */
  public static final List<String> RESET =
      List.of("reset", "off", "resetpass", "resetkeys", "-@all");

  public UserList {
    users = List.copyOf(users);
    guards = guards.stream().distinct().sorted().toList();
  }

  /** The default user is always found. */
  public Optional<User> find(String name) {
    return Stream.concat(users.stream(), Stream.of(User.DEFAULT))
        .filter(user -> user.name().equals(name))
        .findFirst();
  }

  public UserList with(String name, List<String> rules, long nextEpoch) {
    var all = new ArrayList<>(without(List.of(name), nextEpoch).users);
    User before = find(name).orElse(User.named(name, nextEpoch));
    User after = before.with(rules);
    all.add(after.enabled() && endsLogins(before, rules, after) ? after.inEpoch(nextEpoch) : after);
    all.sort(Comparator.comparing(User::name));
    return new UserList(nextEpoch, all, guards);
  }

  private static boolean endsLogins(User before, List<String> rules, User after) {
    int resets = Collections.frequency(rules, "reset");
    return !before.enabled()
        || Collections.frequency(rules, "off") > resets
        || (resets > 0 && !after.acceptsPasswordsOf(before));
  }

  public UserList without(List<String> names, long nextEpoch) {
    return new UserList(
        nextEpoch, users.stream().filter(it -> !names.contains(it.name())).toList(), guards);
  }

  public UserList withGuards(List<String> patterns, long nextEpoch) {
    return new UserList(nextEpoch, users, patterns);
  }

  public boolean isTooLarge() {
    return users.stream().mapToLong(UserList::bytesOf).sum() > MOST_BYTES;
  }

  /**
   * No revocation takes room, and the default user counts only for what it has grown by. A user can
   * have few rules that take commands away, since each names another command or category.
   */
  private static long bytesOf(User user) {
    if (user.name().equals(RESERVED)) {
      return 0;
    }
    long bytes = user.with(List.of("on")).describe().length();
    for (String rule : user.commands()) {
      bytes -= rule.startsWith("-") && !rule.equals("-@all") ? rule.length() + 1 : 0;
    }
    boolean isDefault = user.name().equals(User.DEFAULT.name());
    return isDefault ? Math.max(0, bytes - User.DEFAULT.describe().length()) : bytes;
  }
}
