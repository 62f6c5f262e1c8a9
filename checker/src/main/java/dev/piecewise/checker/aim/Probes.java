package dev.piecewise.checker.aim;

import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.ProbeHits;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Probes on the lines of an edit, and how often each check has passed them. Thread-safe. */
public final class Probes {
  private final List<Probe> all = new ArrayList<>();
  private final Map<String, ProbeHits> byCheck = new ConcurrentHashMap<>();

  private Probes() {}

  /** Puts them into the classes that are loaded from now on. */
  public static Probes install(Edit edit) {
    var probes = new Probes();
    var probed = new HashMap<String, ProbeInserter>();
    edit.classes()
        .forEach(
            (name, changed) -> {
              probed.put(
                  name, new ProbeInserter(changed.model(), changed.lines(), probes.all.size()));
              probes.all.addAll(probed.get(name).probes());
            });
    if (!probed.isEmpty()) {
      Agent.transformFirst(
          new ClassFileTransformer() {
            @Override
            public byte[] transform(
                ClassLoader loader,
                String name,
                Class<?> old,
                ProtectionDomain domain,
                byte[] bytes) {
              return probed.containsKey(name) ? probed.get(name).classFile() : null;
            }
          });
    }
    return probes;
  }

  public List<Probe> all() {
    return Collections.unmodifiableList(all);
  }

  public ProbeHits hitsOf(String check) {
    return byCheck.computeIfAbsent(check, _ -> new ProbeHits(all.size()));
  }

  /** Those that no check has passed. */
  public List<Probe> unreached() {
    return IntStream.range(0, all.size())
        .filter(probe -> byCheck.values().stream().allMatch(hits -> hits.at(probe) == 0))
        .mapToObj(all::get)
        .toList();
  }

  public boolean isReachedBy(String check) {
    return IntStream.range(0, all.size()).anyMatch(it -> hitsOf(check).at(it) > 0);
  }

  /** The checks that have passed any. */
  public List<String> reachedBy() {
    return byCheck.keySet().stream().filter(this::isReachedBy).sorted().toList();
  }
}
