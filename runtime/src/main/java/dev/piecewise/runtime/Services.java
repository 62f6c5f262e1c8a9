package dev.piecewise.runtime;

import dev.piecewise.runtime.net.Network;
import dev.piecewise.runtime.record.Recorder;
import java.util.Optional;

/** What all the threads of one node share. */
record Services(
    int node,
    Directory directory,
    DataFolder folder,
    Network network,
    Health health,
    Optional<Recorder> recorder) {}
