package dev.piecewise.store.server.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.acl.CommandRights.Need;
import dev.piecewise.store.server.acl.UserTable.Account;
import dev.piecewise.store.server.command.AclCommands;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.CommandTable;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.command.Glob;
import dev.piecewise.store.server.command.KeyUse;
import dev.piecewise.store.server.command.ParsedRequest;
import dev.piecewise.store.server.command.SessionRequest;
import dev.piecewise.store.server.resp.RespReply;
import dev.piecewise.store.server.resp.RespReply.Problem;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One connection's user. Every request passes {@link #screen} as it is read, and nothing behind
 * that looks at rights. Other threads call only {@link #userName}.
 */
public final class ClientAccess {
  /** In place of {@code PIECEWISE NODE}, for a client that may not see which keys are in doubt. */
  public static final String NODE_WITHOUT_KEYS = "NODE-WITHOUT-KEYS";

  private static final Problem NOT_LOGGED_IN = new Problem("NOAUTH Authentication required.");
  private static final Problem WRONG_PASSWORD =
      new Problem("WRONGPASS invalid username-password pair or user is disabled.");
  private static final Problem NO_PASSWORD =
      RespReply.error(
          "AUTH <password> called without any password configured for the default user. Are you"
              + " sure your configuration is correct?");
  private static final Problem USERS_UNKNOWN =
      new Problem("REFUSED this node has yet to learn the cluster's users");
  private static final Problem NOT_AN_OPERATOR =
      new Problem("NOPERM only an operator may change the cluster: send AUTH operator TOKEN");
  private static final Problem FOREIGN_KEY = new Problem("NOPERM No permissions to access a key");
  private static final Problem RIGHTS_LOST =
      new Problem("NOPERM the user has lost rights since MULTI, so the transaction is discarded");

  private final AccessControl control;

  /** The one by which {@link #account} was found. */
  private UserTable table;

  /** Null until the client logs in. */
  private Account loggedIn;

  /** Null while the client is nobody. */
  private volatile Account account;

  private boolean unrestricted;

  /** From an AUTH inside MULTI, or null. */
  private Account loggedInAtExec;

  /** The unanswered calls whose replies the client must not see as they are, oldest first. */
  private final ArrayDeque<Edit> edits = new ArrayDeque<>(0);

  private record Edit(ParsedRequest request, UnaryOperator<RespReply> ofReply) {}

  public ClientAccess(AccessControl control) {
    this.control = control;
  }

  public String userName() {
    Account now = account;
    return (now == null ? User.DEFAULT : now.user()).name();
  }

  public boolean isOperator() {
    return Account.OPERATOR.equals(account);
  }

  public boolean mayCountKeys() {
    Account now = account;
    return now != null && now.permissions().readsAll();
  }

  /** Returns the request, a narrower one, or its refusal. */
  public ParsedRequest screen(List<Bytes> words, ParsedRequest request, boolean insideMulti) {
    if (table != control.table()) {
      Account before = account;
      become(loggedIn);
      if (insideMulti
          && before != null
          && (account == null || !account.permissions().includes(before.permissions()))) {
        return new ParsedRequest.Goodbye(RIGHTS_LOST);
      }
    }
    return unrestricted && (request instanceof Call.Concurrent || request instanceof Call.Data)
        ? request
        : judge(words, request, insideMulti);
  }

  public boolean editsAReply() {
    return !edits.isEmpty();
  }

  /** What the client is told in reply to its oldest request. */
  public RespReply shown(ParsedRequest oldest, RespReply reply) {
    return oldest == edits.getFirst().request()
        ? edits.removeFirst().ofReply().apply(reply)
        : reply;
  }

  private RespReply withHiddenCursor(RespReply reply) {
    if (reply instanceof RespReply.Array(List<RespReply> page)
        && page.getFirst() instanceof RespReply.Bulk(Bytes cursor)) {
      long hidden = control.cursors().hide(Long.parseUnsignedLong(cursor.utf8()));
      return RespReply.array(RespReply.bulk(Long.toUnsignedString(hidden)), page.getLast());
    }
    return reply;
  }

  private void become(Account who) {
    loggedIn = who;
    table = control.table();
    if (who == null) {
      account = table.anonymous().orElse(null);
    } else if (who.equals(Account.OPERATOR)) {
      account = who;
    } else {
      account =
          table
              .enabled(who.user().name())
              .filter(now -> now.user().since() == who.user().since())
              .orElse(null);
    }
    unrestricted = account != null && account.permissions().includes(Permissions.ALL);
  }

  private ParsedRequest judge(List<Bytes> words, ParsedRequest request, boolean insideMulti) {
    return switch (request) {
      case ParsedRequest.Goodbye _, Call.Refused _, Call.RefusedWatch _ -> request;
      case ParsedRequest.Admin question -> judge(question);
      case Call.Local(SessionRequest.LogIn logIn) -> logIn(logIn, RespReply.OK, insideMulti);
      case Call.Local(SessionRequest.Hello(var protocol, var name, var logIn))
          when logIn.isPresent() ->
          logIn(
              logIn.get(), new SessionRequest.Hello(protocol, name, Optional.empty()), insideMulti);
      default -> {
        String name = CommandRights.nameOf(words);
        Optional<Problem> refusal =
            account == null ? refusalOfNobody(name, request) : refusalOf(name, request);
        if (request instanceof Call.Watch watch && refusal.equals(Optional.of(USERS_UNKNOWN))) {
          yield new Call.RefusedWatch(USERS_UNKNOWN, watch.keys());
        }
        yield refusal.isPresent()
            ? CommandTable.refuse(words.getFirst(), refusal.get())
            : narrowed(request);
      }
    };
  }

  /** What {@code status} and {@code locate} ask is for anyone, but for the keys in it. */
  private ParsedRequest judge(ParsedRequest.Admin question) {
    boolean seesKeys = account != null && refusalOf("piecewise", question).isEmpty();
    return switch (question.arguments().getFirst().utf8().toUpperCase(Locale.ROOT)) {
      case "CONFIG", "CHART" -> question;
      case "NODE" ->
          seesKeys ? question : new ParsedRequest.Admin(List.of(Bytes.of(NODE_WITHOUT_KEYS)));
      case "HOTKEYS" -> seesKeys ? question : new Call.Refused(forbidden("piecewise|hotkeys"));
      default ->
          isOperator() || question.challenge().isPresent()
              ? question
              : new Call.Refused(NOT_AN_OPERATOR);
    };
  }

  private Call logIn(SessionRequest.LogIn request, RespReply success, boolean insideMulti) {
    String name =
        request.user().map(it -> new String(it.unwrap(), ISO_8859_1)).orElse(User.DEFAULT.name());
    Optional<Account> found;
    if (name.equals(AclCommands.OPERATOR)) {
      found =
          Optional.of(Account.OPERATOR).filter(_ -> control.isOperatorToken(request.password()));
    } else if (table == UserTable.UNKNOWN) {
      return new Call.Failing(USERS_UNKNOWN);
    } else if (name.equals(User.DEFAULT.name()) && table.anonymous().isPresent()) {
      // It has proved nothing, and must not outlast the password that this user may be given.
      if (request.user().isPresent() && !insideMulti) {
        become(null);
      }
      return request.user().isPresent() ? new Call.Local(success) : new Call.Failing(NO_PASSWORD);
    } else {
      found = table.logIn(name, request.password());
    }
    if (found.isEmpty()) {
      return new Call.Failing(WRONG_PASSWORD);
    } else if (insideMulti) {
      loggedInAtExec = found.get();
    } else {
      become(found.get());
    }
    return new Call.Local(success);
  }

  private Optional<Problem> refusalOfNobody(String name, ParsedRequest request) {
    if (request instanceof Call.Failing && (name.equals("auth") || name.equals("hello"))) {
      return Optional.empty();
    } else if (table != UserTable.UNKNOWN) {
      return Optional.of(NOT_LOGGED_IN);
    } else if (request instanceof Call.Concurrent) {
      return Optional.of(ErrorReplies.TRY_AGAIN);
    }
    // Were MULTI refused, the commands behind it might run one by one.
    boolean isHarmless =
        CommandRights.needOf(name).equals(Optional.of(Need.OWN_SESSION))
            && !(request instanceof Call.Watch);
    return isHarmless ? Optional.empty() : Optional.of(USERS_UNKNOWN);
  }

  private Optional<Problem> refusalOf(String name, ParsedRequest request) {
    Permissions may = account.permissions();
    Need need = CommandRights.needOf(name).orElse(null);
    if (need == Need.OPERATOR && !isOperator()) {
      return Optional.of(NOT_AN_OPERATOR);
    } else if (unrestricted) {
      return Optional.empty();
    } else if (!may.commands().contains(name)
        || (need == Need.READ_ALL && !may.readsAll())
        || (need == Need.WRITE_ALL && !may.writesAll())) {
      return Optional.of(forbidden(name));
    } else if (request instanceof Call.Concurrent(Command.RunOnce transaction)) {
      for (Op op : transaction.ops()) {
        if (!may.commands().contains(CommandRights.commandOf(op))) {
          return Optional.of(forbidden(CommandRights.commandOf(op)));
        }
      }
    }
    for (KeyUse use : request instanceof Call call ? KeyUse.allIn(call) : List.<KeyUse>of()) {
      if (!may.allows(use)) {
        return Optional.of(FOREIGN_KEY);
      }
    }
    return Optional.empty();
  }

  private Problem forbidden(String command) {
    return new Problem(
        "NOPERM User " + userName() + " has no permissions to run the '" + command + "' command");
  }

  private ParsedRequest narrowed(ParsedRequest request) {
    switch (request) {
      case Call.Local(SessionRequest.Ask ask) when ask == SessionRequest.Ask.USER -> {
        return new Call.Local(new RespReply.Bulk(Bytes.wrap(userName().getBytes(ISO_8859_1))));
      }
      case Call.Keyspace(Command command, Glob match) when !account.permissions().readsAll() -> {
        Glob visible = match.within(account.permissions().readable());
        if (!(command instanceof Command.Scan(long cursor, int count, var prefix))) {
          return new Call.Keyspace(command, visible);
        }
        var scan =
            new Call.Keyspace(
                new Command.Scan(control.cursors().reveal(cursor), count, ifReadable(prefix)),
                visible);
        edits.add(new Edit(scan, this::withHiddenCursor));
        return scan;
      }
      case Call.AllKeys(Command.Scan first, Glob match) when !account.permissions().readsAll() -> {
        return new Call.AllKeys(
            new Command.Scan(0, first.count(), ifReadable(first.prefix())),
            match.within(account.permissions().readable()));
      }
      case Call.Concurrent(Command command) ->
          TransactionReplies.editOf(command, account.permissions(), table)
              .ifPresent(edit -> edits.add(new Edit(request, edit)));
      case Call.Control.EXEC, Call.Control.DISCARD -> {
        if (loggedInAtExec != null && request == Call.Control.EXEC) {
          become(loggedInAtExec);
        }
        loggedInAtExec = null;
      }
      default -> {}
    }
    return request;
  }

  /**
   * Whether a range has another page would tell, letter by letter, which foreign keys there are.
   */
  private Optional<Bytes> ifReadable(Optional<Bytes> prefix) {
    return prefix.filter(
        it -> account.permissions().readable().stream().anyMatch(glob -> glob.matchesAllWith(it)));
  }
}
