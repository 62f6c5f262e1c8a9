/**
 * A shard's votes, locks, escrow and in-doubt work, on top of a replicated table.
 *
 * <p>Only the leader does anything. It runs ahead of the table, on a sequential state of its own
 * ({@code Workspace}), and holds back every answer until the table has caught up with what the
 * answer rests on ({@code Outbox}). So the rest of the package reasons as if it ran on one reliable
 * machine: {@code Voting} casts votes when {@code Locks} allow, {@code Decisions} ends attempts,
 * {@code Surveys} scans and counts, and {@code Forgetting} and {@code Aging} keep the table
 * bounded. {@code ClockQuorum} says when a client's deadline has passed.
 *
 * <p>{@code Estate} says which slots the shard owns. {@code Splitting} hands some of them to a
 * child, where {@code Inheriting} takes them, and {@code Moving} has the table change its nodes.
 */
package dev.piecewise.store.participant;
