/**
 * The Redis commands: how each is spelled, which operations of the store it stands for, and how
 * their results become its reply. {@link dev.piecewise.store.frontend.command.CommandTable} lists
 * them all.
 */
package dev.piecewise.store.frontend.command;
