/**
 * Checks machines against models of their neighbours. Bind them into a {@link
 * dev.piecewise.checker.Piece}, declare a {@link dev.piecewise.checker.Check}, list it in a {@link
 * dev.piecewise.checker.Suite}, and run that with {@link dev.piecewise.checker.junit.CheckTests}.
 *
 * <p>This package, {@code junit} and {@code drive} are for users. The others are the checker's own,
 * and may change without notice.
 */
package dev.piecewise.checker;
