/**
 * Lets nodes of two releases serve together, and keeps what only the later one knows off the wire
 * and the disks until the operator raises the cluster's version. See docs/versions.md.
 */
package dev.piecewise.store.identity.version;
