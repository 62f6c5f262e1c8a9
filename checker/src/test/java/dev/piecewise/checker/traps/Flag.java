package dev.piecewise.checker.traps;

/** All of these look alike, and each equals only itself. */
final class Flag {}
