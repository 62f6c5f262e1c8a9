package dev.piecewise.store.server.node;

import dev.piecewise.machine.Bytes;
import java.util.HexFormat;
import java.util.List;

/** Those of some ids whose outcome a replica's table gives as uncertain, in hexadecimal. */
public record MarkedIds(List<String> ids) {
  static String hexOf(Bytes id) {
    return HexFormat.of().formatHex(id.unwrap());
  }
}
