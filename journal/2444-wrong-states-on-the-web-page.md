# Wrong states on the web page

**Found by** an independent, model-run review of the page during faults.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node in maintenance was drawn as failed. | The page ignored `is_in_maintenance`. | It has its own state. | `test_maintenance_and_failed_disk_*` |
| Two remedies advised starting it. | They were constants. | They differ if each such node that is down is in maintenance. | `HealthWarningsTest.NoRemedyStarts*` |
| A node with a failed disk was healthy, and that disk stayed the fullest. | The page ignored the disks' states. | A failed or stalled disk marks its node. A failed one is not ranked. | `test_maintenance_and_failed_disk_*` |
| "No directory is in use" during heavy reads | Only writes counted for a file's directory. | Reads count too. | `test_top_names_directory_of_a_reader` |
| `NO_CONTROLLER` named no node. | It had only addresses, and not in every case. | It names the controllers of the map that have not answered. | `test_page_follows_real_cluster_*` |
| A viewer without the key saw the paths of quotas. | Both views shared one list of warnings. | That view has inode numbers. | `test_path_of_exceeded_quota_needs_the_key` |

**What remains.** A read that the kernel's cache serves reaches no node, and so counts for no directory. `wutong status` and `wutong quota list` show the paths of quotas to every local user.

**Cost.** Each read that reaches the node also updates a counter of its directory. That was not timed.
