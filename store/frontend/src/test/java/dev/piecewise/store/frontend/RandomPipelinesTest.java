package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.command.AclRequest;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Pipelines that mix logins, changes of users, MULTI, shedding and deadlines are answered as if
 * each request had been sent after the reply to the last. B254, B259 and B262.
 */
class RandomPipelinesTest {
  @Test
  void everyReplyIsThatOfItsTurn() {
    var seen = new TreeSet<String>();
    for (int seed = 0; seed < 500; seed++) {
      var run = new Run(seed);
      run.play();
      run.judge();
      run.client.replies.forEach(reply -> seen.add(reply.split(" ", -1)[0]));
    }
    assertThat(seen)
        .contains(
            "-EXECABORT", "-INDOUBT", "-NOAUTH", "-NOPERM", "-REFUSED", "-TRYAGAIN", "-WRONGPASS")
        .contains("+COMMITTED", "[+COMMITTED,", "[+OK]", "[:1]", ":1", "a", "b");
  }

  @Test
  void aDeletedUsersWaitingCallsDoNotRun() {
    var run = new Run(0);
    run.client.send("AUTH a pw; INCR a:1; GET a:2; MULTI; INCR a:3; EXEC; CONFIG GET save; INFO");
    run.deleteUserA();
    run.perform(run.client.open.getFirst());

    assertThat(run.client.open).isEmpty();
    assertThat(run.client.replies)
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly(
            "+OK", ":1", "-REFUSED", "+OK", "+QUEUED", "-REFUSED", "-REFUSED", "-REFUSED");
  }

  @Test
  void anOperatorsCommandDoesNotRunAheadOfItsExec() {
    var client = new VirtualClient();
    client.send("MULTI; PIECEWISE CONFIG; EXEC");
    assertThat(client.replies)
        .map(reply -> reply.split(" ", -1)[0])
        .containsExactly("+OK", "-ERR", "-EXECABORT");
  }

  /** Each user has the keys that begin with its name, and c may not EXEC. No key is used twice. */
  private static final class Run {
    private final int seed;
    private final SplittableRandom random;
    private final AccessControl control =
        new AccessControl(Bytes.of("token")::equals, true, this::change);
    private final VirtualClient client = new VirtualClient(control);
    private final List<String> requests = new ArrayList<>(List.of("AUTH a pw"));
    private final Set<String> written = new TreeSet<>();
    private UserList users = UserList.NONE;
    private int repliesAtDeletion = Integer.MAX_VALUE;
    private List<Store.Request> openAtDeletion;

    // What one who sent a request at a time would know.
    private String user = "c";
    private String queuedUser;
    private String passwordOfB = "pw0";
    private List<String> queuedKeys;
    private boolean doomed;

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      client.send("AUTH operator token; ACL SETUSER a on >pw ~a:* ~id* +@all");
      client.send("ACL SETUSER b on >pw0 ~b:* ~id* +@all; ACL SETUSER c on >pw ~id* +@all -exec");
      client.send("AUTH c pw");
      assertThat(client.replies).hasSize(5).containsOnly("+OK");
      client.replies.clear();
    }

    private CompletableFuture<RespReply> change(AccessControl.OperatorCall call) {
      var set = (TopologyChange.SetUser) ((AclRequest.Change) call.request()).change();
      users = users.with(set.name(), set.rules(), users.epoch() + 1);
      control.learn(users, true);
      return CompletableFuture.completedFuture(RespReply.OK);
    }

    void deleteUserA() {
      users = users.without(List.of("a"), users.epoch() + 1);
      control.learn(users, true);
      repliesAtDeletion = client.replies.size();
      openAtDeletion = List.copyOf(client.open);
    }

    private void compose() {
      boolean insideMulti = false;
      while (requests.size() < 120 || insideMulti) {
        String key = (random.nextInt(4) == 0 ? "b:" : "a:") + requests.size();
        String password = "pw" + random.nextInt(2);
        String next =
            switch (random.nextInt(14)) {
              case 0, 1, 2 -> !insideMulti ? "MULTI" : random.nextInt(5) == 0 ? "DISCARD" : "EXEC";
              case 3 -> "AUTH a pw";
              case 4 -> "AUTH b " + password;
              case 5 -> "ACL WHOAMI";
              case 6 ->
                  insideMulti
                      ? "GET " + key
                      : "AUTH operator token; TXN.STATUS id; ACL SETUSER b resetpass >"
                          + password
                          + "; AUTH c pw";
              case 7, 8 -> insideMulti ? "INCR " + key : "TXN id ADD " + key + " 1";
              case 9, 10 -> insideMulti ? "GET " + key : "TXN.STATUS id";
              case 11 -> "GET " + key;
              default -> "INCR " + key;
            };
        insideMulti = next.equals("MULTI") || (insideMulti && !next.matches("EXEC|DISCARD"));
        requests.addAll(List.of(next.split("; ", -1)));
      }
    }

