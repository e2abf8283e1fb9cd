# Bug 2151: a trial on a copy lost the record of an outage

**Found by** the fix of [bug 2143](bug-2143-a-trial-converts-the-data.md), as its cost.

**How it showed.** A station was cut off during the trial of a release that converts its data, and a crest passed. The trial failed, the copy was deleted, and no relay ever got the crest.

**Cause.** The record lay only in the copy.

**Fix.** The script marks the copy. A station on a marked copy also saves each hour of its record beside its identity, and the next start on its own data takes those hours over. Its mark then shows an older disk, for which the rules against two reports of one epoch already exist.

| Other option | Why not |
|---|---|
| Go on with the trial until the link is back | A power cut then loses the whole outage, and not only its first minutes |
| Keep the copy, and run the release on it again later | The release may be why nothing arrives, and the copy holds a share |
| Always keep the record outside `data_dir` | Every outage would cost two syncs, and an emptied disk would no longer be empty |

**Tests.** `test_a_crest_outlasts_the_copy_on_which_a_cut_off_station_was_tried`, `test_only_the_copy_of_the_data_is_marked_as_on_trial`.

**Cost.** A later release must write those two files as the release before it reads them.
