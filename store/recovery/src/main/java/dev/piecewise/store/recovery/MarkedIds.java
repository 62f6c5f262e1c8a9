package dev.piecewise.store.recovery;

import dev.piecewise.machine.Bytes;
import java.util.HexFormat;
import java.util.List;

/**
 * Those of some ids whose outcome a replica's table gives as uncertain, in hexadecimal.
 *
 * @param restStored whether the replica will mark the others when it leads, even after a crash
 */
public record MarkedIds(List<String> ids, boolean restStored) {
  static String hexOf(Bytes id) {
    return HexFormat.of().formatHex(id.unwrap());
  }
}
