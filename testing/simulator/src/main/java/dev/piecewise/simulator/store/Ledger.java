package dev.piecewise.simulator.store;

import dev.piecewise.audit.ledger.Transfer;
import dev.piecewise.audit.ledger.Zipf;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.simulator.Simulation;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.frontend.resp.RespReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * Offers the ledger's workload, however slow the answers are, and holds those to its own books. An
 * answer that cannot be right fails the simulation.
 */
public final class Ledger {
  private static final int HOTTEST = 10;
  private static final int AUDITED = 5_000;
  private static final long SLICE_MICROS = 100_000;
  private static final long AFTER_ERROR_MICROS = 5_000;
  private static final long DEADLINE_MILLIS = 600_000;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** In microseconds, from the first sending. */
  public final Histogram waits = new Histogram(3);

  public final Histogram hotWaits = new Histogram(3);
  public final Histogram snapshotWaits = new Histogram(3);
  public long commits;
  public long declines;
  public long errors;
  public long resends;

  /** It is sent to one client after another, until some copy has an answer that is no error. */
  private final class Request {
    final byte[] text;
    final Consumer<RespReply> onAnswer;
    final long dueMicros;

    /** Whether all copies must get the same answer. */
    boolean hasId;

    /** Null until it is answered. */
    RespReply answer;

    int copies;

    Request(long dueMicros, List<String> words, Consumer<RespReply> onAnswer) {
      this.dueMicros = dueMicros;
      this.onAnswer = onAnswer;
      text = SimulatedClient.textOf(words);
      open++;
    }

    void send() {
      resends += copies++ > 0 ? 1 : 0;
      int copy = copies;
      boolean isSent =
          clients.get(random.nextInt(clients.size())).send(text, reply -> hear(copy, reply));
      if (scenario.resendMicros > 0) {
        sendAgain(copy, isSent ? scenario.resendMicros : AFTER_ERROR_MICROS);
      }
    }

    /** It backs off as it ages, so that a long outage does not bring ever more copies. */
    void sendAgain(int copy, long micros) {
      long now = simulation.nowMicros();
      simulation.at(
          now + Math.max(micros, (now - dueMicros) / 8),
          () -> {
            if (answer == null && copies == copy) {
              send();
            }
          });
    }

    void hear(int copy, RespReply reply) {
      boolean isError = reply instanceof RespReply.Problem;
      errors += isError ? 1 : 0;
      if (isError && scenario.resendMicros > 0) {
        sendAgain(copy, AFTER_ERROR_MICROS);
      } else if (answer == null) {
        answer = reply;
        open--;
        onAnswer.accept(reply);
      } else {
        Require.that(!hasId || answer.equals(reply), "a resent transfer gets the same answer");
      }
    }
  }

  private final SimulatedStore store;
  private final Simulation simulation;
  private final Scenario scenario;
  private final Accounts accounts;
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final SplittableRandom workload;
  private final SplittableRandom random;
  private final ShardMap map;
  private final Zipf zipf;

  /** Of the accounts that have been drawn, by the answers so far. */
  private final TreeMap<Integer, Long> balances = new TreeMap<>();

  private final Set<Integer> inDoubt = new HashSet<>();
  private long transfers;
  private long open;
  private double dueMicros;

  public Ledger(SimulatedStore store) {
    this.store = store;
    simulation = store.simulation;
    scenario = store.scenario;
    accounts = new Accounts(scenario);
    map = store.config.shardMap();
    workload = new SplittableRandom(scenario.seed).split();
    random = simulation.newRandom();
    zipf = new Zipf(scenario.accounts, scenario.zipf);
    int all = scenario.nodes + scenario.coordinators;
    int doors =
        scenario.doors > 0
            ? scenario.doors
            : scenario.coordinators > 0 ? scenario.coordinators : all;
    for (int number = 0; number < scenario.connections; number++) {
      int door = doors > scenario.connections ? number * doors / scenario.connections : number;
      clients.add(new SimulatedClient(store, all - doors + door % doors, number / doors));
    }
  }

  /** Offers the load for some time, at a rate that goes evenly from one share of it to another. */
  public void run(Duration time, double fromShare, double toShare) {
    long start = simulation.nowMicros();
    long end = start + Simulation.microsOf(time);
    for (long from = start; from < end; from += SLICE_MICROS) {
      long to = Math.min(end, from + SLICE_MICROS);
      double progress = (double) (to - start) / (double) (end - start);
      double rate = scenario.rate * (fromShare + progress * (toShare - fromShare));
      for (dueMicros = (double) from; advance(rate) < (double) to; ) {
        prepareOne();
      }
      simulation.runUntil(to);
    }
  }

  public void run(Duration time) {
    run(time, 1, 1);
  }

  /** Makes so many transfers with their reads, to be sent from now on. Returns when the last is. */
  public long prepare(int count) {
    dueMicros = Math.max(dueMicros, (double) simulation.nowMicros());
    for (long end = transfers + count; transfers < end; advance(scenario.rate)) {
      prepareOne();
    }
    return (long) dueMicros;
  }

