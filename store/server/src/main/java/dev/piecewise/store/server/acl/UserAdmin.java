package dev.piecewise.store.server.acl;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.placement.UserProtocol.ReadReply;
import dev.piecewise.store.server.acl.AclReport.State;
import dev.piecewise.store.server.command.AclCommands;
import dev.piecewise.store.server.command.AclRequest;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Function;

/**
 * The steps by which an operator lists and changes users. All go by the directory, and never by
 * this node's copy. A change is checked against the users as they are, and then applied behind the
 * fence of that check. Each step blocks for a moment, and may be repeated at any node.
 *
 * @param secure whether a client of this node must log in, whatever the default user is
 */
public record UserAdmin(UserDirectory directory, boolean secure) {
  public static final String OPEN_DEFAULT =
      "the default user must be off or have a password, unless nodes run with --insecure";

  AclReport show(AclRequest.Show what) {
    return afterReading(
        read ->
            new AclReport(
                State.DONE,
                UserTable.of(read.users(), secure).users().stream()
                    .map(what == AclRequest.Show.LIST ? User::describe : User::name)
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

  private static AclReport reportOf(ChangeOutcome outcome, State ifMade) {
    return switch (outcome) {
      case ChangeOutcome.Done() -> AclReport.of(ifMade, "OK");
      case ChangeOutcome.UsersDeleted(int count) -> AclReport.of(ifMade, Integer.toString(count));
      case ChangeOutcome.Refused(var reason, _) ->
          switch (reason) {
            case OVERTAKEN -> AclReport.of(State.OVERTAKEN);
            case FENCE_TOO_OLD -> AclReport.of(State.FORGOTTEN);
            default -> AclReport.of(State.MISTAKEN, AclCommands.TOO_MANY_RULES);
          };
      default -> AclReport.of(State.MISTAKEN, "the id belongs to another change");
    };
  }
}
