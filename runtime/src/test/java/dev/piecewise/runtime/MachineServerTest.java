package dev.piecewise.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.RpcClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineServerTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final Interface<Swap> REGISTER = Interface.of("register", Swap.class);
  private static final Interface<String> CALLER = Interface.of("caller", String.class);

  private final ClusterSecret secret = ClusterSecret.draw();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

  @TempDir private Path folder;

  private record Swap(Ref<String> from, String value) {}

  /** It never asks for a sync. */
  private static final class Register implements Machine<Swap> {
    private static final Bytes KEY = Bytes.of("value");

    @Override
    public void receive(Swap swap, Context context) {
      if (swap.value().isEmpty()) {
        throw new IllegalStateException("no value");
      }
      context.send(swap.from(), Objects.toString(context.disk().get(KEY), "nothing"));
      context.disk().put(KEY, swap.value());
    }
  }

  private MachineServer<Swap> serve(Path data) throws IOException {
    return new MachineServer<>(
        new MachineServer.Service<>(
            REGISTER,
            new Register(),
            (from, request) -> new Swap(from.as(CALLER), (String) request),
            CODEC),
        new MachineServer.Settings(
            data,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            secret,
            Optional.empty(),
            failure::complete));
  }

  /** The files as they are at the moment of the reply, on the server's own thread. */
  private Path imageAtReplyTo(String value) throws Exception {
    Path image = folder.resolve("image");
    try (var server = serve(folder.resolve("data"))) {
      assertThat(server.call("first").get()).isEqualTo("nothing");
      server.call(value).thenRun(() -> copyJournal(folder.resolve("data"), image)).get();
    }
    return image;
  }

  private static void copyJournal(Path from, Path to) {
    try (var files = Files.list(from.resolve("journal"))) {
      Path journal = Files.createDirectories(to.resolve("journal"));
      for (Path file : files.filter(it -> it.toString().matches(".*(\\.log|-end)")).toList()) {
        Files.copy(file, journal.resolve(file.getFileName()));
      }
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void whatWasWrittenIsOnDiskByTheTimeOfTheReply() throws Exception {
    try (var server = serve(imageAtReplyTo("answered"));
        var client = new RpcClient(secret, Optional.empty(), Optional.empty(), CODEC)) {
      String address = "127.0.0.1:" + server.address().getPort();
      assertThat(client.call(address, "next", Duration.ofMinutes(1)).get()).isEqualTo("answered");
    }
  }

  @Test
  void damageToTheLastWriteEmptiesTheDiskAndDoesNotTakeItBack() throws Exception {
    Path image = imageAtReplyTo("answered");
    try (var files = Files.list(image.resolve("journal"))) {
      for (Path file : files.toList()) {
        String bytes = Files.readString(file, ISO_8859_1);
        Files.writeString(file, bytes.replace("answered", "damaged!"), ISO_8859_1);
      }
    }
    try (var server = serve(image)) {
      assertThat(server.call("next").get()).isEqualTo("nothing");
    }
    assertThat(image.resolve("damaged")).isNotEmptyDirectory();
  }

  @Test
  void aFolderServesOneProcess() throws Exception {
    try (var _ = serve(folder)) {
      assertThatThrownBy(() -> serve(folder)).hasMessageContaining("in use");
    }
  }

  @Test
  void aFolderThatIsReplacedIsMissed() throws Exception {
    Path data = folder.resolve("data");
    try (var server = serve(data)) {
      assertThat(server.hasItsFolder()).isTrue();
      Files.move(data, folder.resolve("away"));
      Files.createFile(Files.createDirectory(data).resolve("lock"));
      assertThat(server.hasItsFolder()).isFalse();
      DurableFiles.erase(data);
      Files.move(folder.resolve("away"), data);
    }
  }

  @Test
  void aHandlerThatThrowsIsReported() throws Exception {
    try (var server = serve(folder)) {
      var _ = server.call("");
      assertThat(failure.get()).hasMessage("no value");
    }
  }
}
