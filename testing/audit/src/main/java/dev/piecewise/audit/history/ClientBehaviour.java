package dev.piecewise.audit.history;

import dev.piecewise.audit.history.Recorder.Connection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What one kind of client does, over and over. */
interface ClientBehaviour {
  void act(Connection connection) throws IOException;

  static List<String> command(String verb, List<String> arguments) {
    var words = new ArrayList<>(arguments);
    words.addFirst(verb);
    return words;
  }

  static List<List<String>> multi(List<List<String>> commands) {
    var block = new ArrayList<>(commands);
    block.addFirst(List.of("MULTI"));
    block.add(List.of("EXEC"));
    return block;
  }
}
