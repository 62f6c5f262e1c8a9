package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Verb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founding dials nobody, so these hosts need not exist. */
class HostListTest {
  @TempDir Path dir;

  @Test
  void aFileMayHaveCommentsAndComeFromWindows() throws IOException {
    assertThat(
            HostList.read(
                file("\uFEFFa east\r\n\r\n# spare\r\nb:7000\twest # new\r\n[::1] no-shards")))
        .containsExactly(
            NodeCommand.member("a:7400,a:7900,east", false),
            NodeCommand.member("b:7000,b:7500,west", false),
            NodeCommand.member("[::1]:7400,[::1]:7900", true));
  }

  @Test
  void aMachineFindsItsOwnLine() throws IOException {
    assertThat(found(file("192.0.2.1\n127.0.0.1\n192.0.2.3\n")).succeeds().out())
        .contains("Founded node 1 ");
  }

  @Test
  void mistakesAreNamedAndFoundNothing() throws IOException {
    found(file("192.0.2.1\n")).isRefused("no node has an address of this machine");
    found(file("127.0.0.1\n127.0.0.1:7401\n")).isRefused("nodes [0, 1] all have");
    found(file("127.0.0.1\n127.0.0.1\n")).isRefused("a peer address of its own");
    found(file("127.0.0.1\nb,east\n")).isRefused("line 2 of");
    found(file("127.0.0.1:65500\n")).isRefused("line 1 of");
    found(file("127.0.0.1 7400\n")).isRefused("write 127.0.0.1:7400");
    found(file("127.0.0.1 east\n192.0.2.1 East\n")).isRefused("differ only in case");
    found(file("# none\n")).isRefused("needs a node");
    found(Files.writeString(dir.resolve("wide"), "127.0.0.1", UTF_16)).isRefused("UTF-8");
    found(dir.resolve("absent")).isRefused("cannot read");
    assertThat(dir.resolve("data")).doesNotExist();
  }

  private Verb found(Path hosts) {
    String[] flags = {"--found", "--witnesses=a:1,b:1,c:1", "--cluster=books", "--shards=4"};
    return Verb.run("node", flags, "--hosts", hosts, "--data", dir.resolve("data"));
  }

  private Path file(String text) throws IOException {
    return Files.writeString(dir.resolve("our hosts.txt"), text);
  }
}
