package dev.piecewise.runner;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts a command on given cores, in network, pid and mount namespaces of its own if the machine
 * allows. Then it may use any port, and no process, mount or packet filter of its outlives it.
 *
 * @param unshare the command that makes pid and mount namespaces, or empty
 */
record Sandbox(List<String> unshare) {
  private static final String UNSHARE = "unshare --pid --fork --kill-child --mount-proc";

  /** A JVM names a file there by its pid, which is no longer unique. */
  private static final String OWN_JVM_COUNTERS =
      "mkdir -p /tmp/hsperfdata_root && mount -t tmpfs -o mode=755 none /tmp/hsperfdata_root && ";

  /** Each node leaves a small file there. */
  private static final String OWN_RUN_FILES =
      "{ mount -t tmpfs none /dev/shm 2>/dev/null || true; } && ";

  /** Linux shares a core between sessions first, and heeds a thread's priority only within one. */
  private static final String YIELD =
      "for _ in 1 2 3 4 5; do echo 19 >/proc/self/autogroup && break; sleep 0.1; done 2>/dev/null;"
          + " chrt --idle --pid 0 $$ && ";

  static Sandbox probe() throws InterruptedException {
    for (String command : List.of(UNSHARE, UNSHARE + " --map-root-user")) {
      var sandbox = new Sandbox(List.of(command.split(" ")));
      try {
        ProcessBuilder trial = sandbox.builder(List.of("true"), List.of(), false, false);
        if (trial.redirectOutput(Redirect.DISCARD).start().waitFor() == 0) {
          return sandbox;
        }
      } catch (IOException _) {
        break;
      }
    }
    return new Sandbox(List.of());
  }

  boolean isolates() {
    return !unshare.isEmpty();
  }

  /** With no cores given, it has those of this process. */
  ProcessBuilder builder(
      List<String> command, List<Integer> cores, boolean yields, boolean network) {
    var words = new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", "KILL"));
    if (!cores.isEmpty()) {
      words.addAll(
          List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(joining(","))));
    }
    words.addAll(unshare);
    String setUp = (yields ? YIELD : "") + (isolates() ? OWN_JVM_COUNTERS + OWN_RUN_FILES : "");
    if (isolates() && !network) {
      words.add("--net");
      setUp += "ip link set lo up && ";
    }
    // The shell stays, since the first process of a namespace must reap the orphans.
    words.addAll(List.of("bash", "-c", setUp + "\"$@\"; exit $?", "job"));
    words.addAll(command);
    var builder =
        new ProcessBuilder(words).redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder.environment().merge("PATH", ":/usr/sbin:/sbin", String::concat);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  static void kill(Process process) {
    List<ProcessHandle> descendants = process.descendants().toList();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
