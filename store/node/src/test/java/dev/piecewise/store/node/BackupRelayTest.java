package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.identity.version.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B2106. A verb that cannot read all of the cluster's rows gets none. */
class BackupRelayTest {
  private static final int VERSION = Release.THIS.newest();
  private static final Ref<Backup.Reply> READER = Backup.READER.at(0);
  private static final Backup.Query QUERY = new Backup.Subscribe(1);
  private static final List<String> COMMAND = BackupRelay.command(7, 1, 2, 3, QUERY);
  private static final List<String> WORDS = COMMAND.subList(2, COMMAND.size());

  @Test
  void aVerbOfThisReleaseIsAnswered() {
    assertThat(BackupRelay.questionIn(WORDS, VERSION, READER))
        .isEqualTo(new BackupRelay.Question(7, new Backup.Request(1, 2, 3, QUERY, READER)));
  }

  @Test
  void oneOfTheLastReleaseIsRefused() {
    assertRefused(WORDS.subList(0, 5), VERSION);
  }

  @Test
  void soIsThisOneAfterTheNextUpgrade() {
    assertRefused(WORDS, VERSION + 1);
  }

  /** Every release's verb ends on an error that has the command's name. */
  private static void assertRefused(List<String> words, int clusterVersion) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BackupRelay.questionIn(words, clusterVersion, READER))
        .withMessageContaining("PIECEWISE");
  }
}
