package dev.piecewise.store.admin;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;

/**
 * Lets a process run for about a tenth of the time, as a small CPU quota does, until this is
 * closed.
 */
final class Starvation implements AutoCloseable {
  private final long pid;
  private final Process loop;

  Starvation(long pid) throws IOException {
    this.pid = pid;
    // A read that times out is a sleep which starts no process. The end of input ends the loop.
    String script =
        "while kill -STOP $0; read -t 0.09; timedOut=$(($? > 128)); kill -CONT $0 && ((timedOut));"
            + " do read -t 0.01; done";
    loop = new ProcessBuilder("bash", "-c", script, Long.toString(pid)).start();
  }

  @Override
  public void close() throws IOException {
    loop.getOutputStream().close();
    loop.onExit().join();
    TestCluster.signal("CONT", pid);
  }
}
