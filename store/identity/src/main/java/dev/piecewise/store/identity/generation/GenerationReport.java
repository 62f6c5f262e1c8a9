package dev.piecewise.store.identity.generation;

import dev.piecewise.store.identity.lease.IdentityStatus;
import java.util.List;

/**
 * What {@code recover} needs to know of one node in order to begin a generation.
 *
 * @param witnesses their addresses, as the node knows them
 * @param problem see {@link IdentityStatus}, as for {@code isClaimed}
 */
public record GenerationReport(
    GenerationState state,
    List<String> witnesses,
    IdentityStatus.State identity,
    boolean isClaimed,
    String problem) {}
