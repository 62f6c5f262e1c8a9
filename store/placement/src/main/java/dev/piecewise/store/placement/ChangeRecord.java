package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.Optional;

/**
 * The directory's record of a request. Refusals have one too, or a late copy of a refused request
 * could succeed.
 *
 * @param serial counts the requests, so that the oldest are forgotten first
 * @param group the group whose task it waits for, if it does
 */
public record ChangeRecord(
    long serial,
    long id,
    TopologyChange change,
    Optional<Integer> group,
    Optional<ChangeOutcome> outcome) {}
