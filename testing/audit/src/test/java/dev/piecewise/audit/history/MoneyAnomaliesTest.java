package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_MONEY;

import org.junit.jupiter.api.Test;

/** Two accounts that open with 100 each. */
class MoneyAnomaliesTest {
  private static final String OPENING =
      "9 1-2 TXN open ADD account:a 100 ADD account:b 100 = +COMMITTED\n";

  @Test
  void aSnapshotShowsATransferWhollyOrNotAtAll() {
    isAllowed(
        OPENING
            + """
            1 3-9 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            2 4-5 MGET account:a account:b = [100 100]
            2 6-7 MGET account:a account:b = [70 130]
            """);
    shows(
        WRONG_MONEY,
        OPENING
            + """
            1 3-9 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            2 4-5 MGET account:a account:b = [70 100]
            """);
  }

  @Test
  void aStaleSnapshotWithTheRightTotal() {
    shows(
        WRONG_MONEY,
        OPENING
            + """
            1 3-4 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            2 5-6 MGET account:a account:b = [100 100]
            """);
  }

  @Test
  void aResendIsAppliedAgain() {
    shows(
        WRONG_MONEY,
        OPENING
            + """
            1 3-4 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            1 5-6 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            2 7-8 MGET account:a account:b = [40 160]
            """);
  }

  @Test
  void aRefusedTransferMovesMoney() {
    shows(
        WRONG_MONEY,
        OPENING
            + """
            1 3-4 TXN t UNTIL 2 ADDMIN account:a -30 0 ADD account:b 30 = -EXPIRED
            2 5-6 MGET account:a account:b = [70 130]
            """);
  }

  @Test
  void anOverdraft() {
    shows(
        WRONG_MONEY,
        OPENING
            + """
            1 3-4 TXN t ADDMIN account:a -101 0 ADD account:b 101 = +COMMITTED
            2 5-6 MGET account:a account:b = [$-1 201]
            """);
  }

  @Test
  void aDeclineNeedsAMomentWithTooLittle() {
    isAllowed(
        OPENING
            + """
            1 3-6 TXN s ADDMIN account:a -71 0 ADD account:b 71 = +DECLINED 0
            2 5-8 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            """);
    shows(
        UNJUSTIFIED,
        OPENING
            + """
            1 3-6 TXN s ADDMIN account:a -70 0 ADD account:b 70 = +DECLINED 0
            2 5-8 TXN t ADDMIN account:a -30 0 ADD account:b 30 = +COMMITTED
            """);
  }

  @Test
  void aTransferThatNeverHappenedExcusesNoDecline() {
    shows(
        UNJUSTIFIED,
        OPENING
            + """
            1 3-6 TXN s ADDMIN account:a -71 0 ADD account:b 71 = +DECLINED 0
            2 3-4 TXN t ADDMIN account:a -30 0 ADD account:b 30 = -INDOUBT
            2 8-9 TXN.STATUS t = +UNKNOWN
            """);
  }
}
