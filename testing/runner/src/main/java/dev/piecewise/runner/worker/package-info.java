/**
 * The part of the runner that runs on a module's test class path. It may use only the JDK and
 * JUnit, so that it adds no library to what the tests see.
 */
package dev.piecewise.runner.worker;
