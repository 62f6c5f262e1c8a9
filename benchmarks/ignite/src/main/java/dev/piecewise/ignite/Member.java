package dev.piecewise.ignite;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ignite.Ignite;
import org.apache.ignite.Ignition;
import org.apache.ignite.client.IgniteClient;
import org.apache.ignite.cluster.ClusterState;

/** One of the processes: a server or a client, perhaps with a door. */
final class Member {
  private Member() {}

  /** Takes its number, the folder, and the benchmark's own arguments. Ends when its input does. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    int process = Integer.parseInt(arguments[0]);
    Path folder = Path.of(arguments[1]);
    Settings settings = IgniteBench.settings(Arrays.copyOfRange(arguments, 2, arguments.length));
    // Nothing fails in this benchmark, so a failure must end the run and not just spoil it.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace(System.out);
          Runtime.getRuntime().halt(1);
        });
    Thread.ofPlatform().start(Member::haltAtEndOfInput);
    Rows rows = join(process, folder, settings);
    var tellers = new Tellers(rows, settings);
    if (settings.hasDoor(process)) {
      long rate = Priming.run(process, rows, tellers, settings);
      Files.writeString(Members.primedFile(folder, process), Long.toString(rate));
      new Door(rows, tellers).open(settings.door(process));
    }
    Files.createFile(Members.readyFile(folder, process));
  }

  private static Rows join(int process, Path folder, Settings settings)
      throws InterruptedException {
    var grid = new Grid(settings);
    if (process >= settings.nodes && settings.client == Settings.Client.THIN) {
      IgniteClient client = Ignition.startClient(grid.thinClient());
      return new Rows.Thin(client, client.cache(Grid.CACHE));
    }
    Ignite ignite = Ignition.start(grid.member(process, folder));
    while (!ignite.cluster().state().active()) {
      if (process == 0 && ignite.cluster().forServers().nodes().size() == settings.nodes) {
        ignite.cluster().state(ClusterState.ACTIVE);
      }
      Thread.sleep(100);
    }
    return new Rows.Thick(
        ignite, ignite.cache(Grid.CACHE), settings.locking == Settings.Locking.OPTIMISTIC);
  }

  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // A broken pipe means the same.
    }
    Runtime.getRuntime().halt(0);
  }
}
