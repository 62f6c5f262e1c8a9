package dev.piecewise.store.identity.lease;

import dev.piecewise.store.identity.quorum.Epoch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a process knows of itself when it starts.
 *
 * @param founding its id
 * @param witnesses the addresses in the node's description, if any
 * @param address the node's peer address
 * @param peers the peer addresses in the node's description
 * @param isMoved whether the cluster may be at other addresses than before, as one on loopback may
 * @param place names the data folder, and differs in a copy of it
 * @param ended the epoch of an earlier process that is known to be dead, or {@link Epoch#NONE}
 * @param hasAllOfEnded whether the node's log had that process's last sync when it was opened
 * @param pending the generations that recoveries have proposed to follow the present one
 */
public record IdentitySettings(
    String founding,
    List<String> witnesses,
    String address,
    Map<Integer, String> peers,
    boolean isMoved,
    long place,
    Epoch ended,
    boolean hasAllOfEnded,
    long generation,
    List<Long> pending) {
  private static final int SAMPLED_PEERS = 15;

  public IdentitySettings {
    witnesses = List.copyOf(witnesses);
    peers = Map.copyOf(peers);
    pending = List.copyOf(pending);
  }

  /** What a witness tells a copy of the cluster by. */
  Map<Integer, String> sampleOfAddresses(int self) {
    var sample = new TreeMap<Integer, String>();
    if (!isMoved) {
      List<Integer> ids = List.copyOf(new TreeSet<>(peers.keySet()));
      for (int at = 0; at < ids.size(); at += Math.ceilDiv(ids.size(), SAMPLED_PEERS)) {
        sample.put(ids.get(at), peers.get(ids.get(at)));
      }
      sample.put(self, address);
    }
    return sample;
  }
}
