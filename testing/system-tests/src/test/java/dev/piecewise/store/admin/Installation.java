package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.identity.version.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The archive, unpacked outside the source tree on a hardened machine. Under root its processes run
 * as nobody, with no home, and may write only to a noexec volume.
 */
final class Installation implements AutoCloseable {
  private static final String JAVA_HOME = System.getProperty("java.home");
  private static final String AS_NOBODY =
      "setpriv --reuid=65534 --regid=65534 --clear-groups --no-new-privs";

  /** The tests' own temporary folder may be closed to other users. */
  private final Path root = Files.createTempDirectory(Path.of("/tmp"), "piecewise dist ");

  private final Map<Integer, Process> nodes = new HashMap<>();
  private final boolean mounted;
  private final boolean asNobody;

  Installation() throws IOException {
    String archive = Verb.run("dist", "--to", root).succeeds().out().strip();
    assertThat(archive).endsWith("/piecewise-" + Release.NAME + ".tar.gz");
    assertThat(
            shell(
                "chmod 755 . && tar xzf *.tar.gz && mkdir -m 777 volume && ln -s */bin/piecewise"))
        .isTrue();
    mounted = shell("mount --bind -o noexec volume volume");
    asNobody = shell(AS_NOBODY + " test -x '" + JAVA_HOME + "/bin/java'");
    System.out.printf("Volume is noexec: %s. Runs as nobody: %s.%n", mounted, asNobody);
  }

  Path home() {
    return root.resolve("piecewise-" + Release.NAME);
  }

  /** The working directory of every process. */
  Path volume() {
    return root.resolve("volume");
  }

  /** Replaces a file on the volume in one step. */
  void write(String name, String text) throws IOException {
    Path draft = Files.writeString(volume().resolve("draft"), text);
    assertThat(draft.toFile().setReadable(true, false)).isTrue();
    Files.move(draft, volume().resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Takes a subcommand and its flags, with spaces between them. */
  Verb run(String words) throws IOException, InterruptedException {
    return run(words, "");
  }

  Verb run(String words, String input) throws IOException, InterruptedException {
    Path in = Files.writeString(Files.createTempFile(root, "in", ""), input);
    Path err = Files.createTempFile(root, "err", "");
    Process verb =
        launcher(words, "").redirectInput(in.toFile()).redirectError(err.toFile()).start();
    String out = new String(verb.getInputStream().readAllBytes(), UTF_8);
    return new Verb(verb.waitFor(), out, Files.readString(err));
  }

  void start(int node, String flags, String javaOptions) throws IOException {
    spawn(node, launcher("node --until-end-of-input " + flags, javaOptions));
  }

  /** It goes by a number that no node has. */
  void startWitness(int number, String flags) throws IOException {
    spawn(number, launcher("witness run --until-end-of-input " + flags, ""));
  }

  private void spawn(int node, ProcessBuilder builder) throws IOException {
    nodes.put(node, builder.redirectErrorStream(true).redirectOutput(logOf(node).toFile()).start());
  }

  void kill(int node) {
    nodes.remove(node).destroyForcibly().onExit().join();
  }

  void awaitLog(int node, String text) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(TestCluster.PATIENCE);
    while (!Files.readString(logOf(node)).contains(text) && Instant.now().isBefore(deadline)) {
      assertThat(nodes.get(node).isAlive()).as(Files.readString(logOf(node))).isTrue();
      Thread.sleep(50);
    }
    assertThat(logOf(node)).content().contains(text);
  }

  private Path logOf(int node) {
    return root.resolve("node-" + node + ".log");
  }

  private ProcessBuilder launcher(String words, String javaOptions) {
    var command = new ArrayList<String>(asNobody ? List.of(AS_NOBODY.split(" ")) : List.of());
    command.add(root.resolve("piecewise").toString());
    command.addAll(List.of(words.split(" ")));
    var builder = new ProcessBuilder(command).directory(volume().toFile());
    Map<String, String> environment = builder.environment();
    environment.clear();
    environment.put("PATH", "/usr/bin:/bin");
    environment.put("JAVA_HOME", JAVA_HOME);
    environment.put(SecretFile.VARIABLE, "secret");
    environment.put("PIECEWISE_TLS_CA_CERT_FILE", "ca.crt");
    environment.put(
        "PIECEWISE_JAVA_OPTIONS",
        "-Xms384m -Xmx384m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
            + " -Djava.io.tmpdir=/nonexistent -Djdk.net.hosts.file=hosts "
            + javaOptions);
    return builder;
  }

  private boolean shell(String command) throws IOException {
    var builder = new ProcessBuilder("sh", "-c", command).directory(root.toFile());
    return builder
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  @Override
  public void close() throws IOException {
    for (int node : List.copyOf(nodes.keySet())) {
      kill(node);
      System.out.printf("Node %d:%n%s", node, Files.readString(logOf(node)));
    }
    assertThat(!mounted || shell("umount --lazy volume")).isTrue();
    Folders.erase(root);
  }
}
