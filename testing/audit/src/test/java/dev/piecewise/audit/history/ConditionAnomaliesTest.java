package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.CYCLE;
import static dev.piecewise.audit.history.Violation.Kind.REFUSED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;

import org.junit.jupiter.api.Test;

/** WATCH and the conditions of TXN must fail when they should, and only then. */
class ConditionAnomaliesTest {
  @Test
  void execIsNullJustIfAWatchedKeyWasTouched() {
    isAllowed(
        """
        1 1-2 WATCH x y = +OK
        1 3-4 MGET x y = [nil nil]
        2 5-6 APPEND y b, = :2
        1 7-8 SET x a,; = nil
        """);
    shows(
        CYCLE,
        """
        1 1-2 WATCH x y = +OK
        1 3-4 MGET x y = [nil nil]
        2 5-6 APPEND y b, = :2
        1 7-8 SET x a,; = [+OK]
        """);
    shows(
        UNJUSTIFIED,
        """
        1 1-2 WATCH x y = +OK
        1 3-4 MGET x y = [nil nil]
        1 7-8 SET x a,; = nil
        2 9-10 APPEND y b, = :2
        """);
  }

  @Test
  void aWriteBeforeTheWatchIsNoTouch() {
    shows(
        UNJUSTIFIED,
        """
        2 1-2 APPEND x b, = :2
        1 3-4 WATCH x = +OK
        1 5-6 APPEND x a,; = nil
        """);
  }

  @Test
  void aNullExecWrote() {
    shows(
        REFUSED_WRITE,
        """
        1 1-2 WATCH x y = +OK
        1 3-4 MGET x y = [nil nil]
        2 5-6 APPEND y b, = :2
        1 7-8 SET x a,; = nil
        2 9-10 GET x = a,
        """);
  }

  @Test
  void execRunsUnprotected() {
    shows(
        WRONG_REPLY,
        """
        1 1-2 WATCH x = -REFUSED
        1 3-4 SET x a,; = [+OK]
        """);
  }

  @Test
  void twoClientsWinOneRace() {
    shows(
        CYCLE,
        """
        1 1-9 TXN s IFABSENT x SET x a, = +COMMITTED
        2 1-9 TXN t IFABSENT x SET x b, = +COMMITTED
        """);
  }

  @Test
  void aConditionFailsOnlyIfTheKeyChanged() {
    isAllowed(
        """
        1 1-2 APPEND x a, = :2
        2 3-6 TXN t IFEQ x a, SET x a,b, = +DECLINED 0
        1 5-8 APPEND x c, = :4
        """);
    shows(
        UNJUSTIFIED,
        """
        1 1-2 APPEND x a, = :2
        1 3-4 GET x = a,
        2 5-6 TXN t IFEQ x a, SET x a,b, = +DECLINED 0
        1 7-8 APPEND x c, = :4
        """);
  }

  @Test
  void aWriteInDoubtExcusesADeclineUntilAReadShowsThatItNeverLanded() {
    String declined =
        """
        1 1-2 APPEND x a, = ?
        2 3-4 TXN t IFABSENT x SET x b, = +DECLINED 0
        """;
    isAllowed(declined);
    shows(UNJUSTIFIED, declined + "2 5-6 GET x = nil");
  }

  @Test
  void anOpThatCannotBeFalseIsDeclined() {
    shows(
        UNJUSTIFIED,
        """
        1 1-2 TXN t SET x a, = +DECLINED 0
        """);
  }
}
