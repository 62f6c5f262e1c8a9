package dev.piecewise.store.identity.version;

/** A node's release, and the cluster's version as far as that node knows. */
public record VersionReport(Release release, int cluster) {
  /** Stands for the report of a release from before there were versions. */
  public static final VersionReport UNVERSIONED =
      new VersionReport(new Release("unversioned", 0, 0), 0);
}
