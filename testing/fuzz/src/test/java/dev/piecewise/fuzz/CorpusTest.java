package dev.piecewise.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.Base64;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CorpusTest {
  @ParameterizedTest
  @EnumSource
  void everyKeptInputIsReadOrRefused(Parser parser) throws Exception {
    Target target = parser.target();
    var inputs = new ArrayList<>(new Corpus(parser).inputs());
    assertThat(inputs).as("the corpus").isNotEmpty();
    inputs.addAll(target.seeds());
    for (byte[] input : inputs) {
      assertThatCode(() -> target.run(input))
          .as(Base64.getEncoder().encodeToString(input))
          .doesNotThrowAnyException();
    }
  }
}
