package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.Endpoints;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.OperatorToken;
import java.io.IOException;
import java.time.Duration;

/** Client connections that may change the cluster. */
public final class Operators {
  private Operators() {}

  /**
   * Connects, and logs in once the node has proved itself. Ends the verb if the node has another
   * secret.
   */
  public static Client connect(Address node, ClusterSecret clusterSecret, Duration silence)
      throws IOException {
    var client = new Client(node.resolve(), silence);
    try {
      var token = new OperatorToken(clusterSecret);
      var connection = new Endpoints(client.localAddress(), client.remoteAddress());
      String challenge = token.newChallenge(connection);
      Reply reply = client.call("PIECEWISE", "PROVE", challenge);
      if (reply instanceof Reply.Failure(String text) && text.startsWith("WRONGPASS")) {
        throw new Exit(
            Exit.BAD_INPUT, "the node at " + node + " has another secret, or is behind a relay.");
      } else if (!reply.equals(new Reply.Status(token.proofFor(challenge, connection)))) {
        throw new IOException(
            "the node at " + node + " did not prove itself, but answered " + reply);
      }
      reply = client.call("AUTH", "operator", token.text());
      if (!reply.equals(new Reply.Status("OK"))) {
        throw new IOException("the node at " + node + " answered " + reply);
      }
      return client;
    } catch (IOException | RuntimeException failure) {
      client.close();
      throw failure;
    }
  }
}
