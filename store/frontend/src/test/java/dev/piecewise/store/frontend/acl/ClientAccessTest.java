package dev.piecewise.store.frontend.acl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.User;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientAccessTest {
  /**
   * How to use each command of the table. K is each place where a key or id goes. A use that begins
   * with ! shows or changes what is not one team's, and one with ? lists keys.
   */
  private static final List<String> USES =
      List.of(
          """
          get K; mget K K; exists K K; type K; strlen K; getrange K 0 1; substr K 0 1; watch K K; \
          set K v; set K v nx get; setnx K v; getset K v; getdel K; del K K; unlink K K; append K v; \
          setrange K 1 v; setrange K 1 ""; incr K; incrby K 1; incrbyfloat K 1.5; decr K; decrby K 1; \
          mset K v K v; msetnx K v K v; rename K K; renamenx K K; txn.status K; \
          txn K set K v del K add K 1 addmin K -1 0 ifeq K v ifabsent K get K ifexists K xadd K "" v; \
          set K v ifeq w px 5; delifeq K v; setex K 5 v; psetex K 5 v; getex K ex 5; persist K; \
          expire K 5; pexpire K 5 nx; expireat K 5; pexpireat K 5; ttl K; pttl K; expiretime K; pexpiretime K; \
          txn K expireat K 5 persist K; \
          xlen K; xrange K - +; xrevrange K + - count 1; xtrim K minid 1; \
          ?scan 0; ?scan 0 match *s:* count 5; ?scan 0 match theirs:{x}*; ?keys *; !dbsize; !flushall; !flushdb; \
          multi; exec; discard; unwatch; ping; time; echo x; quit; hello 2; auth team pw; select 0; \
          client id; client info; client getname; client setname x; !client list; info; command; \
          config get save; !config set slowlog-max-len 1; !slowlog get; !slowlog len; !slowlog reset; \
          nodes; !function flush; acl whoami; !acl list; !acl users; !acl setuser team ~*; !acl deluser team; \
          !piecewise hotkeys; !piecewise backup; !piecewise change 1 split 0; !piecewise new\
          """
              .split("; ", -1));

  private static final RespReply RECEIPT =
      RespReply.array(new RespReply.Status("COMMITTED"), RespReply.bulk("70"));

  private final CommandTable table = new CommandTable(true);
  private AccessControl control = control(true);
  private UserList users = UserList.NONE.with(UserList.RESERVED, List.of("#" + "ab".repeat(32)), 1);

  @Test
  void noCommandOfTheTableReachesAnotherTeam() {
    setUser("team on >pw ~ours:* +@all");
    setUser("admin on >pw ~* +@all -echo");
    for (String name : table.names()) {
      List<String> uses =
          USES.stream().filter(it -> it.matches("[!?]?" + Pattern.quote(name) + "( .*)?")).toList();
      assertThat(uses)
          .as("Say here how %s is used, and list it in CommandRights", name)
          .isNotEmpty();
      uses.forEach(this::assertKeepsTeamsApart);
    }
  }

  @Test
  void noCommandButTxnWritesAGuardedKeyWhoeverSendsIt() {
    control = new AccessControl(Bytes.of("pw")::equals, false, _ -> null);
    users = users.withGuards(List.of("other", "theirs:*"), 1);
    setUser("team on >pw ~* +@all");
    for (ClientAccess client : List.of(as("team"), as("operator"), new ClientAccess(control))) {
      for (String use :
          USES.stream().filter(it -> it.contains("K") || it.contains("!flush")).toList()) {
        String name = use.replace("!", "").split(" ", -1)[0];
        boolean writes =
            !name.equals("txn")
                && !use.endsWith("\"\"")
                && CommandRights.selectedBy("@write").orElseThrow().contains(name);
        for (int place = -1; place < use.split("K", -1).length - 1; place++) {
          String command = withForeignKeyAt(place, use.replace("!", ""));
          assertThat(errorOf(send(client, command)))
              .as(command)
              .isEqualTo(
                  writes && (place >= 0 || name.startsWith("flush"))
                      ? "NOPERM only a TXN may write a guarded key"
                      : "");
        }
      }
    }
  }

  @Test
  void notEvenTheOperatorWritesPlainlyBeforeTheGuardsAreKnown() {
    control = new AccessControl(Bytes.of("pw")::equals, false, _ -> null);
    ClientAccess operator = as("operator");
    assertThat(List.of("incr k", "rename a b", "flushall"))
        .allMatch(it -> errorOf(send(operator, it)).startsWith("REFUSED"));
    control.learn(UserList.NONE, true);
    assertThat(errorOf(send(operator, "incr k"))).isEmpty();
  }

  private void assertKeepsTeamsApart(String use) {
    ClientAccess team = as("team");
    String command = use.replaceFirst("^[!?]", "");
    String own = withForeignKeyAt(-1, command);
    assertThat(errorOf(send(team, own))).as(own).matches(use.startsWith("!") ? "NOPERM.*" : "");
    for (int place = 0; place < command.split("K", -1).length - 1; place++) {
      String foreign = withForeignKeyAt(place, command);
      assertThat(errorOf(send(team, foreign))).as(foreign).startsWith("NOPERM");
      assertThat(errorOf(send(as("admin"), foreign))).as(foreign).isEmpty();
    }
    if (use.startsWith("?")) {
      assertThat(patternOf(send(team, own)).matches(Bytes.of("theirs:{x}1"))).isFalse();
      assertThat(patternOf(send(as("admin"), own)).matches(Bytes.of("theirs:{x}1"))).isTrue();
    }
    if (!own.matches("quit|auth .*")) {
      assertThat(errorOf(send(new ClientAccess(control), own))).as(own).matches("NO(AUTH|PERM).*");
    }
  }

  private static String withForeignKeyAt(int place, String command) {
    var count = new AtomicInteger();
    return Pattern.compile("K")
        .matcher(command)
        .replaceAll(_ -> (count.get() == place ? "theirs:" : "ours:") + count.getAndIncrement());
  }

  @Test
  void aHoldNeedsTheRightsToAllThatItsEndWrites() {
    setUser("team on >pw ~ours:* %W~drop:* %R~seen:* +@all");
    setUser("mute on >pw ~* +@all -xadd");
    setUser("timeless on >pw ~* +@all -pexpireat");
    String hold = "txn ours:t returnat ours:{a}h 5 ";
    assertAllowed("team", hold + "ours:{a}", hold + "ours:{a} entry drop:{a} x");
    assertDenied(
        "team",
        hold + "theirs:{a}",
        hold + "seen:{a}",
        hold + "drop:{a}",
        hold + "ours:{a} entry seen:{a} x",
        "txn ours:t returnat drop:{a} 5 ours:{a}",
        "set drop:1 v ifeq 5",
        "delifeq drop:1 5");
    assertAllowed("mute", hold + "ours:{a}");
    assertDenied("mute", hold + "ours:{a} entry ours:{a}s x");
    assertDenied("timeless", hold + "ours:{a}", "txn t expireat k 5");
  }

  @Test
  void aWriterMayCreditButNotProbeByOverflow() {
    setUser("team on >pw %W~drop:* ~ours:* +@read +@write");
    assertAllowed(
        "team",
        "txn ours:t add drop:1 4294967296 add drop:2 0",
        "txn ours:t add ours:1 -1 add ours:1 9223372036854775807");
    assertDenied(
        "team",
        "txn ours:t add drop:1 9223372036854770000 ifeq ours:never x",
        "txn ours:t add drop:1 4294967297",
        "txn ours:t add drop:1 -1",
        "txn ours:t add drop:1 1 add drop:1 1",
        "txn ours:t set drop:1 1 add drop:1 1",
        "append drop:1 0",
        "setrange drop:1 0 9",
        "incrby drop:1 1",
        "incrbyfloat drop:1 1");
  }

  @Test
  void anEntryShowsOnlyABalanceThatItsWriterMayRead() {
    setUser("team on >pw %W~drop:* ~ours:* +@read +@write -xtrim");
    setUser("clerk on >pw ~* +@read +txn +incrby");
    assertAllowed(
        "team",
        "txn ours:t add ours:{a} 1 xadd drop:{a} ours:{a} line",
        "txn ours:t add drop:{a} 1 xadd drop:{a}:lines \"\" line");
    assertDenied(
        "team",
        "txn ours:t xadd ours:{a} drop:{a} line",
        "txn ours:t add drop:{a} 1 xadd ours:{a} drop:{a} line",
        "xrange drop:{a} - +",
        "xtrim ours:{a} minid 5");
    assertDenied("clerk", "txn t add {a} 1 xadd {a}:lines {a} line");
  }

  @Test
  void readingAndWritingAreGrantedApart() {
    setUser("team on >pw %R~rates:* %W~drop:* ~ours:* +@read +@write -del");
    setUser("reader on >pw ~* +@read +@transaction");
    setUser("writer on >pw ~* +@write");
    assertAllowed(
        "team", "get rates:1", "set drop:1 v", "txn ours:t ifeq rates:1 2 add drop:1 5", "ping");
    assertDenied(
        "team",
        "set rates:1 v",
        "get drop:1",
        "incr drop:1",
        "getset drop:1 v",
        "del ours:1",
        "info");
    assertDenied(
        "team", "txn ours:t addmin drop:1 -5 0", "txn rates:t add ours:1 1", "txn.status drop:t");
    assertAllowed("reader", "mget a b", "multi", "dbsize", "txn.status t");
    assertDenied("reader", "txn t ifabsent a", "set a 1", "flushall", "slowlog get");
    assertDenied("writer", "get a", "scan 0", "txn.status t", "txn t get a");
  }

  @Test
  void aLoginNeedsThePasswordAndEndsWithItsUser() {
    setUser("team on >pw >second ~* +@all");
    for (String wrong :
        List.of(
            "auth team PW",
            "auth nobody pw",
            "auth pw",
            "auth default x",
            "auth operator pw",
            "hello 3 auth team x")) {
      var client = new ClientAccess(control);
      assertThat(errorOf(send(client, wrong))).as(wrong).startsWith("WRONGPASS");
      assertThat(errorOf(send(client, "get a"))).startsWith("NOAUTH");
    }
    ClientAccess idle = as("team");
    setUser("team <second");
    assertThat(errorOf(send(idle, "auth team second"))).startsWith("WRONGPASS");
    assertThat(errorOf(send(idle, "get a"))).isEmpty();
    setUser("team off");
    setUser("team on");
    assertThat(errorOf(send(idle, "get a"))).startsWith("NOAUTH");

    idle = as("team");
    users = users.without(List.of("team"), users.epoch() + 1);
    setUser("team on >pw ~* +@all");
    assertThat(errorOf(send(idle, "get a"))).startsWith("NOAUTH");
  }

  @Test
  void anOpenClusterClosesAlsoToThoseWhoAreConnected() {
    control = control(false);
    var client = new ClientAccess(control);
    assertThat(errorOf(send(client, "get a"))).startsWith("REFUSED");
    assertThat(errorOf(send(client, "txn t del a"))).startsWith("INDOUBT");
    assertThat(errorOf(send(client, "txn.status t"))).isEqualTo("TRYAGAIN");
    control.learn(UserList.NONE, false);
    assertThat(errorOf(send(client, "get a"))).startsWith("REFUSED");
    control.learn(UserList.NONE, true);
    assertThat(errorOf(send(client, "auth default anything"))).isEmpty();
    assertThat(errorOf(send(client, "acl setuser x on"))).startsWith("NOPERM");
    setUser("default >pw");
    assertThat(errorOf(send(client, "get a"))).startsWith("NOAUTH");
    assertThat(errorOf(send(client, "auth pw")) + errorOf(send(client, "get a"))).isEmpty();
  }

  @Test
  void aWatchThatComesBeforeTheUsersAreKnownMayBeSentAgain() {
    var refused = (Call.RefusedWatch) send(new ClientAccess(control(false)), "watch a");
    assertThat(refused.problem().text()).startsWith("REFUSED");
    assertThat(refused.keys()).containsExactly(Bytes.of("a"));
  }

  @Test
  void theUsersOnANodesDiskCountOnlyOnceTheyAreKnownToBeCurrent() {
    setUser("team on >pw ~* +@all");
    control = control(true);
    control.learn(users, false);
    assertThat(errorOf(send(new ClientAccess(control), "auth team pw"))).startsWith("REFUSED");
    control.learn(UserList.NONE, true);
    assertAllowed("team", "get a");
  }

  @Test
  void aQueuedTransactionDoesNotOutliveItsRights() {
    setUser("team on >pw ~ours:* +@all");
    ClientAccess client = as("team");
    setUser("team ~more:* >next");
    assertThat(client.screen(words("ping"), table.parse(words("ping")), true).request())
        .isInstanceOf(Call.Local.class);
    setUser("team resetkeys ~more:*");
    ScreenedRequest exec = client.screen(words("exec"), Call.Control.EXEC, true);
    assertThat(exec.request()).isEqualTo(Call.Control.DISCARD);
    assertThat(((RespReply.Problem) client.shown(exec, RespReply.OK)).text())
        .startsWith("EXECABORT");
  }

  @Test
  void theReceiptOfAnIdIsShownOnlyToAReaderOfEveryKey() {
    setUser("team on >pw ~ours:* ~ids:* +@all");
    setUser("other on >pw ~theirs:* ~ids:* +@all");
    setUser("auditor on >pw %R~* ~ours:* +@all");
    for (String status : List.of("txn.status ours:1", "txn.status ids:1")) {
      assertThat(shownTo("team", status, RECEIPT)).isEqualTo(new RespReply.Status("COMMITTED"));
      assertThat(shownTo("auditor", status, RECEIPT)).isEqualTo(RECEIPT);
    }
    assertThat(shownTo("team", "txn ours:1 get ours:a", RECEIPT)).isEqualTo(RECEIPT);
  }

  @Test
  void aDeclineDoesNotTellWhetherACreditToAnUnreadableKeyHeld() {
    setUser("team on >pw ~ours:* %W~drop:* +@all");
    setUser("other on >pw ~theirs:* +@all");
    assertThat(indexesShownTo("team", "txn ours:t add drop:1 5 ifexists ours:a add ours:a 1"))
        .containsExactly("-1", "-1", "-1");
    assertThat(indexesShownTo("team", "txn ours:t addmin ours:a -5 0 add drop:1 4 add drop:2 1"))
        .containsExactly("0", "-1", "-1");
    assertThat(indexesShownTo("team", "txn.status ours:t")).containsExactly("-1", "-1", "-1");
    assertThat(indexesShownTo("team", "txn ours:t ifexists ours:a add ours:a -5 add drop:1 5"))
        .containsExactly("0", "1", "2");
    assertThat(indexesShownTo("other", "txn.status theirs:t")).containsExactly("0", "1", "2");
  }

  private List<String> indexesShownTo(String user, String command) {
    return Stream.of(0, 1, 2)
        .map(index -> shownTo(user, command, new RespReply.Status("DECLINED " + index)))
        .map(reply -> ((RespReply.Status) reply).text().replace("DECLINED ", ""))
        .toList();
  }

  private RespReply shownTo(String user, String command, RespReply reply) {
    ClientAccess client = as(user);
    ScreenedRequest screened = client.screen(words(command), table.parse(words(command)), false);
    assertThat(errorOf(screened.request())).isEmpty();
    return client.shown(screened, reply);
  }

  @Test
  void eachOpOfATransactionNeedsTheCommandThatItStandsFor() {
    for (String pair :
        List.of(
            "set: set k v",
            "del: del k",
            "incrby: add k 1",
            "incrby: addmin k -1 0",
            "get: get k",
            "get: ifeq k v",
            "exists: ifabsent k",
            "exists: ifexists k")) {
      String[] commandAndOp = pair.split(": ", -1);
      setUser("with reset on >pw ~* +txn +" + commandAndOp[0]);
      setUser("without reset on >pw ~* +@all -" + commandAndOp[0]);
      assertAllowed("with", "txn t " + commandAndOp[1]);
      assertDenied("without", "txn t " + commandAndOp[1]);
    }
  }

  /** B274. */
  @ParameterizedTest
  @CsvSource({
    ">pw, off resetpass >pw on",
    ">pw, off reset on >pw ~* +@all",
    ">pw, reset off >pw ~* +@all on",
    ">pw, reset >pw ~* +@all",
    ">pw, reset on ~* +@all",
    ">pw, reset on >new ~* +@all",
    ">pw >second, reset on >second ~* +@all",
    "nopass, reset on >pw ~* +@all"
  })
  void offAndAResetThatDropsAPasswordEndLogins(String passwords, String rules) {
    setUser("team on ~* +@all " + passwords);
    ClientAccess before = as("team");
    setUser("team " + rules);
    assertThat(errorOf(send(before, "get a"))).startsWith("NOAUTH");
    setUser("team on >pw");
    assertThat(errorOf(send(before, "get a"))).startsWith("NOAUTH");
    assertAllowed("team", "get a");
  }

  /** B480. */
  @ParameterizedTest
  @CsvSource({">pw, >pw", ">pw, >next >pw", ">pw, nopass", "nopass, nopass"})
  void aResetThatKeepsThePasswordsKeepsLogins(String passwords, String newPasswords) {
    setUser("team on ~ours:* +@all " + passwords);
    ClientAccess before = as("team");
    send(before, "get ours:a");
    setUser("team reset on ~ours:* +@all " + newPasswords);
    assertThat(before.revocations()).isZero();
    assertThat(errorOf(send(before, "get ours:a"))).isEmpty();

    setUser("team reset on ~less:* +@all " + newPasswords);
    assertThat(before.revocations()).isOne();
    assertThat(errorOf(send(before, "get ours:a"))).startsWith("NOPERM");
  }

  /** B481. */
  @ParameterizedTest
  @ValueSource(strings = {"team", "default"})
  void atTheLimitOfRulesAnyRightCanBeTakenAway(String user) {
    users = UserList.NONE;
    control = control(true);
    setUser("team on >pw ~ours:* +@all");
    setUser("filler ~");
    int room = UserList.MOST_BYTES;
    for (User it : users.users()) {
      room -= it.with(List.of("on")).describe().length();
    }
    users = users.with("filler", List.of("resetkeys", "~" + "x".repeat(room)), 9);
    assertThat(users.with(user, List.of("+get"), 9).isTooLarge()).isTrue();
    assertThat(users.with("newcomer", List.of("-get"), 9).isTooLarge()).isTrue();

    for (String rule : "-del -@write resetkeys resetpass off nocommands reset".split(" ", -1)) {
      setUser(user + " " + rule);
      assertThat(users.isTooLarge()).as(rule).isFalse();
    }
  }

  @Test
  void aCursorIsHiddenAlikeOnEveryNode() {
    var secret = ClusterSecret.draw();
    var here = new CursorCipher(secret);
    assertThat(here.hide(27, 0)).isZero();
    for (long cursor = 27; cursor < 1L << 46; cursor *= 3) {
      long hidden = here.hide(cursor - 17, cursor);
      assertThat(hidden).isGreaterThanOrEqualTo(1L << 46).isEqualTo((long) (double) hidden);
      long revealed = new CursorCipher(secret).reveal(hidden);
      assertThat(revealed).isBetween(cursor - 16, cursor).isEqualTo(here.reveal(hidden));
      long ofRange = (cursor << 6) | (1L << 52);
      assertThat(new CursorCipher(secret).reveal(here.hide(0, ofRange))).isEqualTo(ofRange);
    }
  }

  /** A cursor that was made with another key could name a wrong place. */
  @Test
  void aScanThatNeedsAHiddenCursorIsRefusedUntilThereIsAKey() {
    users = UserList.NONE;
    setUser("team on >pw ~ours:* +@all");
    assertThat(errorOf(send(as("team"), "scan 0"))).startsWith("REFUSED");
  }

  @Test
  void getKeysKnowsATransaction() {
    assertThat(table.parse(words("command getkeys txn t until 5 addmin a -1 0 set b a add a 1")))
        .isEqualTo(
            new Call.Local(
                RespReply.array(RespReply.bulk("t"), RespReply.bulk("a"), RespReply.bulk("b"))));
    assertThat(errorOf(table.parse(words("command getkeys command getkeys get a"))))
        .contains("no key arguments");
  }

  private void assertAllowed(String user, String... commands) {
    assertThat(commands).allMatch(it -> errorOf(send(as(user), it)).isEmpty());
  }

  private void assertDenied(String user, String... commands) {
    assertThat(commands).allMatch(it -> errorOf(send(as(user), it)).startsWith("NOPERM"));
  }

  private static AccessControl control(boolean secure) {
    return new AccessControl(_ -> false, secure, _ -> new CompletableFuture<>());
  }

  private void setUser(String rules) {
    var report = (ParsedRequest.Report) table.parse(words("acl setuser " + rules));
    var set = (TopologyChange.SetUser) ((AclRequest.Change) report.request()).change();
    users = users.with(set.name(), set.rules(), users.epoch() + 1);
    control.learn(users, true);
  }

  private ClientAccess as(String user) {
    var client = new ClientAccess(control);
    assertThat(send(client, "auth " + user + " pw")).isEqualTo(new Call.Local(RespReply.OK));
    return client;
  }

  private ParsedRequest send(ClientAccess client, String command) {
    return client.screen(words(command), table.parse(words(command)), false).request();
  }

  private static List<Bytes> words(String command) {
    return Stream.of(command.split(" ", -1)).map(word -> Bytes.of(word.replace("\"", ""))).toList();
  }

  private static String errorOf(ParsedRequest request) {
    return switch (request) {
      case Call.Refused refused -> refused.problem().text();
      case Call.RefusedWatch refused -> refused.problem().text();
      case Call.Failing failing -> failing.problem().text();
      default -> "";
    };
  }

  private static Glob patternOf(ParsedRequest scan) {
    return scan instanceof Call.AllKeys all ? all.match() : ((Call.Keyspace) scan).match();
  }
}
