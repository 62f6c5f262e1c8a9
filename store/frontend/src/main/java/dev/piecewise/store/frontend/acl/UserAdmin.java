package dev.piecewise.store.frontend.acl;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.acl.AclReport.State;
import dev.piecewise.store.frontend.command.AclCommands;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.placement.UserProtocol.ReadReply;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The steps by which an operator lists and changes users and guards. All go by the directory, and
 * never by this node's copy. A change is checked against the users as they are, and then applied
 * behind the fence of that check. Each step blocks for a moment, and may be repeated at any node.
 *
 * @param secure whether a client of this node must log in, whatever the default user is
 */
public record UserAdmin(UserDirectory directory, boolean secure) {
  public static final String OPEN_DEFAULT =
      "the default user must be off or have a password, unless nodes run with --insecure";

  private static final int MOST_PATTERN_BYTES = 256;

  AclReport show(AclRequest.Show what) {
    return afterReading(
        read ->
            new AclReport(
                State.DONE,
                UserTable.of(read.users(), secure).users().stream()
                    .map(what == AclRequest.Show.LIST ? User::describe : User::name)
                    .toList()));
  }

  /** The first line is the epoch of the list. */
  AclReport showGuards() {
    return afterReading(
        read ->
            new AclReport(
                State.DONE,
                Stream.concat(
                        Stream.of(Long.toString(read.users().epoch())),
                        read.users().guards().stream())
                    .toList()));
  }

  AclReport check(TopologyChange.OfUsers change) {
    return afterReading(
        read ->
            mistakeIn(change, read.users())
                .map(mistake -> AclReport.of(State.MISTAKEN, mistake))
                .orElse(AclReport.of(State.DONE, Long.toString(read.fence()))));
  }

  AclReport apply(long id, TopologyChange.Fenced change) {
    Optional<ChangeOutcome> outcome = directory.submit(id, change);
    // This also puts the change in force here, should the node have missed the directory's news.
    Optional<ChangeOutcome> unwitnessed =
        directory.read(Optional.of(id)).flatMap(ReadReply::unwitnessed);
    return outcome
        .map(it -> reportOf(it, State.DONE))
        .or(() -> unwitnessed.map(it -> reportOf(it, State.UNWITNESSED)))
        .orElse(AclReport.of(State.PENDING));
  }

  private AclReport afterReading(Function<ReadReply, AclReport> step) {
    return directory.read(Optional.empty()).map(step).orElse(AclReport.of(State.PENDING));
  }

  private Optional<String> mistakeIn(TopologyChange.OfUsers change, UserList users) {
    if (change instanceof TopologyChange.SetGuard(String pattern, boolean guarded)) {
      return mistakeInGuard(pattern, guarded, users);
    }
    if (!(change instanceof TopologyChange.SetUser(String name, var rules))) {
      return Optional.empty();
    }
    User before = users.find(name).orElse(User.named(name, 0));
    var passwords = new HashSet<>(before.passwords());
    for (String rule : rules) {
      String subject = rule.substring(1);
      if (rule.matches("[+-].*") && CommandRights.selectedBy(subject).isEmpty()) {
        return Optional.of(
            "Error in ACL SETUSER modifier '"
                + rule
                + "': Unknown command or category name in ACL");
      } else if (rule.startsWith("!") && !passwords.remove(subject)) {
        return Optional.of("The password you are trying to remove from the user does not exist");
      } else if (rule.startsWith("#")) {
        passwords.add(subject);
      } else if (rule.equals("nopass") || rule.equals("resetpass")) {
        passwords.clear();
      }
    }
    User after = before.with(rules);
    boolean opens = name.equals(User.DEFAULT.name()) && after.enabled() && after.anyPassword();
    return Optional.of(OPEN_DEFAULT).filter(_ -> secure && opens);
  }

  private static Optional<String> mistakeInGuard(String pattern, boolean guarded, UserList users) {
    if (!pattern.matches("[^\\x00-\\x20\\x7f]{1," + MOST_PATTERN_BYTES + "}")) {
      return Optional.of(
          "a pattern has 1 to "
              + MOST_PATTERN_BYTES
              + " bytes, with no space or control character: write ? for one");
    }
    return guarded || users.guards().contains(pattern)
        ? Optional.empty()
        : Optional.of("no guard has that pattern: see guard list");
  }

  private static AclReport reportOf(ChangeOutcome outcome, State ifMade) {
    return switch (outcome) {
      case ChangeOutcome.Done() -> AclReport.of(ifMade, "OK");
      case ChangeOutcome.UsersDeleted(int count) -> AclReport.of(ifMade, Integer.toString(count));
      case ChangeOutcome.Refused(var reason, _) ->
          switch (reason) {
            case OVERTAKEN -> AclReport.of(State.OVERTAKEN);
            case FENCE_TOO_OLD -> AclReport.of(State.FORGOTTEN);
            case TOO_MANY_GUARDS ->
                AclReport.of(
                    State.MISTAKEN, "a cluster may have " + UserList.MOST_GUARDS + " guards");
            default -> AclReport.of(State.MISTAKEN, AclCommands.TOO_MANY_RULES);
          };
      default -> AclReport.of(State.MISTAKEN, "the id belongs to another change");
    };
  }
}
