package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Outcome;
import java.util.Optional;

/**
 * The directory's record of a request. Refusals have one too, or a late copy of a refused request
 * could succeed.
 *
 * @param serial counts the requests, so that the oldest are forgotten first
 * @param group the group whose task it waits for, if it does
 */
public record Receipt(
    long serial, long id, Change change, Optional<Integer> group, Optional<Outcome> outcome) {}
