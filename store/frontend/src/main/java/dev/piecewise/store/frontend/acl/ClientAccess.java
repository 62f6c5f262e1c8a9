package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.acl.CommandRights.Need;
import dev.piecewise.store.frontend.acl.UserTable.Account;
import dev.piecewise.store.frontend.command.AclCommands;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.command.KeyUse;
import dev.piecewise.store.frontend.command.NodeRequest;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.command.SessionRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import dev.piecewise.store.frontend.resp.RespReply.Problem;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One connection's user. Every request passes {@link #screen} as it is parsed, and that verdict
 * holds until the next of the {@link #revocations}. Other threads call only that and {@link
 * #userName}.
 */
public final class ClientAccess {
  /** In place of {@code PIECEWISE NODE}, for a client that may not see which keys are in doubt. */
  public static final String NODE_WITHOUT_KEYS = "NODE-WITHOUT-KEYS";

  public static final Problem NOT_LOGGED_IN = new Problem("NOAUTH Authentication required.");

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
  private static final Problem GUARDED_KEY =
      new Problem("NOPERM only a TXN may write a guarded key");
  private static final Problem RIGHTS_LOST =
      new Problem("NOPERM the user has lost rights since MULTI");

  private final AccessControl control;

  /** The one by which {@link #account} was found. */
  private UserTable table;

  /** Null until the client logs in. */
  private Account loggedIn;

  /** Null while the client is nobody. */
  private volatile Account account;

  private boolean unrestricted;

  private final RightsInUse rightsInUse;

  /** The one whose rights are the {@link #rightsInUse}, or null. */
  private Account inUse;

  /** The one by whose guards the unanswered plain writes were let in, or null. */
  private UserTable plainWritesBy;

  private int revocationsAtScreening;
  private int revocationsAtMulti;

  /** Carries out an AUTH that is queued by MULTI. Null if there is none. */
  private Runnable queuedLogIn;

  /** Null unless a MULTI was refused, and its client has neither ended it nor logged in since. */
  private Problem refusalOfMulti;

  public ClientAccess(AccessControl control) {
    this.control = control;
    rightsInUse = new RightsInUse(control);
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

  /** Takes the requests in their order. */
  @SuppressWarnings("ReferenceEquality") // To compare accounts would cost more than to add one.
  public ScreenedRequest screen(List<Bytes> words, ParsedRequest request, boolean insideMulti) {
    revocationsAtScreening = revocations();
    if (table != control.table()) {
      become(loggedIn, control.table());
    }
    if (!insideMulti) {
      revocationsAtMulti = revocationsAtScreening;
      queuedLogIn = null;
    }
    if (account != inUse && account != null) {
      inUse = account;
      rightsInUse.use(loggedIn, inUse.permissions(), table);
    }
    if (account != null && Guards.applyTo(request)) {
      if (table == UserTable.UNKNOWN || table.guards().forbid(request)) {
        return unedited(new Call.Refused(table == UserTable.UNKNOWN ? USERS_UNKNOWN : GUARDED_KEY));
      } else if (plainWritesBy != table) {
        plainWritesBy = table;
        rightsInUse.writePlainly(table);
      }
    }
    if (refusalOfMulti == null
        && unrestricted
        && (request instanceof Call.Concurrent || request instanceof Call.Data)) {
      return unedited(request);
    }
    Account formerLogIn = loggedIn;
    ParsedRequest judged = judge(words, request, insideMulti);
    if (!insideMulti) {
      judged = behindRefusedMulti(words, request, judged);
    }
    if (loggedIn != formerLogIn) {
      return new ScreenedRequest(judged, UnaryOperator.identity(), true, revocationsAtScreening);
    }
    return insideMulti && request == Call.Control.EXEC ? endOfMulti(judged) : narrowed(judged);
  }

  /**
   * How often rights were taken away on which unanswered or queued requests relied. None of those
   * may begin afterwards.
   */
  public int revocations() {
    return rightsInUse.revocations();
  }

  /** Every request has been answered, and none is queued by MULTI. */
  public void noteIdle() {
    inUse = null;
    plainWritesBy = null;
    rightsInUse.clear();
  }

  public boolean isRevoked(ScreenedRequest screened) {
    return screened.revocations() != revocations();
  }

  /** What the client is told in place of a reply. */
  public RespReply shown(ScreenedRequest screened, RespReply reply) {
    return screened.edit().apply(isRevoked(screened) ? withoutNodeRequests(reply) : reply);
  }

  /** These are carried out only as their replies are written. */
  private static RespReply withoutNodeRequests(RespReply reply) {
    return switch (reply) {
      case NodeRequest _, SessionRequest.Info _ -> ErrorReplies.REFUSED;
      case RespReply.Array(List<RespReply> items) ->
          new RespReply.Array(items.stream().map(ClientAccess::withoutNodeRequests).toList());
      default -> reply;
    };
  }

  /** The commands of a MULTI that was refused must not run one by one, whatever rights come. */
  private ParsedRequest behindRefusedMulti(
      List<Bytes> words, ParsedRequest request, ParsedRequest judged) {
    if (request instanceof Call.Control && request != Call.Control.UNWATCH) {
      refusalOfMulti =
          request == Call.Control.MULTI && judged instanceof Call.Refused(Problem why) ? why : null;
    } else if (refusalOfMulti != null
        && judged instanceof Call call
        && (call.isPlainWrite()
            || call instanceof Call.Concurrent
            || call instanceof Call.Keyspace
            || call instanceof Call.Flush)) {
      return CommandTable.refuse(words.getFirst(), refusalOfMulti);
    }
    return judged;
  }

  /** Even an EXEC that may not run ends its transaction. */
  private ScreenedRequest endOfMulti(ParsedRequest judged) {
    if (judged instanceof Call.Refused(Problem problem)) {
      return edited(Call.Control.DISCARD, _ -> ErrorReplies.aborted(problem));
    } else if (revocationsAtMulti != revocations()) {
      return edited(Call.Control.DISCARD, _ -> ErrorReplies.aborted(RIGHTS_LOST));
    } else if (queuedLogIn == null) {
      return unedited(judged);
    }
    Runnable logIn = queuedLogIn;
    UnaryOperator<RespReply> loggingIn =
        reply -> {
          if (reply instanceof RespReply.Array) {
            logIn.run();
          }
          return reply;
        };
    return new ScreenedRequest(judged, loggingIn, true, revocationsAtScreening);
  }

  private ScreenedRequest unedited(ParsedRequest request) {
    return edited(request, UnaryOperator.identity());
  }

  private ScreenedRequest edited(ParsedRequest request, UnaryOperator<RespReply> edit) {
    return new ScreenedRequest(request, edit, false, revocationsAtScreening);
  }

  private void become(Account who, UserTable users) {
    loggedIn = who;
    table = users;
    account = continuationOf(who, table).orElse(null);
    unrestricted = account != null && account.permissions().includes(Permissions.ALL);
  }

  /** What has become of a login, or of none if it is null. Empty if it has ended. */
  static Optional<Account> continuationOf(Account login, UserTable table) {
    if (login == null) {
      return table.anonymous();
    }
    return login.equals(Account.OPERATOR)
        ? Optional.of(login)
        : table
            .enabled(login.user().name())
            .filter(now -> now.user().since() == login.user().since());
  }

  private ParsedRequest judge(List<Bytes> words, ParsedRequest request, boolean insideMulti) {
    return switch (request) {
      case ParsedRequest.Goodbye _, Call.Refused _, Call.RefusedWatch _ -> request;
      case Call.Control end when end == Call.Control.DISCARD && insideMulti && account == null ->
          request;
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
        yield refusal.isPresent() ? CommandTable.refuse(words.getFirst(), refusal.get()) : request;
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
      if (request.user().isPresent()) {
        logInAs(null, insideMulti);
      }
      return request.user().isPresent() ? new Call.Local(success) : new Call.Failing(NO_PASSWORD);
    } else {
      found = table.logIn(name, request.password());
    }
    if (found.isEmpty()) {
      return new Call.Failing(WRONG_PASSWORD);
    }
    logInAs(found.get(), insideMulti);
    return new Call.Local(success);
  }

  private void logInAs(Account who, boolean insideMulti) {
    Runnable logIn =
        () -> {
          refusalOfMulti = null;
          become(who, control.table());
        };
    if (insideMulti) {
      queuedLogIn = logIn;
    } else {
      logIn.run();
    }
  }

  private Optional<Problem> refusalOfNobody(String name, ParsedRequest request) {
    if (request instanceof Call.Failing && (name.equals("auth") || name.equals("hello"))) {
      return Optional.empty();
    } else if (table != UserTable.UNKNOWN) {
      return Optional.of(NOT_LOGGED_IN);
    } else if (request instanceof Call.Concurrent(Command command)) {
      // An earlier copy of a TXN may have committed.
      return Optional.of(
          command instanceof Command.Status ? ErrorReplies.TRY_AGAIN : ErrorReplies.IN_DOUBT);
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
        for (String command : CommandRights.commandsOf(op)) {
          if (!may.commands().contains(command)) {
            return Optional.of(forbidden(command));
          }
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

  private ScreenedRequest narrowed(ParsedRequest request) {
    switch (request) {
      case Call.Local(SessionRequest.Ask ask) when ask == SessionRequest.Ask.USER -> {
        return unedited(
            new Call.Local(new RespReply.Bulk(Bytes.wrap(userName().getBytes(ISO_8859_1)))));
      }
      case Call.Keyspace(Command command, Glob match, var type)
          when !account.permissions().readsAll() -> {
        Glob visible = match.within(account.permissions().readable());
        if (!(command instanceof Command.Scan(long cursor, int count, var prefix))) {
          return unedited(new Call.Keyspace(command, visible));
        }
        CursorCipher cipher = control.cursors().orElse(null);
        if (cipher == null) {
          return unedited(new Call.Refused(ErrorReplies.REFUSED));
        }
        long from = cipher.reveal(cursor);
        var scan =
            new Call.Keyspace(new Command.Scan(from, count, ifReadable(prefix)), visible, type);
        return edited(scan, page -> cipher.hideIn(page, from));
      }
      case Call.AllKeys(Command.Scan first, Glob match) when !account.permissions().readsAll() -> {
        return unedited(
            new Call.AllKeys(
                new Command.Scan(0, first.count(), ifReadable(first.prefix())),
                match.within(account.permissions().readable())));
      }
      case Call.Concurrent(Command command) -> {
        return edited(
            request,
            TransactionReplies.editOf(command, account.permissions(), table)
                .orElse(UnaryOperator.identity()));
      }
      default -> {
        return unedited(request);
      }
    }
  }

  /**
   * Whether a range has another page would tell, letter by letter, which foreign keys there are.
   */
  private Optional<Bytes> ifReadable(Optional<Bytes> prefix) {
    return prefix.filter(
        it -> account.permissions().readable().stream().anyMatch(glob -> glob.matchesAllWith(it)));
  }
}
