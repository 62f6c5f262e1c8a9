package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.audit.ledger.FakeBank.Defect;
import dev.piecewise.store.client.RetryingClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerTest {
  private static final Traffic BRIEF = Traffic.light(5_000, Duration.ofMillis(400));

  private record Run(LoadStatistics figures, Verdict verdict) {}

  private static Run runAgainst(Defect defect) throws Exception {
    try (var bank = new FakeBank(defect)) {
      var ledger = new Ledger(bank.cluster(), 100, Ledger.ZIPF, 1, Duration.ofHours(1));
      ledger.openAccounts();
      return new Run(ledger.offer(BRIEF).await(), ledger.audit());
    }
  }

  @Test
  void aCorrectBankPassesAndEveryRequestIsAccountedFor() throws Exception {
    Run run = runAgainst(Defect.NONE);

    assertThat(run.verdict.examples()).isEmpty();
    assertThat(run.verdict.money()).isEqualTo(run.verdict.openingMoney());
    assertThat(run.verdict.transfers()).isBetween(1_850L, 2_150L);
    assertThat(run.figures.reads().count()).isBetween(430L, 570L);
    assertThat(run.figures.declined()).isPositive();
    assertThat(run.figures.committed()).isEqualTo(run.verdict.committed());
    assertThat(run.figures.committed() + run.figures.declined()).isEqualTo(run.verdict.transfers());
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_CREDIT, should hold",
    "LOSES_TRANSFER, should hold",
    "APPLIES_TWICE, should hold",
    "APPLIES_DECLINE, should hold",
    "LOSES_ENTRY, 'committed, but its journal entry is Nil'",
    "GARBLES_ENTRY, owes",
    "JOURNALS_DECLINE, 'did not commit, but its journal entry'",
    "IGNORES_FLOOR, =-",
    "FORGETS_IDS_BEHIND_MUTE_NODE, should hold"
  })
  void theAuditCatches(Defect defect, String finding) throws Exception {
    Verdict verdict = runAgainst(defect).verdict;

    assertThat(verdict.passed()).isFalse();
    assertThat(verdict.examples()).anyMatch(example -> example.contains(finding));
  }

  @Test
  void silenceLeadsToAResendElsewhereAndCountsAsWaiting() throws Exception {
    Run run = runAgainst(Defect.MUTE_NODE);

    assertThat(run.verdict.examples()).isEmpty();
    assertThat(run.figures.unanswered()).isZero();
    assertThat(run.figures.resends()).isPositive();
    assertThat(run.figures.all().p99Ms()).isGreaterThanOrEqualTo(100);
    assertThat(run.figures.withinLimits()).isFalse();
  }

  @Test
  void morePatientClientsWaitLongerBeforeTheyResend() throws Exception {
    try (var bank = new FakeBank(Defect.MUTE_NODE)) {
      var ledger = new Ledger(bank.cluster(), 100, Ledger.ZIPF, 1, Duration.ofHours(1));
      ledger.openAccounts();
      var patient = RetryPolicy.STANDARD.resendingAfter(Duration.ofSeconds(1));
      var traffic =
          new Traffic(
              BRIEF.transfersPerSecond(),
              Duration.ZERO,
              BRIEF.measured(),
              1,
              BRIEF.connections(),
              patient);

      LoadStatistics figures = ledger.offer(traffic).await();

      assertThat(figures.unanswered()).isZero();
      assertThat(figures.all().p99Ms()).isGreaterThanOrEqualTo(1_000);
    }
  }

  @Test
  void aRefusalIsRetriedAndIsNoAnswer() throws Exception {
    Run run = runAgainst(Defect.BUSY_NODE);

    assertThat(run.verdict.examples()).isEmpty();
    assertThat(run.figures.unanswered()).isZero();
    assertThat(run.figures.resends()).isPositive();
  }

  @Test
  void aTransferThatNobodyHeardOfIsNotPaidAgainOnceItsIdIsForgotten() throws Exception {
    try (var bank = new FakeBank(Defect.NONE);
        var retryingClient = new RetryingClient(bank.cluster().nodes(), 0, Duration.ofMinutes(1))) {
      var transferGenerator =
          new TransferGenerator(bank.cluster(), 100, Skew.steady(0), 1, Duration.ofHours(1));
      var findings = new Findings();
      var outcomes = new Outcomes(transferGenerator, findings);
      long[] opening = new long[(int) transferGenerator.accounts()];
      for (int account = 0; account < opening.length; account++) {
        opening[account] = 1_000;
        retryingClient.call(
            List.of("TXN", "open" + account, "SET", TransferGenerator.key(account), "1000"));
      }
      retryingClient.call(transferGenerator.transfer(outcomes.nextNumber()).command());
      // This one never arrives.
      outcomes.nextNumber();
      bank.forgetIds();

      var sweep = new Sweep(bank.cluster());
      var audit =
          new Audit(
              sweep,
              transferGenerator,
              outcomes,
              new SideCredits(transferGenerator, findings),
              findings);
      Verdict verdict =
          audit.check(
              List.of(audit.conclude()), accounts -> Arrays.copyOf(opening, accounts.length));

      assertThat(verdict.examples()).isEmpty();
      assertThat(verdict.committed()).isEqualTo(2);
    }
  }

  @Test
  void aLaterRunCanAdoptTheBalancesOfAnEarlierOne() throws Exception {
    try (var bank = new FakeBank(Defect.NONE)) {
      var first = new Ledger(bank.cluster(), 100, Ledger.ZIPF, 1, Duration.ofHours(1));
      assertThatThrownBy(first::adoptAccounts).hasMessageContaining("holds no balance");
      first.openAccounts();
      first.offer(BRIEF).await();

      var second = new Ledger(bank.cluster(), 100, Ledger.ZIPF, 1, Duration.ofHours(1));
      second.adoptAccounts();
      second.offer(BRIEF).await();

      assertThat(second.audit().examples()).isEmpty();
    }
  }
}
