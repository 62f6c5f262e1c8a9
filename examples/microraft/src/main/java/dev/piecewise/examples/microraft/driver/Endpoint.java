package dev.piecewise.examples.microraft.driver;

import io.microraft.RaftEndpoint;
import java.util.List;
import java.util.stream.IntStream;

/** The library keeps these in hash tables, so their hashes must be the same in every run. */
record Endpoint(int node) implements RaftEndpoint {
  static List<RaftEndpoint> first(int count) {
    return IntStream.range(0, count).<RaftEndpoint>mapToObj(Endpoint::new).toList();
  }

  @Override
  public Object getId() {
    return node;
  }
}