  private double requestsPerTransfer() {
    return 1 + scenario.reads + scenario.snapshots;
  }

  private double advance(double rate) {
    dueMicros += workload.nextExponential() * 1e6 / rate / requestsPerTransfer();
    return dueMicros;
  }

  private void prepareOne() {
    int from;
    int to;
    do {
      from = draw();
      to = draw();
    } while (shardOf(from) == shardOf(to));
    double kind = workload.nextDouble(requestsPerTransfer());
    if (kind < scenario.reads) {
      offer(List.of("GET", Accounts.key(from)), waits, from < HOTTEST, Ledger::checkFloor);
    } else if (kind < scenario.reads + scenario.snapshots) {
      var words = List.of("MGET", Accounts.key(from), Accounts.key(to));
      offer(words, snapshotWaits, false, Ledger::checkFloor);
    } else {
      String name = Long.toString((1L << 60) + transfers++, Character.MAX_RADIX);
      long deadline = Simulation.EPOCH_MILLIS + (long) dueMicros / 1000 + DEADLINE_MILLIS;
      var transfer = new Transfer(name, deadline, from, to, workload.nextInt(1, 101));
      boolean isHot = Math.min(from, to) < HOTTEST;
      offer(transfer.command(), waits, isHot, it -> book(transfer, it)).hasId = true;
    }
  }

  private int draw() {
    int account = zipf.draw(workload);
    if (!balances.containsKey(account)) {
      balances.put(account, accounts.opening(account));
      store.preload(Accounts.key(account), balances.get(account).toString());
    }
    return account;
  }

  /** That of the hottest account. */
  int hottestShard() {
    return shardOf(0);
  }

  private int shardOf(int account) {
    return map.ownerOf(Slots.of(Bytes.of(Accounts.key(account)))).shard();
  }

  private Request offer(
      List<String> words, Histogram kind, boolean isHot, Consumer<RespReply> onAnswer) {
    long due = (long) dueMicros;
    var request =
        new Request(
            due,
            words,
            reply -> {
              kind.recordValue(simulation.nowMicros() - due);
              if (isHot) {
                hotWaits.recordValue(simulation.nowMicros() - due);
              }
              onAnswer.accept(reply);
            });
    simulation.at(due, request::send);
    return request;
  }

  private void book(Transfer transfer, RespReply reply) {
    switch (reply) {
      case RespReply.Status(String text) when text.equals("COMMITTED") -> {
        commits++;
        balances.merge((int) transfer.from(), (long) -transfer.amount(), Long::sum);
        balances.merge((int) transfer.to(), (long) transfer.amount(), Long::sum);
      }
      case RespReply.Status _ -> declines++;
      default -> inDoubt.addAll(List.of((int) transfer.from(), (int) transfer.to()));
    }
  }

  private static void checkFloor(RespReply reply) {
    if (reply instanceof RespReply.Array(List<RespReply> items)) {
      items.forEach(Ledger::checkFloor);
    } else if (!(reply instanceof RespReply.Problem)) {
      Require.that(
          reply instanceof RespReply.Bulk(Bytes value) && value.at(0) != '-',
          "every account is there, and nobody is overdrawn");
    }
  }

  public void resetWaits() {
    List.of(waits, hotWaits, snapshotWaits).forEach(Histogram::reset);
  }

  /** Sends plain writes on one connection, all at once, and returns the virtual time they took. */
  public long pipelineMicros(int count) {
    long start = simulation.nowMicros();
    for (int number = 0; number < count; number++) {
      open++;
      clients.getFirst().send(List.of("SET", "plain:" + number, "value"), _ -> open--);
    }
    awaitAnswers();
    return simulation.nowMicros() - start;
  }

  /**
   * Waits for every answer, and compares the hottest balances with the books.
   *
   * @throws dev.piecewise.simulator.SimulationFailure if one is missing or differs
   */
  public void audit() {
    awaitAnswers();
    long due = simulation.nowMicros();
    long gap = Math.max(50, 1_000_000 / scenario.rate / 4);
    for (int account :
        balances.keySet().stream().filter(it -> !inDoubt.contains(it)).limit(AUDITED).toList()) {
      RespReply expected = RespReply.bulk(Long.toString(balances.get(account)));
      String promise = Accounts.key(account) + " holds " + balances.get(account);
      due += gap;
      var read =
          new Request(
              due,
              List.of("GET", Accounts.key(account)),
              reply -> Require.that(reply.equals(expected), promise + ", and not " + reply));
      simulation.at(due, read::send);
    }
    awaitAnswers();
  }

  private void awaitAnswers() {
    if (!simulation.runUntil(() -> open == 0, PATIENCE)) {
      throw simulation.failure(new IllegalStateException(open + " requests have no answer"));
    }
  }
}
