# B488: a backup that failed at its last file blocked its folder

**Found by** an independent test, with a disk that filled just as the manifest was written. The next backup refused the folder as not empty. Nothing was lost.

**Cause.** A failed backup erased its data and its scratch folder, but not the draft of its manifest. A draft counts as a leftover only beside the scratch folder.

**Fix.** The draft is erased with the data, before the scratch folder.

**Test.** `BackupWriterTest`.
