package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.CYCLE;
import static dev.piecewise.audit.history.Violation.Kind.REFUSED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.UNSTEADY_ID;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;

import org.junit.jupiter.api.Test;

/** An id has at most one outcome, for good, whichever node is asked. */
class IdAnomaliesTest {
  @Test
  void anOutcomeMayComeLate() {
    isAllowed(
        """
        1 1-2 TXN t SET x a, = -INDOUBT
        2 3-4 TXN.STATUS t = +UNKNOWN
        2 5-6 TXN t SET x a, = -INDOUBT
        2 7-8 TXN.STATUS t = +COMMITTED
        2 9-10 TXN t SET x b, = -IDREUSED
        2 11-12 GET x = a,
        """);
  }

  @Test
  void twoNodesDecideDifferently() {
    shows(
        UNSTEADY_ID,
        """
        1 1-8 TXN t IFABSENT x SET x a, = +COMMITTED
        2 1-9 TXN.STATUS t = +DECLINED 0
        """);
  }

  @Test
  void anOutcomeIsForgotten() {
    shows(
        UNSTEADY_ID,
        """
        1 1-2 TXN t SET x a, = +COMMITTED
        2 3-4 TXN.STATUS t = +UNKNOWN
        """);
  }

  @Test
  void aLateResendExpiresOnlyWithNoOutcomeOnRecord() {
    isAllowed(
        """
        1 1-2 TXN t UNTIL 5 SET x a, = -INDOUBT
        1 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        2 8-9 GET x = nil
        """);
    shows(
        UNSTEADY_ID,
        """
        1 1-2 TXN t UNTIL 5 SET x a, = +COMMITTED
        1 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        """);
    shows(
        REFUSED_WRITE,
        """
        1 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        2 8-9 GET x = a,
        """);
  }

  @Test
  void anExpiredIdBindsTheRequestsThatWereInDoubt() {
    isAllowed(
        """
        1 1-2 TXN t UNTIL 5 SET x a, = -INDOUBT
        2 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        2 8-9 GET x = nil
        """);
    shows(
        REFUSED_WRITE,
        """
        1 1-2 TXN t UNTIL 5 SET x a, = -INDOUBT
        2 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        2 8-9 GET x = a,
        """);
    shows(
        UNSTEADY_ID,
        """
        1 1-9 TXN t UNTIL 5 SET x a, = +COMMITTED
        2 6-7 TXN t UNTIL 5 SET x a, = -EXPIRED
        """);
  }

  @Test
  void anIdIsUsedForSomethingElse() {
    shows(
        UNSTEADY_ID,
        """
        1 1-2 TXN t SET x a, = +COMMITTED
        2 3-4 TXN t SET x b, = +COMMITTED
        """);
  }

  @Test
  void anOutcomeComesBeforeAnyRequest() {
    shows(
        REFUSED_WRITE,
        """
        2 1-2 TXN.STATUS t = +COMMITTED
        1 3-4 TXN t SET x a, = -INDOUBT
        """);
  }

  @Test
  void aTransactionIsToldThatItHadNoEffect() {
    shows(WRONG_REPLY, "1 1-2 TXN t SET x a, = -TRYAGAIN");
  }

  @Test
  void theOutcomeAndTheDataDisagree() {
    shows(
        CYCLE,
        """
        1 1-2 TXN t SET x a, = ?
        2 3-4 TXN.STATUS t = +COMMITTED
        2 5-6 GET x = nil
        """);
    shows(
        CYCLE,
        """
        1 1-2 TXN t SET x a, = ?
        2 3-4 GET x = a,
        2 5-6 TXN.STATUS t = +UNKNOWN
        """);
  }

  @Test
  void aReceiptIsAReadThatEveryReplyRepeats() {
    String before =
        """
        1 1-2 APPEND x a, = :2
        1 3-4 TXN t GET x SET y b, GET y = [+COMMITTED a, b,]
        1 5-6 APPEND x c, = :4
        """;
    isAllowed(before + "2 7-8 TXN.STATUS t = [+COMMITTED a, b,]");
    shows(UNSTEADY_ID, before + "2 7-8 TXN.STATUS t = [+COMMITTED a,c, b,]");
    shows(Violation.Kind.CYCLE, before + "2 7-8 TXN u GET x = [+COMMITTED a,]");
    shows(Violation.Kind.WRONG_REPLY, before + "2 7-8 TXN u GET x = +COMMITTED");
  }
}