    void play() {
      compose();
      String unsent = String.join("\r\n", requests) + "\r\n";
      int deletionStep = random.nextInt(600);
      for (int step = 0; client.replies.size() < requests.size(); step++) {
        assertThat(client.channel.isOpen() && step < 100_000).as("seed %d goes on", seed).isTrue();
        int choice = random.nextInt(20);
        if (step == deletionStep) {
          deleteUserA();
        } else if (choice == 0) {
          client.pass(random.nextInt(4) == 0 ? 1_600 : 30);
        } else if (choice == 1) {
          client.share = new ClientShare(random.nextInt(1, 20), random.nextBoolean());
        } else if (choice == 2) {
          client.reads(random.nextInt(3) > 0);
        } else if (choice < 10 && !unsent.isEmpty()) {
          int cut = Math.min(unsent.length(), random.nextInt(1, 300));
          client.sendBytes(unsent.substring(0, cut));
          unsent = unsent.substring(cut);
        } else if (!client.open.isEmpty()) {
          perform(client.open.get(random.nextInt(client.open.size())));
        }
      }
      assertThat(client.open).as("seed %d", seed).isEmpty();
    }

    void perform(Store.Request request) {
      List<Op> ops =
          switch (request.command()) {
            case Command.Run run -> run.ops();
            case Command.Batch batch -> batch.ops();
            case Command.RunOnce once -> once.ops();
            default -> List.of();
          };
      for (Op op : ops) {
        if (openAtDeletion != null && !openAtDeletion.contains(request)) {
          assertThat(op.key().utf8()).as("after the deletion, seed %d", seed).startsWith("b:");
        }
        assertThat(op instanceof Op.Get || written.add(op.key().utf8())).isTrue();
      }
      client.answer(
          request,
          switch (request.command()) {
            case Command.RunOnce _ -> new CommandResult.Committed(List.of());
            case Command.Status _ ->
                new CommandResult.Committed(
                    List.of(new OpResult.Value(Optional.of(Bytes.of("secret")))));
            default -> new SerialStore(Map.of()).run(ops);
          });
    }

    void judge() {
      var confirmed = new TreeSet<String>();
      for (int index = 0; index < requests.size(); index++) {
        String[] words = requests.get(index).split(" ", -1);
        String reply = client.replies.get(index);
        boolean mayBeOut =
            index >= repliesAtDeletion
                && (user.equals("a")
                    || (queuedKeys != null && "a".equals(queuedUser))
                    || requests.get(index).equals("AUTH a pw"));
        assertThat(reply)
            .as("seed %d, request %d: %s", seed, index, requests.get(index))
            .matches(expected(words) + (mayBeOut ? "|-(NOAUTH|WRONGPASS|EXECABORT).*" : ""));
        follow(words, reply, confirmed);
      }
      assertThat(written).as("seed %d", seed).isEqualTo(confirmed);
    }

    private String expected(String[] words) {
      if (words[0].matches("GET|INCR|TXN") && !keyIn(words).startsWith(user + ":")) {
        return "-NOPERM.*";
      } else if (queuedKeys != null && !words[0].matches("EXEC|DISCARD")) {
        return "\\+QUEUED";
      } else if (queuedKeys == null && words[0].matches("EXEC|DISCARD")) {
        return "-(ERR|NOPERM).*";
      }
      return switch (words[0]) {
        case "AUTH" -> isWrongLogIn(words) ? "-WRONGPASS.*" : "\\+OK";
        case "ACL" -> words[1].equals("WHOAMI") ? String.valueOf(user) : "\\+OK";
        case "GET" -> "\\$-1|-REFUSED.*";
        case "INCR" -> ":1|-REFUSED.*";
        case "TXN" -> "\\+COMMITTED|-INDOUBT.*";
        case "TXN.STATUS" ->
            "-TRYAGAIN|" + ("operator".equals(user) ? ".*secret.*" : "\\+COMMITTED");
        case "EXEC" -> doomed || "c".equals(user) ? "-EXECABORT.*" : "\\[.*|-REFUSED.*";
        default -> "\\+OK";
      };
    }

    private void follow(String[] words, String reply, Set<String> confirmed) {
      if (queuedKeys == null) {
        if (words[0].equals("MULTI") && reply.equals("+OK")) {
          queuedKeys = new ArrayList<>();
          queuedUser = user;
          doomed = false;
        } else if (words[0].equals("AUTH") && reply.equals("+OK")) {
          user = words[1];
        } else if (words[0].equals("ACL") && words[1].equals("SETUSER")) {
          passwordOfB = words[4].substring(1);
        } else if (words[0].matches("INCR|TXN") && !reply.startsWith("-")) {
          confirmed.add(keyIn(words));
        }
      } else if (words[0].matches("EXEC|DISCARD")) {
        if (reply.startsWith("[")) {
          confirmed.addAll(queuedKeys);
          user = queuedUser;
        }
        queuedKeys = null;
      } else if (reply.startsWith("-") || isWrongLogIn(words)) {
        doomed = true;
      } else if (words[0].equals("AUTH")) {
        queuedUser = words[1];
      } else if (words[0].equals("INCR")) {
        queuedKeys.add(keyIn(words));
      }
    }

    private boolean isWrongLogIn(String[] words) {
      return words[0].equals("AUTH") && words[1].equals("b") && !words[2].equals(passwordOfB);
    }

    private static String keyIn(String[] words) {
      return words[words[0].equals("TXN") ? 3 : 1];
    }
  }
}
