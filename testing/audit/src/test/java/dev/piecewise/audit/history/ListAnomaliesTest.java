package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.CYCLE;
import static dev.piecewise.audit.history.Violation.Kind.FORKED_LIST;
import static dev.piecewise.audit.history.Violation.Kind.INVENTED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.OWN_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.REFUSED_WRITE;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_REPLY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each anomaly of order, most of them beside the nearest history that is allowed. */
class ListAnomaliesTest {
  @Test
  void aCycleIsShownWithoutItsBystanders() {
    var history = new StringBuilder("1 1-2 APPEND x a, = :2\n");
    for (int at = 10; at < 100_000; at += 2) {
      history.append("2 %d-%d GET y = nil\n".formatted(at, at + 1));
    }
    history.append("3 200000-200001 GET x = nil");
    assertThat(HandMade.violations(history.toString()))
        .singleElement()
        .satisfies(cycle -> assertThat(cycle.evidence()).hasSize(2));
  }

  @Test
  void wideOperationsAreShownWithOnlyTheKeysThatMatter() {
    var violations =
        HandMade.violations(
            """
            1 1-9 APPEND u a,; APPEND v a,; APPEND w a,; APPEND x a,; APPEND y b, = [:2 :2 :2 :2 :2]
            2 1-9 MGET p q r x y = [nil nil nil a, nil]
            """);
    assertThat(violations.getFirst().excerpt())
        .map(line -> line.substring(line.indexOf('#')))
        .containsExactlyInAnyOrder(
            "#1 MULTI APPEND x a, | APPEND y b, | … -> [:2 :2]", "#2 MGET x y … -> [\"a,\" nil]");
  }

  @Test
  void aReadMayMissAWriteOnlyUntilItIsAcknowledged() {
    isAllowed(
        """
        1 1-4 APPEND x a, = :2
        2 3-5 GET x = nil
        3 6-7 GET x = a,
        """);
    shows(
        CYCLE,
        """
        1 1-2 APPEND x a, = :2
        2 3-5 GET x = nil
        3 6-7 GET x = a,
        """);
  }

  @Test
  void aLostWrite() {
    shows(
        CYCLE,
        """
        1 1-2 APPEND x a, = :2
        1 3-4 APPEND x b, = :4
        2 5-6 GET x = a,
        """);
  }

  @Test
  void aReadFromTheFuture() {
    shows(
        CYCLE,
        """
        1 1-2 GET x = a,
        2 3-4 APPEND x a, = :2
        """);
  }

  @Test
  void halfATransactionIsSeen() {
    shows(
        CYCLE,
        """
        1 1-9 APPEND x a,; APPEND y b, = [:2 :2]
        2 1-9 MGET x y = [a, nil]
        """);
  }

  @Test
  void aWriteInDoubtHappensWhollyAndForGoodOrNotAtAll() {
    isAllowed(
        """
        1 1-2 APPEND x a,; APPEND y b, = -INDOUBT
        1 3-4 MGET x y = [nil nil]
        1 5-6 MGET x y = [a, b,]
        """);
    shows(
        CYCLE,
        """
        1 1-2 APPEND x a,; APPEND y b, = ?
        2 5-6 MGET x y = [a, nil]
        """);
    shows(
        CYCLE,
        """
        1 1-2 APPEND x a, = ?
        2 3-4 GET x = a,
        3 5-6 GET x = nil
        """);
  }

  @Test
  void twoKeysAreWrittenInOppositeOrders() {
    shows(
        CYCLE,
        """
        1 1-9 APPEND x a,; APPEND y b, = [:2 :4]
        2 1-9 APPEND x c,; APPEND y d, = [:4 :2]
        3 10-11 MGET x y = [a,c, d,b,]
        """);
  }

  @Test
  void aReadFromTheMiddleOfATransaction() {
    shows(
        CYCLE,
        """
        1 1-9 APPEND x a,; APPEND x b, = [:2 :4]
        2 1-9 GET x = a,
        """);
  }

  @Test
  void writeSkew() {
    shows(
        CYCLE,
        """
        1 1-9 GET x; APPEND y a, = [nil :2]
        2 1-9 GET y; APPEND x b, = [nil :2]
        """);
  }

  @Test
  void aLongFork() {
    shows(
        CYCLE,
        """
        1 1-9 APPEND x a, = :2
        2 1-9 APPEND y b, = :2
        3 1-9 MGET x y = [a, nil]
        4 1-9 MGET x y = [nil b,]
        """);
  }

  @Test
  void realTimeBindsWritesToDifferentKeys() {
    shows(
        CYCLE,
        """
        1 2-3 APPEND x a, = :2
        2 4-5 APPEND y b, = :2
        3 1-9 MGET x y = [nil b,]
        """);
  }

  @Test
  void onlyOneConnectionMustKeepItsOrder() {
    isAllowed(
        """
        1 1-8 APPEND x a, = :4
        2 2-9 APPEND x b, = :2
        3 10-11 GET x = b,a,
        """);
    shows(
        CYCLE,
        """
        1 1-8 APPEND x a, = :4
        1 2-9 APPEND x b, = :2
        3 10-11 GET x = b,a,
        """);
  }

  @Test
  void aForkedList() {
    shows(
        FORKED_LIST,
        """
        1 1-2 APPEND x a, = ?
        2 1-2 APPEND x b, = ?
        3 1-9 GET x = a,b,
        4 1-9 GET x = b,a,
        """);
    shows(
        FORKED_LIST,
        """
        1 1-9 APPEND x a, = :2
        2 1-9 APPEND x b, = :2
        3 1-9 GET x = a,b,
        """);
  }

  @Test
  void aRefusedOrAbortedWriteIsSeen() {
    shows(
        REFUSED_WRITE,
        """
        1 1-2 APPEND x a, = -REFUSED
        2 3-4 GET x = a,
        """);
    shows(
        REFUSED_WRITE,
        """
        1 1-2 APPEND x a,; INCR word = -EXECABORT
        2 3-4 GET x = a,
        """);
  }

  @Test
  void aWriteIsInventedRepeatedOrTorn() {
    shows(
        INVENTED_WRITE,
        """
        1 1-2 GET x = a,
        """);
    shows(
        INVENTED_WRITE,
        """
        1 1-2 APPEND x a, = :2
        2 3-4 GET x = a,a,
        """);
    shows(
        INVENTED_WRITE,
        """
        1 1-9 APPEND x ab, = :3
        2 1-9 GET x = a
        3 1-9 GET x = ab,
        """);
  }

  @Test
  void aTransactionIsWrongAboutItself() {
    shows(
        OWN_WRITE,
        """
        1 1-2 APPEND x a,; GET x = [:2 nil]
        """);
    shows(
        OWN_WRITE,
        """
        1 1-2 GET x; APPEND x a, = [a, :2]
        """);
  }

  @Test
  void aReplyThatMakesNoSense() {
    shows(
        WRONG_REPLY,
        """
        1 1-2 GET x = -ERR
        """);
    shows(
        WRONG_REPLY,
        """
        1 1-2 MGET x y = [nil]
        """);
    shows(
        WRONG_REPLY,
        """
        1 1-2 APPEND x a,; = nil
        """);
    shows(
        WRONG_REPLY,
        """
        1 1-2 APPEND x a,; INCR word = [:2 -ERR]
        """);
  }
}
