# B315: a data folder that is a link hid a volume that was not mounted

**Found by** an independent test. The node did not wait, built new stores on the bare mount point, and was `healthy`.

**Cause.** `Provisioning.awaitVolume` compared the path as it was spelled with the declared mount points.

**Fix.** `MountTable.declaredAbove` follows links on both sides, also dangling ones, for the data folder and for [the witness](bug-206-founding-without-the-share.md). It does not resolve every declared point, since an unrelated share may hang. It costs nothing.

**Test.** `WitnessShareTest.aLinkToAVolumeThatIsNotMountedIsFollowed`.
