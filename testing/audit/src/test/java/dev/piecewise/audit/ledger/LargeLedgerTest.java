package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.audit.ledger.FakeBank.Defect;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Four billion founding accounts, several generators, and one run after another. */
class LargeLedgerTest {
  private static final long ACCOUNTS = 4_000_000_000L;
  private static final Traffic BRIEF = Traffic.light(3_000, Duration.ofMillis(400));
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private record Run(LoadStatistics figures, Verdict verdict) {}

  private interface Part<T> {
    T play(Generators generators) throws Exception;
  }

  @Test
  void generatorsShareOneReportAndOneAuditAndLaterRunsGoOnFromThem() throws Exception {
    try (var bank = founded(Defect.NONE)) {
      for (int generators : List.of(3, 1, 2)) {
        List<Run> runs = together(generators, it -> run(ledger(bank, ACCOUNTS, it)));

        Run first = runs.getFirst();
        assertThat(runs).containsOnly(first);
        assertThat(first.verdict.examples()).isEmpty();
        assertThat(first.verdict.transfers()).isBetween(1_050L, 1_350L);
        assertThat(first.figures.transfers().count()).isEqualTo(first.verdict.transfers());
        assertThat(first.figures.committed()).isEqualTo(first.verdict.committed());
        assertThat(first.verdict.money()).isEqualTo(first.verdict.openingMoney());
        assertThat(first.verdict.accounts()).as("each draws its own").isGreaterThan(1_300);
        assertThat(first.verdict.untouched()).isBetween(48_000L, 52_000L);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSES_CREDIT", "APPLIES_TWICE", "LOSES_ENTRY"})
  void everyGeneratorHearsOfAViolation(Defect defect) throws Exception {
    try (var bank = founded(defect)) {
      assertThat(together(3, it -> run(ledger(bank, ACCOUNTS, it))))
          .noneMatch(run -> run.verdict.passed());
    }
  }

  @Test
  void aRunThatWasCutShortIsRecoveredFromItsJournalEntries() throws Exception {
    try (var bank = founded(Defect.NONE)) {
      ledger(bank, ACCOUNTS, Generators.alone()).offer(BRIEF).await();

      assertThat(run(ledger(bank, ACCOUNTS, Generators.alone())).verdict.examples()).isEmpty();
    }
  }

  @Test
  void generatorsShareTheRecoveryOfARunThatWasCutShort() throws Exception {
    try (var bank = founded(Defect.NONE)) {
      together(3, it -> ledger(bank, ACCOUNTS, it).offer(BRIEF).await());

      assertThat(together(2, it -> run(ledger(bank, ACCOUNTS, it))))
          .allMatch(run -> run.verdict.passed());
    }
  }

  @Test
  void aChangeToAnUntouchedAccountFailsTheAuditAndIsRefusedByTheNextRun() throws Exception {
    try (var bank = founded(Defect.NONE)) {
      Ledger ledger = ledger(bank, 100, Generators.alone());
      bank.put(TransferGenerator.key(7), "9999");

      assertThat(ledger.audit().examples()).singleElement().asString().contains("7 should hold");
      assertThatThrownBy(() -> ledger(bank, 100, Generators.alone()))
          .hasMessageContaining("has changed them");
    }
  }

  @Test
  void aGeneratorThatEndsOrNeverComesEndsTheOthers() throws IOException {
    assertThatThrownBy(() -> together(3, it -> it.index() == 2 ? null : it.gather(1, int.class)))
        .hasMessageContaining("another generator has ended");
    InetSocketAddress address = freeAddress();
    assertThatThrownBy(() -> Generators.meet(address, 0, 3, Duration.ofMillis(10)))
        .hasMessageContaining("generators [1, 2] did not come");
  }

  private static FakeBank founded(Defect defect) throws IOException {
    var bank = new FakeBank(defect);
    bank.found();
    return bank;
  }

  /** The seed is always the same, so each run meets the accounts that earlier ones have changed. */
  private static Ledger ledger(FakeBank bank, long accounts, Generators generators)
      throws Exception {
    var skew = Skew.steady(Ledger.ZIPF);
    var ledger = new Ledger(bank.cluster(), accounts, skew, 1, Duration.ofHours(1), generators);
    ledger.adoptFoundingBalances();
    return ledger;
  }

  private static Run run(Ledger ledger) throws Exception {
    return new Run(ledger.offer(BRIEF).await(), ledger.audit());
  }

  private static <T> List<T> together(int count, Part<T> part) throws Exception {
    InetSocketAddress address = freeAddress();
    var futures = new ArrayList<Future<T>>();
    try (var threads = Executors.newCachedThreadPool()) {
      while (futures.size() < count) {
        int index = futures.size();
        futures.add(
            threads.submit(
                () -> {
                  try (var generators = Generators.meet(address, index, count, PATIENCE)) {
                    return part.play(generators);
                  }
                }));
      }
    }
    var results = new ArrayList<T>();
    for (Future<T> future : futures) {
      results.add(Sweep.resultOf(future));
    }
    return results;
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
