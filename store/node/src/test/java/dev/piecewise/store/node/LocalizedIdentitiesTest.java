package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.runtime.FolderOwnership;
import dev.piecewise.runtime.net.ClusterSecret;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("it changes the default locale")
class LocalizedIdentitiesTest {
  private static final Locale PERSIAN = Locale.of("fa", "IR");
  private static final ClusterConfig CONFIG = named("bücher");
  private static final String AS_305D4910_WROTE_IT =
      CONFIG.identity().replace("/12-", String.format(PERSIAN, "/%d-", 12));

  @TempDir Path folder;

  private static ClusterConfig named(String name) {
    var node =
        new ClusterConfig.Member(
            Address.parse("127.0.0.1:7400"), Address.parse("127.0.0.1:7900"), false);
    return new ClusterConfig(name, 12, List.of(node), null)
        .foundedAs(new ClusterIdentity("0123456789abcdef", 3_600));
  }

  @Test
  void theLocaleDoesNotChangeAnIdentity() {
    Locale before = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, PERSIAN);
    try {
      assertThat(CONFIG.identity()).startsWith("bücher/12-shards/");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, before);
    }
  }

  @Test
  void whatWasStoredUnderSuchALocaleStillOpens() throws Exception {
    assertThat(LocalizedIdentities.of(CONFIG).skip(1)).contains(AS_305D4910_WROTE_IT);
    Path data = folder.resolve("data");
    StoreNode.claim(CONFIG, 0, data);
    FolderOwnership.transfer(data, 0, CONFIG.identity(), AS_305D4910_WROTE_IT);

    assertThat(new ClusterBootstrap(CONFIG, 0, data, ClusterSecret.draw()).run(() -> true))
        .isPresent();

    assertThat(FolderOwnership.clusterOf(data, 0)).contains(CONFIG.identity());
    StoreNode.claim(CONFIG, 0, data);
  }

  @Test
  void aNameThatTheLocaleHasGarbledIsRefusedWithThatReason() {
    StoreNode.claim(CONFIG, 0, folder);
    String garbled = new String("bücher".getBytes(UTF_8), US_ASCII);

    assertThatThrownBy(() -> StoreNode.claim(named(garbled), 0, folder))
        .hasMessageContaining("locale");
  }
}
