package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.record.Recorder;
import java.util.Optional;

/** What all the threads of one node share. */
record NodeServices(
    int node,
    MachineRegistry directory,
    DataFolder folder,
    Network network,
    NodeHealth health,
    NodeObserver observer,
    Optional<Recorder> recorder) {}
