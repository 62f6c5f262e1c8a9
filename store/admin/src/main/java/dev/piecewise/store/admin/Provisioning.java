package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for what an orchestrator or the boot provides in its own time: a node's names and its
 * volume. After the limit the start goes on, and is refused for whatever is still missing.
 */
final class Provisioning {
  private static final Logger log = LoggerFactory.getLogger(Provisioning.class);
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(250);

  private Provisioning() {}

  /** A name may be unknown at first, or still that of the machine which this one replaces. */
  static void awaitOwnName(Address address) throws InterruptedException {
    if (isName(address)) {
      var _ =
          await(address.host() + " names this machine", () -> Transport.isLocal(address.resolve()));
    }
  }

  static void awaitName(Address address) throws InterruptedException {
    if (isName(address)) {
      var _ = await(address.host() + " is a known name", () -> !address.resolve().isUnresolved());
    }
  }

  /** On a bare mount point, a node would take its disk for lost, and fill the root file system. */
  static void awaitVolume(Path data, Path systemRoot) throws InterruptedException {
    Path path = MountTable.realPathOf(data);
    for (String point : MountTable.read(systemRoot).declaredAbove(data)) {
      // One that has files is in use as it is, as in a container with its host's fstab. Looking
      // inside makes an automounter act.
      BooleanSupplier isReady =
          () -> hasFiles(Path.of(point)) || !MountTable.read(systemRoot).lacks(point, path);
      if (!await(point + " is mounted", isReady)) {
        throw new Exit(
            Exit.BAD_INPUT, point + " is declared as a mount point, and is not mounted.");
      }
    }
  }

  /** Without a limit, as for a disk that fills later. Returns false if it was called off. */
  static boolean awaitRoom(Path data, BooleanSupplier isCalledOff) throws InterruptedException {
    for (int looks = 0; DurableFiles.isFull(data); looks++) {
      if (looks == 0) {
        log.warn("Waiting until the disk of {} has room.", data);
      } else if (isCalledOff.getAsBoolean()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }

  private static boolean hasFiles(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isPresent();
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isName(Address address) {
    return address.host().matches("[\\w.-]*[A-Za-z][\\w.-]*");
  }

  private static boolean await(String what, BooleanSupplier holds) throws InterruptedException {
    Instant deadline = Instant.now().plus(LIMIT);
    for (int looks = 0; !holds.getAsBoolean(); looks++) {
      if (looks == 0) {
        log.warn("Waiting for up to {} minutes until {}.", LIMIT.toMinutes(), what);
      } else if (Instant.now().isAfter(deadline)) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
