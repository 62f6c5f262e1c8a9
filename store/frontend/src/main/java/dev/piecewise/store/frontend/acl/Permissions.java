package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.command.KeyUse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A {@link User}'s rules for commands and keys, in the form in which requests are judged. */
record Permissions(Set<String> commands, List<Glob> readable, List<Glob> writable) {
  static final Permissions ALL = of(User.DEFAULT);

  static Permissions of(User user) {
    var commands = new HashSet<String>();
    for (String name : CommandRights.all()) {
      if (CommandRights.needOf(name).orElseThrow() == CommandRights.Need.OWN_SESSION) {
        commands.add(name);
      }
    }
    // That can only be the first rule, and leaves a user its own session.
    for (String rule : user.commands().stream().filter(it -> !it.equals("-@all")).toList()) {
      List<String> names = CommandRights.selectedBy(rule.substring(1)).orElse(List.of());
      names.forEach(rule.startsWith("+") ? commands::add : commands::remove);
    }
    return new Permissions(commands, globsOf(user, "%W"), globsOf(user, "%R"));
  }

  private static List<Glob> globsOf(User user, String otherKind) {
    return user.keys().stream()
        .filter(rule -> !rule.startsWith(otherKind))
        .map(rule -> rule.substring(rule.indexOf('~') + 1))
        .map(pattern -> new Glob(Bytes.wrap(pattern.getBytes(ISO_8859_1))))
        .toList();
  }

  boolean allows(KeyUse use) {
    return (!use.reads() || Glob.anyMatches(readable, use.key()))
        && (!use.writes() || Glob.anyMatches(writable, use.key()));
  }

  boolean readsAll() {
    return readable.contains(Glob.EVERYTHING);
  }

  boolean writesAll() {
    return writable.contains(Glob.EVERYTHING);
  }

  /** Patterns are compared as texts, so it errs towards false. */
  private boolean readsAllOf(List<Glob> patterns) {
    return readsAll() || readable.containsAll(patterns);
  }

  boolean readsAllThatItWrites() {
    return readsAllOf(writable);
  }

  boolean includes(Permissions other) {
    return commands.containsAll(other.commands)
        && readsAllOf(other.readable)
        && (writesAll() || writable.containsAll(other.writable));
  }
}
