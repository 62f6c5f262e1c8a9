package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A kill spares the page cache, so it cannot show that the log syncs at all. The flight recorder
 * can: it sees every write to a file, and every force.
 */
class SyncOrderTest {
  private static final int SYNCS = 500;

  static final class Finished extends Event {}

  @Test
  void theLogForcesEachWriteBeforeTheNextAndBeforeItReportsASync(@TempDir Path folder)
      throws IOException {
    Set<String> unforced = new HashSet<>();
    int finished = 0;
    boolean written = false;
    for (RecordedEvent event : recordWriter(folder)) {
      switch (event.getEventType().getName()) {
        case "jdk.FileWrite" -> {
          assertThat(unforced).as("unforced at a write").isEmpty();
          unforced.add(event.getString("path"));
          written = true;
        }
        case "jdk.FileForce" -> unforced.remove(event.getString("path"));
        default -> {
          assertThat(written).as("written before a sync finished").isTrue();
          assertThat(unforced).as("unforced when a sync finished").isEmpty();
          written = false;
          finished++;
        }
      }
    }
    assertThat(finished).isEqualTo(SYNCS);
  }

  private static List<RecordedEvent> recordWriter(Path folder) throws IOException {
    Path dump = folder.resolve("events.jfr");
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (var recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.enable("jdk.FileForce").withoutThreshold();
      // The JDK traces a write at a position only if reads are enabled.
      recording.enable("jdk.FileRead");
      recording.enable(Finished.class);
      recording.start();
      try (DiskStore store = StoreKind.SHARED_LOG.open(folder.resolve("log"), failures::add)) {
        Disk disk = store.disk("owner", _ -> new Finished().commit());
        var script = new Script("owner", 0);
        for (int i = 0; i < SYNCS; i++) {
          disk.write(script.next());
          disk.sync(i);
          store.awaitSync();
        }
      }
      recording.dump(dump);
    }
    assertThat(failures).isEmpty();
    return RecordingFile.readAllEvents(dump).stream()
        .filter(event -> event.getThread().getJavaName().equals("log-writer"))
        .filter(event -> !event.getEventType().getName().equals("jdk.FileRead"))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .toList();
  }
}
