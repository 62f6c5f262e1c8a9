package dev.piecewise.checker.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | deliver Vote(term=2) to log@1        | deliver Vote(term=2, floor=Floor(at=0)) to log@1
          true  | deliver Ping to log@1                | deliver Ping(round=0) to log@1
          true  | Put(rows=[Row(k=1), Row(k=2)], n=2)  | Put(rows=[Row(k=1, v=[]), Row(k=2, v=[3, 4])], n=2)
          true  | Set(key='a, b=)', value="(, c=")     | Set(key='a, b=)', ttl=0, value="(, c=")
          false | Set(key='a, b=1')                    | Set(key='a, b=2')
          false | deliver Vote(term=2) to log@1        | deliver Vote(term=3, floor=0) to log@1
          false | deliver Vote(term=2) to log@1        | deliver Vote(term=2) to log@2
          false | deliver Vote(term=2) to log@1        | deliver Veto(term=2) to log@1
          false | Put(rows=[Row(k=1), Row(k=2)])       | Put(rows=[Row(k=2), Row(k=1)])
          false | Put(rows=[Row(k=1)])                 | Put(rows=[Row(k=1), Row(k=2)])
          false | Voted(vote=Yes(results=[]))          | Voted(vote=No)
          """)
  void linesAgreeJustIfTheirSharedFieldsDo(boolean agree, String one, String other) {
    assertThat(new StepText(one).agreesWith(new StepText(other))).isEqualTo(agree);
    assertThat(new StepText(other).agreesWith(new StepText(one))).isEqualTo(agree);
  }

  @Test
  void textThatIsNoRecordIsItsOwnOutline() {
    String text = "the child's leader (if any) chooses to stop]";
    assertThat(new StepText(text).outline()).isEqualTo(text);
    assertThat(new StepText("Cut(short=[1, ").outline()).isEqualTo("Cut");
  }
}
