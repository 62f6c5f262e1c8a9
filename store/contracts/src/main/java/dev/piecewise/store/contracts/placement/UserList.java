package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The entry of a {@link Topology} that has the users whom an operator has set.
 *
 * @param epoch that of the topology in which this last changed
 * @param users in order of name
 */
public record UserList(long epoch, List<User> users) {
  public static final UserList NONE = new UserList(ShardMap.FOUNDING, List.of());

  /**
   * Of {@code ACL LIST}. Each change sends the whole list to every node, and the witness has it.
   */
  public static final int MOST_BYTES = 256 << 10;

  /** No client can set or see the entry of this name, so nodes keep a key in it. */
  public static final String RESERVED = "operator";

  public UserList {
    users = List.copyOf(users);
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
    boolean hasBeenOff = !before.enabled() || rules.contains("off");
    all.add(after.enabled() && hasBeenOff ? after.inEpoch(nextEpoch) : after);
    all.sort(Comparator.comparing(User::name));
    return new UserList(nextEpoch, all);
  }

  public UserList without(List<String> names, long nextEpoch) {
    return new UserList(
        nextEpoch, users.stream().filter(it -> !names.contains(it.name())).toList());
  }

  /** Turning a user off takes no room, nor does setting the default user as it was listed. */
  public boolean isTooLarge() {
    return users.stream()
            .filter(user -> !user.name().equals(RESERVED))
            .map(user -> user.with(List.of("on")).describe())
            .filter(line -> !line.equals(User.DEFAULT.describe()))
            .mapToLong(String::length)
            .sum()
        > MOST_BYTES;
  }
}
