package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.placement.MarkHistory.End;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierRunMarkerTest {
  @TempDir Path folder;

  @Test
  void readsWhatTheReleaseWrote() throws IOException {
    assertThat(EarlierRunMarker.endIn(folder)).isEqualTo(End.STOPPED);
    assertThat(endWith(bytesOf(""))).isEqualTo(End.CRASHED);
    assertThat(endWith(bytesOf("0b9c5a3e-7f41-4c1d-9e0a-52d6c8b1f7aa 65024 1835012")))
        .isEqualTo(End.CRASHED);
    assertThat(endWith(bytesOf("missed a start"))).isEqualTo(End.MISSED_A_START);
  }

  /** B2122. */
  @Test
  void damageDoesNotHideThatTheDiskIsOld() throws IOException {
    byte[] whole = bytesOf("missed a start");
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(endWith(damaged)).isEqualTo(End.MISSED_A_START);
    }
    assertThat(endWith(new byte[whole.length])).isEqualTo(End.MISSED_A_START);
  }

  private End endWith(byte[] marker) throws IOException {
    Files.write(folder.resolve("running"), marker);
    return EarlierRunMarker.endIn(folder);
  }

  private static byte[] bytesOf(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
