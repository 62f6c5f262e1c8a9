package dev.piecewise.store.identity.generation;

import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A peer's credentials or a folder's generation: refused, or else a value that can be written
 * again.
 */
public final class GenerationTarget implements Target {
  @Override
  public void run(byte[] input) {
    Optional<Credentials> credentials = Credentials.decode(Bytes.wrap(input));
    Require.that(
        credentials.map(Credentials::encode).flatMap(Credentials::decode).equals(credentials),
        "credentials are read as they are written");
    Optional<GenerationState> stored = GenerationFile.decode(input);
    Require.that(
        stored.map(GenerationFile::encode).flatMap(GenerationFile::decode).equals(stored),
        "a state is read as it is written");
  }

  @Override
  public List<byte[]> seeds() {
    long first = Generation.idAfter(0, 7);
    GenerationState state =
        GenerationState.FOUNDED
            .prepare(0, 0, first)
            .learn(first)
            .prepare(first, first, Generation.idAfter(first, 9));
    var credentials = new Credentials(state, 1, Credentials.Standing.MEMBER, 2, Map.of(0, 1, 1, 2));
    return List.of(credentials.encode().unwrap(), GenerationFile.encode(state));
  }
}
