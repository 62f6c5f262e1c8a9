package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.CYCLE;
import static dev.piecewise.audit.history.Violation.Kind.UNJUSTIFIED;

import org.junit.jupiter.api.Test;

/**
 * Each exception to the order of a pipeline, beside the nearest history that it does not excuse.
 */
class ConnectionOrderTest {
  @Test
  void aReadMayPassAReadOnlyIfTheyShareNoKey() {
    isAllowed(
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x = a,
        1 2-9 GET y = nil
        """);
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x = a,
        1 2-9 GET z = nil
        1 3-9 GET x = nil
        """);
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 MGET x z = [a, nil]
        1 2-9 MGET z y = [nil nil]
        """);
  }

  @Test
  void aReadThatIsNotPipelinedPassesNothing() {
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-2 GET x = a,
        1 3-9 GET y = nil
        """);
  }

  @Test
  void aTxnOrARefusalBetweenTwoReadsOfAKeyDoesNotFreeThem() {
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x = a,
        1 2-9 TXN t IFEQ x a, SET z c, = -INDOUBT
        1 3-9 GET x = -REFUSED
        1 4-9 GET x = nil
        """);
  }

  @Test
  void aReadMayPassATxnOnlyIfTheyShareNoKey() {
    isAllowed(
        """
        1 1-9 TXN t SET x a, = +COMMITTED
        1 2-9 GET y = nil
        2 1-9 GET x; APPEND y b, = [nil :2]
        """);
    shows(
        CYCLE,
        """
        1 1-9 TXN t SET x a, = +COMMITTED
        1 2-9 GET x = nil
        """);
    shows(
        CYCLE,
        """
        1 1-9 TXN t IFABSENT z SET x a, = +COMMITTED
        1 2-9 MGET z y = [nil nil]
        2 1-9 GET x; APPEND y b, = [nil :2]
        """);
  }

  @Test
  void aReadFollowsEveryEarlierTxnOnItsKey() {
    shows(
        CYCLE,
        """
        1 1-9 TXN t IFABSENT z SET x a, = +COMMITTED
        1 2-9 TXN u IFABSENT z SET y b, = +COMMITTED
        1 3-9 MGET z w = [nil nil]
        2 1-9 GET x; APPEND w c, = [nil :2]
        """);
  }

  @Test
  void aReadMayPassAStatusOrATxnInDoubt() {
    isAllowed(
        """
        2 1-9 TXN t SET x a, = +COMMITTED
        1 1-9 TXN.STATUS t = +COMMITTED
        1 2-9 GET x = nil
        """);
    isAllowed(
        """
        1 1-9 TXN t SET x a, = -INDOUBT
        1 2-9 GET x = nil
        2 10-11 GET x = a,
        """);
  }

  @Test
  void aTxnMayPassReadsAndTxns() {
    isAllowed(
        """
        1 1-9 GET x = a,
        1 2-9 TXN t SET x a, = +COMMITTED
        """);
    isAllowed(
        """
        1 1-9 TXN u IFEQ x a, SET x a,b, = +COMMITTED
        1 2-9 TXN t SET x a, = +COMMITTED
        2 10-11 GET x = a,b,
        """);
  }

  @Test
  void nothingPassesAPlainWrite() {
    shows(
        CYCLE,
        """
        1 1-9 APPEND x a, = :2
        1 2-9 GET z = nil
        1 3-9 GET x = nil
        """);
    shows(
        CYCLE,
        """
        1 1-9 APPEND y b, = :2
        1 2-9 TXN t SET x a, = +COMMITTED
        2 1-9 MGET x y = [a, nil]
        """);
    shows(
        CYCLE,
        """
        1 1-9 APPEND y b, = :2
        1 2-9 TXN.STATUS t = +UNKNOWN
        3 1-9 TXN t SET x a, = +COMMITTED
        2 1-9 MGET x y = [a, nil]
        """);
  }

  @Test
  void anotherCopyOfATxnMayComeBeforeThePlainWrite() {
    isAllowed(
        """
        1 1-9 APPEND y b, = :2
        1 2-9 TXN t SET x a, = +COMMITTED
        3 3-9 TXN t SET x a, = +COMMITTED
        2 1-9 MGET x y = [a, nil]
        """);
  }

  @Test
  void aPlainWritePassesNothing() {
    shows(
        CYCLE,
        """
        1 1-9 GET x = a,
        1 2-9 GET y = nil
        1 3-9 APPEND x a, = :2
        """);
    shows(
        CYCLE,
        """
        1 1-9 TXN t SET x a, = +COMMITTED
        1 2-9 APPEND y b, = :2
        2 1-9 MGET x y = [nil b,]
        """);
    shows(
        CYCLE,
        """
        3 1-9 TXN t SET x a, = +COMMITTED
        1 1-9 TXN.STATUS t = +COMMITTED
        1 2-9 APPEND y b, = :2
        2 1-9 MGET x y = [nil b,]
        """);
  }

  @Test
  void onlyAnEarlierWriteOfThePipelineExcusesADecline() {
    isAllowed(
        """
        1 1-9 APPEND x b, = :2
        1 2-9 TXN t IFABSENT x SET x a, = +DECLINED 0
        """);
    shows(
        UNJUSTIFIED,
        """
        1 1-9 TXN t IFABSENT x SET x a, = +DECLINED 0
        1 2-9 APPEND x b, = :2
        """);
  }

  @Test
  void everyOtherCommandKeepsItsOrder() {
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x = a,
        1 2-9 WATCH z = +OK
        1 3-9 GET y = nil
        """);
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x; = [a,]
        1 2-9 GET y = nil
        """);
    shows(
        CYCLE,
        """
        2 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        1 1-9 GET x = a,
        1 2-9 GET y; = [nil]
        """);
    shows(
        CYCLE,
        """
        1 1-9 GET x = a,
        1 2-9 INCR word; = -EXECABORT
        1 3-9 TXN t SET x a, = +COMMITTED
        """);
  }
}
