# B58. A coordinator that is added to the description ends all repairs

**State: fixed.** An independent review found it at faa236d.

**How it showed.** Every node is restarted with one more `--coordinator`. All are `up` and `healthy`, but a dead node is never replaced, and no split ends.

**Cause.** The directory builds on the founding chart of the description, which now has one more member than the hosts have stored. So each host drops all news, without a word.

**Fix.** The cluster's identity now covers the number of founding nodes, so folders and peers refuse such a description, as they refuse another number of shards. Nodes that have joined do not count.

**Tests.** `ClusterConfigTest.theIdentityCoversFoundersThatOnlyCoordinateButNotThoseThatJoined` fails without the fix. In the script, the changed description is refused.

**Cost.** Every identity changes, along with the format of folders.

**Review.** An independent review read the fix for two descriptions that would share an identity, and for a joined node that would change it. It found neither. The script passed again on the merged code.
