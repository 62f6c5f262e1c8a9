package dev.piecewise.cli.wire;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;

/** Debian's redis-server on a free port, with one database and nothing on disk. */
record RedisServer(Process process, int port) implements AutoCloseable {
  static RedisServer start(Path folder) throws IOException, InterruptedException {
    Programs.require("redis-server", "redis-server");
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Process process =
        new ProcessBuilder(
                "redis-server",
                "--port",
                "" + port,
                "--bind",
                "127.0.0.1",
                "--save",
                "",
                "--databases",
                "1")
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("redis.log").toFile())
            .start();
    for (int attempt = 0; attempt < 600 && process.isAlive(); attempt++) {
      try {
        new RawClient(port).close();
        return new RedisServer(process, port);
      } catch (ConnectException _) {
        Thread.sleep(50);
      }
    }
    process.destroyForcibly();
    throw new IOException("redis-server did not start; see its log in " + folder);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
