package dev.piecewise.store.frontend.resp;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** RESP and inline requests: however the network cuts the bytes, the same requests come out. */
public final class RequestsTarget implements Target {
  @Override
  public void run(byte[] input) {
    List<RespRequest> whole = read(input, input.length);
    Require.that(whole.equals(read(input, 1)), "byte by byte reads the same");
    Require.that(whole.equals(read(input, 7)), "in small pieces reads the same");
  }

  private static List<RespRequest> read(byte[] input, int step) {
    var reader = new RequestReader();
    var requests = new ArrayList<RespRequest>();
    for (int at = 0; at < input.length; at += step) {
      ByteBuf piece = Unpooled.wrappedBuffer(input, at, Math.min(step, input.length - at));
      for (RespRequest respRequest = reader.next(piece);
          respRequest != null;
          respRequest = reader.next(piece)) {
        requests.add(respRequest);
        if (respRequest instanceof RespRequest.Malformed) {
          return requests;
        }
      }
      Require.that(!piece.isReadable(), "all that is shown is consumed");
    }
    return requests;
  }

  @Override
  public List<byte[]> seeds() {
    return Target.texts(
        "*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*-1\r\n*1\r\n$0\r\n\r\n",
        "SET \"a\\x41\\n b\" 'it\\'s'\r\nPING\n",
        "*70000\r\n$2000000\r\nabc");
  }
}
