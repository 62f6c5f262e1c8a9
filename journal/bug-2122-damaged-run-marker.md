# B2122: A damaged run marker hid that a disk was old

**Found by** an independent review of the code, and shown by a test on the file.

**Cause.** Release 0.2.0 wrote "missed a start" into the file `running` of a disk that it knew to be old. The upgrade took any other text, and a file that it could not read, for a crash.

**Fix.** The file is written no more, so it cannot get a checksum. Only the form that a running node left now counts as a crash, and all else as a missed start.

**Cost.** A disk whose marker of a crash is damaged counts as old at the upgrade.

**Test.** `EarlierRunMarkerTest`.
