package dev.piecewise.checker.oracle;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.checker.oracle.systems.Goal;
import dev.piecewise.checker.oracle.systems.Memory;
import dev.piecewise.checker.oracle.systems.Note;
import dev.piecewise.checker.oracle.systems.Part;
import dev.piecewise.checker.oracle.systems.Puppet;
import dev.piecewise.checker.oracle.systems.Role;
import dev.piecewise.checker.oracle.systems.Scenario;
import dev.piecewise.checker.oracle.systems.Snapshot;
import dev.piecewise.checker.oracle.systems.Watch;
import dev.piecewise.checker.oracle.systems.Weather;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Says a generated scenario in the checker's own words. */
final class Translation {
  private Translation() {}

  static Check exhaustive(Scenario scenario) {
    return check("generated", scenario, Search.exhaustive(bounds(scenario.weather())));
  }

  static Check deep(Scenario scenario) {
    return check("generated", scenario, Search.deep(bounds(scenario.weather()), 100, 40));
  }

  static Check check(String name, Scenario scenario, Search search) {
    List<Piece> pieces =
        IntStream.range(0, scenario.parts().size())
            .mapToObj(index -> piece(scenario, index))
            .toList();
    Check check = Check.named(name);
    if (scenario.model().isPresent()) {
      check = check.of(pieces.getFirst()).refines(piece(scenario.model().get()));
      if (pieces.size() > 1) {
        check = check.within(together(pieces.subList(1, pieces.size())));
      }
    } else {
      check =
          check.of(
              watched(
                  together(pieces), scenario.watch().filter(watch -> watch.part() == Watch.WHOLE)));
    }
    if (scenario.forbidden().isPresent()) {
      Goal forbidden = scenario.forbidden().get();
      check =
          check.invariant("not " + forbidden, view -> !forbidden.isMetBy(snapshot(scenario, view)));
    }
    if (scenario.finish().isPresent()) {
      Goal finish = scenario.finish().get();
      check = check.finishes(finish.toString(), view -> finish.isMetBy(snapshot(scenario, view)));
    }
    return check.faults(faults(scenario.weather())).search(search);
  }

  static Snapshot snapshot(Scenario scenario, View view) {
    return Snapshot.of(
        scenario.parts(),
        address -> Optional.ofNullable(view.at(address, Puppet.class)).map(Puppet::memory));
  }

  static Piece piece(Part part) {
    return hiding(part, bound(part));
  }

  static Bounds bounds(Weather weather) {
    return Bounds.standard()
        .crashes(weather.crashes())
        .damagedDisks(weather.damagedDisks())
        .duplicates(weather.duplicates())
        .timers(weather.timers())
        .mishaps(weather.mishaps())
        .inFlight(weather.inFlight())
        .queued(weather.queued());
  }

  private static Faults faults(Weather weather) {
    Faults network =
        switch (weather.network()) {
          case REORDERING -> Faults.reordering();
          case LOSSY -> Faults.lossy();
          case STICKY -> Faults.sticky();
        };
    return network
        .crashing(weather.crashKinds().toArray(Crash[]::new))
        .onNodes(weather.crashingNodes().toArray(Integer[]::new));
  }

  private static Piece piece(Scenario scenario, int index) {
    Part part = scenario.parts().get(index);
    Optional<Watch> watch = scenario.watch().filter(each -> each.part() == index);
    return watch.filter(Watch::insider).isPresent()
        ? hiding(part, watched(bound(part), watch))
        : watched(piece(part), watch);
  }

  private static Piece bound(Part part) {
    Piece piece = part.model() ? Piece.model(part.name()) : Piece.real(part.name());
    for (Role role : part.roles()) {
      if (role.kind() == Role.Kind.SHARED) {
        piece = piece.share(() -> (SharedModel<?>) role.puppet(Memory.BLANK), role.addresses());
        continue;
      }
      Function<Ref<?>, Puppet> factory = _ -> role.puppet(Memory.BLANK);
      piece =
          role.faces().size() == 1
              ? piece.bind(factory, role.main())
              : piece.bind(factory, role.main(), role.faces().getLast());
      for (Ref<Note> address : role.addresses()) {
        piece = role.prepared() ? piece.startOn(address, role.firstDisk()) : piece.start(address);
      }
    }
    return piece;
  }

  private static Piece hiding(Part part, Piece piece) {
    return piece.hide(part.hidden().toArray(Interface<?>[]::new));
  }

  private static Piece watched(Piece piece, Optional<Watch> watch) {
    return watch.map(each -> piece.watchedBy("watcher", () -> new Watcher(each))).orElse(piece);
  }

  private static Piece together(List<Piece> pieces) {
    return pieces.stream().reduce(Piece::and).orElseThrow();
  }

  private static final class Watcher implements Monitor {
    private final Watch watch;
    private int count;

    Watcher(Watch watch) {
      this.watch = watch;
    }

    @Override
    public void observe(Event event) {
      String sight =
          switch (event) {
            case Event.Sent sent -> Watch.sent(sent.to(), ((Note) sent.message()).kind());
            case Event.Delivered delivered ->
                Watch.delivered(delivered.to(), ((Note) delivered.message()).kind());
            case Event.Created created -> Watch.created(created.machine());
            case Event.Crashed crashed -> Watch.crashed(crashed.node());
          };
      count = watch.after(count, sight);
      Require.that(!watch.isBroken(count), "the forbidden sequence never happens");
    }
  }
}
