package dev.piecewise.store.frontend.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestReaderTest {
  private static final RespRequest PING = words("PING");

  @Test
  void readsTheSameWhereverTheBytesAreCut() {
    String bytes = "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$4\r\n\r\n*$\r\n*0\r\n*-1\r\n\r\nGET  a\nPING\r\n";
    for (int piece = 1; piece <= bytes.length(); piece++) {
      assertThat(read(bytes, piece))
          .containsExactly(words("SET", "", "\r\n*$"), words("GET", "a"), PING);
    }
  }

  /** A short request that is all there takes a path of its own. */
  @Test
  void aWholeRequestWithAnyByteChangedReadsAsItDoesByteByByte() {
    for (int padding : List.of(0, 353, 354, 355)) {
      String sound = "*3\r\n" + bulk("SET") + bulk("k1") + bulk("x".repeat(padding)) + "PING\r\n";
      for (int at = 0; at < sound.length(); at++) {
        for (char other : "*$-019x\r\n".toCharArray()) {
          String changed = sound.substring(0, at) + other + sound.substring(at + 1);
          assertThat(read(changed, changed.length())).isEqualTo(read(changed, 1));
        }
      }
    }
  }

  @Test
  void inlineWordsMayBeQuoted() {
    assertThat(read("SET \"a \\x41\\n\\\"\" 'b \\n\\'' \"\" c\"d e\"\r\n", 64))
        .containsExactly(words("SET", "a A\n\"", "b \\n'", "", "cd e"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*x\r\n",
        "*\r\n",
        "*99999999999999999999999\r\n",
        "*1\r\n+x\r\n",
        "*1\r\n\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n$536870913\r\n",
        "*1\r\n$1\r\nab\r\n",
        "GET \"a\r\n",
        "GET 'a'b\r\n",
        "POST / HTTP/1.1\r\n"
      })
  void noiseIsMalformed(String bytes) {
    assertThat(read(bytes, 3)).singleElement().isInstanceOf(RespRequest.Malformed.class);
  }

  @Test
  void aLineWithoutAnEndIsMalformed() {
    assertThat(read("x".repeat(RequestReader.MAX_LINE_BYTES + 1), 1_000))
        .singleElement()
        .isInstanceOf(RespRequest.Malformed.class);
  }

  @Test
  void anOversizedRequestIsSkippedAndTheNextIsRead() {
    String longest = bulk("x".repeat(RequestReader.MAX_WORD_BYTES));
    int tooMany = RequestReader.MAX_WORDS + 1;
    for (String oversized :
        List.of(
            "*2\r\n" + bulk("x".repeat(RequestReader.MAX_WORD_BYTES + 1)) + bulk("y"),
            "*10\r\n" + longest.repeat(10),
            "*" + tooMany + "\r\n" + bulk("").repeat(tooMany))) {
      List<RespRequest> requests = read(oversized + "*1\r\n" + bulk("PING"), 4_096);
      assertThat(requests)
          .hasSize(2)
          .endsWith(PING)
          .first()
          .isInstanceOf(RespRequest.Oversized.class);
    }
  }

  @Test
  void itKeepsItsPlaceWhereverItBeginsToKeepOnlyNames() {
    String value = "\r\nEXEC\r\n".repeat(9);
    String text =
        ("*3\r\n" + bulk("SET") + bulk(value) + bulk("EXEC") + "*1\r\n" + bulk(value))
            + ("GET " + "k".repeat(70) + "\r\n*1\r\n" + bulk("EXEC"));
    for (int at = 0; at < text.length(); at++) {
      var reader = new RequestReader();
      var requests = new ArrayList<RespRequest>();
      ByteBuf all = Unpooled.copiedBuffer(text, ISO_8859_1);
      for (ByteBuf in : List.of(all.readSlice(at), all)) {
        for (RespRequest request; (request = reader.next(in)) != null; ) {
          requests.add(request);
        }
        reader.keepOnlyNames();
        assertThat(reader.heldBytes()).isLessThan(100);
      }
      assertThat(requests).hasSize(4).endsWith(words("EXEC")).containsOnlyOnce(words("EXEC"));
    }
  }

  @Test
  void randomBytesReadTheSameInAnyPieces() {
    var random = new Random(1);
    List<String> fragments =
        List.of(
            "*", "$", "1", "2", "-", "\r\n", "\n", "a", " ", "\"", "'", "\\", "x", "\u00ff",
            "*1\r\n", "$1\r\n");
    for (int round = 0; round < 100_000; round++) {
      var bytes = new StringBuilder();
      random.ints(12, 0, fragments.size()).forEach(index -> bytes.append(fragments.get(index)));
      assertThat(read(bytes.toString(), 1)).isEqualTo(read(bytes.toString(), 100));
    }
  }

  private static List<RespRequest> read(String text, int piece) {
    var reader = new RequestReader();
    var requests = new ArrayList<RespRequest>();
    byte[] bytes = text.getBytes(ISO_8859_1);
    for (int from = 0; from < bytes.length; from += piece) {
      ByteBuf in = Unpooled.wrappedBuffer(bytes, from, Math.min(piece, bytes.length - from));
      for (RespRequest respRequest; (respRequest = reader.next(in)) != null; ) {
        requests.add(respRequest);
        if (respRequest instanceof RespRequest.Malformed) {
          return requests;
        }
      }
      assertThat(in.isReadable()).isFalse();
    }
    return requests;
  }

  private static String bulk(String word) {
    return "$" + word.length() + "\r\n" + word + "\r\n";
  }

  private static RespRequest words(String... words) {
    return new RespRequest.Words(Stream.of(words).map(Bytes::of).toList());
  }
}
