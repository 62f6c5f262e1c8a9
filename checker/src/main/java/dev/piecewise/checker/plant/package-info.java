/**
 * Plants bugs. A {@link dev.piecewise.checker.plant.Patch} is applied to a copy of the sources in
 * memory and compiled into an {@link dev.piecewise.checker.plant.Overlay}, which a child process
 * has first on its class path. The sources and the build are never touched, and the code needs no
 * switch.
 */
package dev.piecewise.checker.plant;
