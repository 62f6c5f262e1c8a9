package dev.piecewise.store.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireTest {
  @Test
  void aReplyIsTakenOnlyOnceAllOfItHasCome() throws Exception {
    byte[] bytes = "*5\r\n+OK\r\n-ERR no\r\n:-3\r\n$4\r\na\r\nb\r\n$-1\r\n".getBytes(UTF_8);
    for (int length = 0; length < bytes.length; length++) {
      var part = ByteBuffer.wrap(bytes, 0, length);
      assertThat(Resp.decode(part)).isNull();
      assertThat(part.position()).isZero();
    }

    var whole = ByteBuffer.wrap(bytes);
    assertThat(Resp.decode(whole))
        .isEqualTo(
            new Reply.Sequence(
                List.of(
                    new Reply.Status("OK"),
                    new Reply.Failure("ERR no"),
                    new Reply.Numeral(-3),
                    new Reply.Bulk("a\r\nb"),
                    new Reply.Nil())));
    assertThat(whole.hasRemaining()).isFalse();
  }

  @Test
  void anotherProtocolIsAnError() {
    assertThatThrownBy(() -> Resp.decode(ByteBuffer.wrap("HTTP/1.1 400\r\n".getBytes(UTF_8))))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void slotsAreThoseOfRedisCluster() {
    assertThat(Cluster.slotOf("123456789")).isEqualTo(0x31C3);
    assertThat(Cluster.slotOf("foo")).isEqualTo(12_182);
    assertThat(Cluster.slotOf("j:{foo}{bar}")).isEqualTo(12_182);
    assertThat(Cluster.slotOf("{}{foo}")).isNotEqualTo(12_182);
  }
}
