package dev.piecewise.audit.history;

import static dev.piecewise.audit.history.HandMade.isAllowed;
import static dev.piecewise.audit.history.HandMade.shows;
import static dev.piecewise.audit.history.Violation.Kind.WRONG_VALUE;

import org.junit.jupiter.api.Test;

/** Overwrites and deletions of two keys that go together. */
class SlateAnomaliesTest {
  private static final String WRITTEN = "1 1-2 MSET slate:a v slate:b v = +OK\n";

  @Test
  void aDeletionInDoubtHappensForGoodOrNotAtAll() {
    String doubtful = WRITTEN + "1 3-4 DEL slate:a slate:b = -INDOUBT\n";
    isAllowed(
        doubtful
            + """
            2 5-6 MGET slate:a slate:b = [v v]
            2 7-8 MGET slate:a slate:b = [nil nil]
            """);
    shows(
        WRONG_VALUE,
        doubtful
            + """
            2 5-6 MGET slate:a slate:b = [nil nil]
            2 7-8 MGET slate:a slate:b = [v v]
            """);
  }

  @Test
  void whatWasDeletedComesBack() {
    shows(
        WRONG_VALUE,
        WRITTEN
            + """
            1 3-4 DEL slate:a slate:b = :2
            2 5-6 MGET slate:a slate:b = [v v]
            """);
  }

  @Test
  void halfAnOverwriteIsSeen() {
    shows(
        WRONG_VALUE,
        WRITTEN
            + """
            1 3-9 MSET slate:a w slate:b w = +OK
            2 5-6 MGET slate:a slate:b = [w v]
            """);
  }

  @Test
  void aRefusedOverwriteIsSeen() {
    shows(
        WRONG_VALUE,
        WRITTEN
            + """
            1 3-4 MSET slate:a w slate:b w = -REFUSED
            2 5-6 MGET slate:a slate:b = [w w]
            """);
  }

  @Test
  void aValueVanishes() {
    shows(WRONG_VALUE, WRITTEN + "1 3-4 DEL slate:a slate:b = :0");
    shows(
        WRONG_VALUE,
        WRITTEN
            + """
            2 3-4 MGET slate:a slate:b = [nil nil]
            1 5-6 DEL slate:a slate:b = :2
            """);
  }
}
