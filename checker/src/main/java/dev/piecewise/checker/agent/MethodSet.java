package dev.piecewise.checker.agent;

import java.lang.classfile.MethodModel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Methods and classes, by a checksum of their names. It may seem to contain one that it does not,
 * but never the other way round.
 */
public final class MethodSet {
  private final int[] sorted;

  MethodSet(IntStream ids) {
    sorted = ids.sorted().distinct().toArray();
  }

  /** Takes the name of its class with slashes, which is also the name of a class here. */
  public static String nameOf(String type, MethodModel method) {
    return type + "." + method.methodName().stringValue() + method.methodType().stringValue();
  }

  /** Stands for all methods of a class whose calls could not be seen. */
  public static String unseen(String type) {
    return type + ".*";
  }

  static int idOf(String name) {
    var checksum = new CRC32();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    return (int) checksum.getValue();
  }

  public boolean contains(String name) {
    return Arrays.binarySearch(sorted, idOf(name)) >= 0;
  }

  public String toText() {
    var bytes = ByteBuffer.allocate(sorted.length * Integer.BYTES);
    bytes.asIntBuffer().put(sorted);
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  public static MethodSet ofText(String text) {
    var ids = ByteBuffer.wrap(Base64.getDecoder().decode(text)).asIntBuffer();
    return new MethodSet(IntStream.range(0, ids.limit()).map(ids::get));
  }
}
