package dev.piecewise.store.frontend.acl;

import java.util.List;

/**
 * A cluster's guards, as one node or the directory has them.
 *
 * @param epoch that of the users with which they are kept
 * @param patterns in which each character stands for one byte
 */
public record GuardList(long epoch, List<String> patterns) {}
