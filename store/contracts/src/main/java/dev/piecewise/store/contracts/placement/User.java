package dev.piecewise.store.contracts.placement;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * One of Redis's users. In its texts, each character stands for one byte.
 *
 * @param since the epoch in which it was made or its logins were last ended. No login from before
 *     counts
 * @param passwords the SHA-256 of each, in hexadecimal
 * @param keys rules such as {@code ~cards:*} and {@code %R~rates:*}
 * @param commands rules such as {@code +@read} and {@code -del}, which apply in this order
 */
public record User(
    String name,
    long since,
    boolean enabled,
    boolean anyPassword,
    List<String> passwords,
    List<String> keys,
    List<String> commands) {
  /** Whom a client is taken for until it logs in, as long as no operator has changed that user. */
  public static final User DEFAULT =
      new User("default", 0, true, true, List.of(), List.of("~*"), List.of("+@all"));

  public User {
    passwords = List.copyOf(passwords);
    keys = List.copyOf(keys);
    commands = List.copyOf(commands);
  }

  /** One that is off, and may do nothing. */
  public static User named(String name, long since) {
    return new User(name, since, false, false, List.of(), List.of(), List.of());
  }

  /** Takes rules of {@code ACL SETUSER} that have no aliases, and only hashes of passwords. */
  public User with(List<String> rules) {
    boolean on = enabled;
    boolean open = anyPassword;
    var hashes = new LinkedHashSet<>(passwords);
    var patterns = new LinkedHashSet<>(keys);
    var rights = new LinkedHashSet<>(commands);
    for (String rule : rules) {
      if (rule.equals("on") || rule.equals("off")) {
        on = rule.equals("on");
      } else if (rule.equals("nopass") || rule.equals("resetpass")) {
        open = rule.equals("nopass");
        hashes.clear();
      } else if (rule.equals("resetkeys")) {
        patterns.clear();
      } else if (rule.startsWith("#")) {
        open = false;
        hashes.addLast(rule.substring(1));
      } else if (rule.startsWith("!")) {
        hashes.remove(rule.substring(1));
      } else if (rule.startsWith("~") || rule.startsWith("%")) {
        patterns.addLast(rule);
      } else if (rule.equals("+@all") || rule.equals("-@all")) {
        rights = new LinkedHashSet<>(List.of(rule));
      } else if (rule.startsWith("+") || rule.startsWith("-")) {
        rights.addLast(rule);
      }
    }
    return new User(
        name, since, on, open, List.copyOf(hashes), List.copyOf(patterns), List.copyOf(rights));
  }

  boolean acceptsPasswordsOf(User other) {
    return anyPassword || (!other.anyPassword && passwords.containsAll(other.passwords));
  }

  User inEpoch(long epoch) {
    return new User(name, epoch, enabled, anyPassword, passwords, keys, commands);
  }

  /** Its line of {@code ACL LIST}. */
  public String describe() {
    var words = new ArrayList<>(List.of("user", name, enabled ? "on" : "off"));
    if (anyPassword) {
      words.add("nopass");
    }
    passwords.forEach(hash -> words.add("#" + hash));
    words.addAll(keys);
    if (commands.isEmpty() || !commands.getFirst().endsWith("@all")) {
      words.add("-@all");
    }
    words.addAll(commands);
    return String.join(" ", words);
  }
}
