package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
  @Test
  void aClientOfARealNodeWithTheSamePortDoesNotReachTheScratchCluster() throws IOException {
    Address door = JitWarmup.scratchCluster().node(0).client();
    try (var _ = new ServerSocket(door.port(), 1, door.resolve().getAddress())) {
      assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), door.port()).close())
          .isInstanceOf(ConnectException.class);
    }
  }
}
