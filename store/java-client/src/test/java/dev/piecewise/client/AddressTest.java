package dev.piecewise.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.RedisURI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressTest {
  @ParameterizedTest
  @CsvSource({
    "pay-1:7400, pay-1, 7400, false,",
    "pay_1:7400, pay_1, 7400, false,",
    "pay_1, pay_1, 6379, false,",
    "[::1]:7400, [::1], 7400, false,",
    "rediss://cards:secret@pay_1:7400, pay_1, 7400, true, cards"
  })
  void anAddressHasAHostAndAPort(String text, String host, int port, boolean tls, String user) {
    RedisURI address = NodeConnections.parse(text);

    assertThat(address.getHost()).isEqualTo(host);
    assertThat(address.getPort()).isEqualTo(port);
    assertThat(address.isSsl()).isEqualTo(tls);
    assertThat(
            address
                .getCredentialsProviderAsync()
                .resolveCredentialsAsync()
                .toCompletableFuture()
                .join()
                .getUsername())
        .isEqualTo(user);
  }
}
