# Journal

Each entry records a problem, the options with their numbers, and the choice. It describes the code of its time, and a higher number is later;
the [manual](../README.md#manual) describes the present.

## Design decisions

### Foundations

- [One block and one lock per directory entry](001-hot-directory.md)
- [Versioned blocks, and addresses that are never reused](002-versions-and-addresses.md)
- [etcd for the cluster map, and nothing else](003-consensus.md)
- [Departures from the first design](005-departures-from-the-first-design.md)
- [010: The runtime and RPC](010-runtime.md)
- [012: TLS](012-tls.md)
- [The node process and local clusters](046-node-process.md)
- [Block numbers for fifty years](252-block-numbers-for-fifty-years.md)
- [260: Added fields](260-added-fields.md)
- [261: Link encryption](261-link-encryption.md)
- [262: A key per node](262-a-key-per-node.md)
- [Feature work that was not released](399-unreleased-feature-work.md)
- [The handlers are a layer without system calls](1200-adapter-layers.md)
- [A message owns its bytes, and the connection outlives the handlers](1201-connection-outlives-handlers.md)

### Speed of a publish

- [011: Durable writes with io_uring](011-durable-writes.md)
- [How many records are in flight](035-group-commit.md)
- [Fixed delays stop batching at scale](071-batching-at-scale.md)
- [The stripe count at 400 machines](073-stripe-count-at-400-machines.md)
- [Where a publish spends its time](090-publish-path.md)
- [The baseline](091-baseline.md)
- [Alternatives on the publish path](092-publish-alternatives.md)
- [Fewer calls at the masters of one directory](120-burst.md)
- [One connection for two nodes](121-connections.md)
- [The master of many directories](122-many-shared-directories.md)
- [Where one unlink spends its time](130-one-unlink.md)
- [First publishes into a new directory](151-first-publishes.md)
- [First publishes, second attempt](166-first-publishes-again.md)
- [What made publishing and the first listing slower](232-cost-of-a-publish.md)
- [Speed against release 0.1.0](282-speed-against-the-release.md)
- [Real-time priority while the CPUs are busy](1403-real-time-priority.md)
- [A small durable write takes one flush](1404-one-flush-per-small-write.md)
- [Round trips of a publish, an open and a job's start](1421-round-trips-of-a-publish.md)
- [No work per epoch or per close in the size of the map](1422-work-per-epoch-and-per-close.md)
- [The rest of the burst's loss](1423-the-rest-of-the-bursts-loss.md)
- [Durable writes of a busy node run in a helper process](1601-durable-writes-in-a-helper-process.md)
- [A profile-guided build](1602-profile-guided-build.md)
- [What limits the rate of publishes on one machine](1603-what-limits-a-publish.md)
- [A stripe's primary relays the home writes of buckets](1621-primaries-relay-home-writes.md)
- [Unlinks of a frame sequence](1622-unlinks-of-a-sequence.md)
- [The burst on 400 machines, after the redesign of directory times](1761-burst-on-400-machines.md)
- [Small savings per publish, and the cost at 10 frames a second](1800-small-savings-per-publish.md)
- [One-machine figures of releases 0.1.0 to 0.2.1](1801-one-machine-figures-of-earlier-releases.md)
- [The one-machine targets, measured on the final code](1802-final-figures-on-one-machine.md)
- [Time queries and the first publish](1812-time-queries-and-first-publishes.md)
- [The CPU time of a kill and return](1813-cpu-time-of-a-kill-and-return.md)
- [The burst on the final code](1814-the-burst-on-the-final-code.md)
- [A count of a publish's calls, and what it found for `mkstemp`](2100-count-of-a-publish-and-mkstemp.md)
- [A busy node's lock calls carry its home writes and releases](2101-lock-calls-carry-home-writes.md)
- [A hint replaces the release of a final name](2102-hints-for-readers.md)
- [A rename does not wait for the other files' records](2120-guarded-writes-share-the-renames-record.md)
- [Writes that need no record for their mark](2121-writes-that-need-no-record-for-their-mark.md)
- [Calls and round trips of the remote open](2122-remote-open.md)
- [Round trips under the kernel's directory lock](2141-round-trips-under-the-directory-lock.md)
- [A node's first create in a directory](2142-first-create.md)
- [All nodes append to one log](2161-appends-to-one-log.md)
- [All nodes rename onto one name](2162-renames-onto-one-name.md)
- [Packets per call, and handshakes](2180-packets-per-call.md)
- [The tail with 32 threads, and a node's CPU time on one core](2185-the-tail-on-one-core.md)

### Reading, listing and deleting

- [The shape of the distribution tree](060-cooperative-cache.md)
- [Unlinking one directory in parallel](061-batched-unlinks.md)
- [What to prefetch, and when](062-prefetching.md)
- [Resident memory at the smallest budget](063-malloc-arenas.md)
- [Deleting in small steps](064-deleting-in-small-steps.md)
- [A listing beside a lone writer](107-listing-beside-a-writer.md)
- [Pacing a deletion](131-pacing-deletion.md)
- [Returning memory after a deletion](132-returning-memory.md)
- [Memory after a deletion, second attempt](140-allocator.md)
- [What raises the publish p99 during a deletion](141-deletion-latency.md)
- [Prefetching trees](144-prefetching-trees.md)
- [What a lister costs a writer](145-cost-of-a-lister.md)
- [Publish latency during a deletion, third attempt](160-deletion-and-event-loop-turns.md)
- [jemalloc for small objects, glibc for large buffers](161-two-heaps.md)
- [Why `local down` was slow after the cycles](162-kernel-inodes-of-deleted-files.md)
- [Timeouts for the attributes of files](1441-timeouts-for-file-attributes.md)
- [Bulk work off the event loop, and a smaller readahead](1442-bulk-pool-and-readahead.md)
- [Timeouts for the names of files](1641-timeouts-for-file-names.md)
- [Streams of one mount, and the next frame](1642-streams-of-one-mount.md)
- [A refresh at each append, and the cost of the refresh at `close`](1820-refresh-at-each-append.md)
- [Everyday operations, and streams, on the final code](1822-everyday-operations.md)
- [A cold read of one file by hundreds of nodes](2160-cold-read-of-one-file.md)
- [An isolated read takes the foreground connection](2184-isolated-reads-on-the-foreground-connection.md)

### Locks and directories

- [Lock messages travel on an exactly-once stream](030-lock-message-stream.md)
- [Clients report to a new master unasked](031-lock-table-rebuild.md)
- [File locks](055-file-locks.md)
- [Releasing a fenced node's locks one epoch earlier](149-releasing-locks-after-the-replay.md)
- [Pages of scans at a lock master](164-pages-at-a-lock-master.md)
- [File locks, the last close, and databases in shared memory](220-locks-and-the-last-close.md)
- [The times of a shared directory](221-directory-times.md)
- [Writes under a lock returned after a fence, unless its holder had made them with `write`](1020-guarded-writes.md)
- [A fence dropped the writes of processes without a lock](1260-what-a-fence-drops.md)
- [The lock master keeps a directory's time](1320-the-master-keeps-directory-times.md)
- [A stalled wait is cancelled, and no error reports it](2300-a-stalled-wait-is-cancelled.md)
- [A first change in a directory still called the controller](2322-footprints-are-stored-at-witnesses.md)
- [A failover waited for nodes that had never used the group](2323-a-failover-waited-for-idle-nodes.md)

### Log, write-back and space

- [Checkpoints, moves and recovery](036-checkpoints-and-recovery.md)
- [Changes that a fence can roll back](105-provisional-changes.md)
- [Punching a hole in one transaction](106-atomic-holes.md)
- [One owner for all dirty data](200-write-back.md)
- [Which files are incomplete](201-interrupted-files.md)
- [Random overwrites](202-write-amplification.md)
- [Calls whose boundaries the kernel hides](203-split-appends.md)
- [Reserving space without a server](250-space-reservation.md)
- [Spreading small files without a second flush](251-spreading-small-files.md)
- [Full disks deadlocked the logs](469-ranked-reserve.md)
- [One commit rewrote a whole file](1280-bounded-compaction.md)
- [Accepted data was dropped with ENOSPC](1281-accepted-data-waits-for-space.md)
- [`fallocate` did not keep its space](1282-fallocate-stores-zeros.md)
- [Tombstones and the share of logs on a full substitute](1283-tombstones-and-the-share-of-logs.md)
- [Complete files of an NFS server in `wutong interrupted`](1321-synced-files-in-the-interrupted-list.md)
- [Where a lost write is recorded](1910-lost-writes-in-the-inode.md)

### Disks, replication and repair

- [The local store](015-local-store.md)
- [Write sets and merges in the map](021-write-sets-and-merges.md)
- [Resync without snapshots](025-resync-without-snapshots.md)
- [Scheduling background I/O](026-background-throttle.md)
- [Can a merge without one replica lose an acknowledged write?](080-old-disks-in-a-merge.md)
- [Accepting the loss of a group](081-accepting-a-loss.md)
- [Repair on real disks](082-repair-on-real-disks.md)
- [When may a merge rely on one disk?](115-merging-from-one-disk.md)
- [Sweeping large range tombstones](116-sweeping-large-ranges.md)
- [Throttling on fast and on capped disks](117-throttling-real-disks.md)
- [What a resync adds to the read tail](118-resync-profile.md)
- [Checking without collecting the metadata](125-distributed-fsck.md)
- [The preview of a loss](167-preview-of-a-loss.md)
- [Keep the index on the disk, or rebuild it from there?](230-index-on-the-disk.md)
- [What one damaged page may cost](231-damage.md)
- [A disk is not a node](240-disks-in-the-map.md)
- [Placement by bytes](241-placement-by-bytes.md)
- [How fast a repair may run](242-repair-rate.md)

### Membership and failover

- [The term check is a write](020-controller-term.md)
- [Running etcd: credentials, restarts and failover](045-etcd-members.md)
- [Evictions under congestion](072-evictions-under-congestion.md)
- [085: The map when etcd is lost](085-map-durability.md)
- [Evictions within one lease](110-evictions-within-one-lease.md)
- [Empty lock reports go through the controller](111-empty-reports.md)
- [The sender limits its data in the network](112-send-window.md)
- [Three failures of a start at 600 nodes](123-starting-600-machines.md)
- [Memory when every node calls one](150-memory-of-all-to-one-patterns.md)
- [A path that drops only large packets](153-large-packet-loss.md)
- [Fences at the end of a mass failure](165-end-of-a-mass-failure.md)
- [Evidence for a vote](270-evidence-for-a-vote.md)
- [A node that keeps crashing](271-probation.md)
- [Failover without the lease wait](272-failover-without-the-lease.md)
- [Maps were compared by epoch, not by ancestry](521-map-lineage.md)
- [Open bugs whose executions no node can distinguish](803-executions-that-no-node-can-distinguish.md)
- [The feature level ignores absent nodes](1300-feature-level-ignores-absent-nodes.md)
- [The lease covers the slew of NTP](1301-lease-covers-clock-slew.md)
- [Blocked new connections](1302-blocked-new-connections.md)
- [Votes while a controller is absent](1303-votes-while-a-controller-is-absent.md)
- [Storage nodes witness write counters](1304-nodes-witness-write-counters.md)
- [`node stop` copies last replicas, or refuses](1343-stop-copies-last-replicas.md)
- [Slow nodes measure themselves, and are demoted](1461-demotion-of-slow-nodes.md)
- [A running master hands over its lock table](1462-handover-of-lock-tables.md)
- [A wrong MTU, and a cut between racks](1463-cuts-and-large-packets.md)
- [Maintenance takes disks out of their write sets before the power-off](1481-maintenance.md)
- [Ephemeral nodes](1482-ephemeral-nodes.md)
- [An unavailable log still blocks every group whose master failed with it](1483-unavailable-logs.md)
- [Resync and scrub with a large index](1484-resync-and-scrub-at-size.md)
- [Probes and demotions must not add to an overload](1661-probes-and-demotions-under-load.md)
- [A wrong MTU at etcd's leader](1662-wrong-mtu-at-etcd-leader.md)
- [Footprints: an unavailable log blocks only what its node may have changed](1682-footprints.md)
- [A resync's digests and listings are background requests](1683-paced-listings.md)
- [CPU time of a rack's and the farm's power loss](1684-the-farm-at-full-size.md)
- [False demotions under saturated links: two rules, both reverted](1830-false-demotions-under-saturated-links.md)
- [Three slow failovers: a stuck etcd leader, a paused controller and an evicted inode](1831-forced-kill-paused-controller-and-evicted-inode.md)
- [Readers of small directories stalled publishes after a maintenance](1840-readers-of-small-directories-in-maintenance.md)
- [A routine survey still waits 100 ms for a vanished ephemeral node](1841-surveys-and-vanished-ephemeral-nodes.md)
- [What still waits after a tenth of 600 nodes is lost](1842-what-waits-after-a-tenth-is-lost.md)
- [Calls go around a broken link](2010-relayed-calls.md)
- [One barrier for every question to all nodes](2011-one-barrier.md)
- [One gate, in the map, decides whether a node may leave](2012-one-departure-gate.md)
- [A stall stays with the calls that need the unavailable group](2013-stalls-stay-with-their-calls.md)
- [Footprints are stored in blocks, not at the controller](2014-footprints-in-blocks.md)
- [Bounds under overload, and a campaign that reaches a large farm's modes](2015-bounds-under-overload.md)
- [The order of the work on partial failures](2016-order-of-the-availability-work.md)
- [A first change waited for the controller](2143-witnesses-for-footprints.md)
- [Terminations of ephemeral nodes blocked snapshots, checks and restarts](2226-the-barrier-as-built.md)
- [Connections are tunnelled around a broken link](2241-tunnels-around-broken-links.md)
- [Routes show which node is faulty, and an eviction spares the last replica](2242-demotion-and-eviction-for-links.md)
- [The bounds under overload, as built](2341-bounds-as-built.md)
- [Liveness runs before other tasks](2342-liveness-before-other-tasks.md)
- [Lock masters return one at a time](2345-masters-return-in-turn.md)

### The kernel adapter

- [Kernel caches bounded by locks and the lease](004-kernel-caches.md)
- [Speaking the FUSE protocol directly](040-fuse-protocol.md)
- [Invalidating the kernel's caches](041-kernel-invalidation.md)
- [Renaming a directory that a peer has moved](056-moved-directories.md)
- [Callers that apply a reply late](075-callers-without-cpu.md)
- [A read across a fence ended at the old size](093-discarded-replies.md)
- [Local changes that the kernel has not applied yet](100-unapplied-changes.md)
- [Looking up a directory that a peer has moved](101-directory-aliases.md)
- [No moment without a mount](102-dead-mounts.md)
- [Replies that outlast the lease of a paused node](138-watchdog.md)
- [Mapped pages that undo other changes](168-mapped-pages.md)
- [The kernel boundary](210-kernel-boundary.md)
- [Replies that the kernel discards](211-discarded-replies.md)
- [Decisions that the kernel makes from its copies](212-kernel-decisions.md)
- [Writable mappings before Linux 6.6](213-write-through.md)
- [A namespace for each layer](281-namespaces.md)
- [A file's timeouts outlived their lock](402-no-timeouts-for-files.md)
- [A node refuses to mount on a restricted host](1220-host-requirements.md)
- [Mapped stores from before a fence replaced a rerun's bytes](1241-mapped-pages-across-a-fence.md)
- [A split write interleaved with a peer's, and a crash left a prefix of an append](1242-split-writes-and-peers.md)
- [Three replies counted as applied too early](1243-proofs-that-a-reply-was-applied.md)
- [A release writes mapped stores back through the node's own descriptors](1261-write-back-through-own-descriptors.md)
- [A restart that keeps the mount](1501-restart-that-keeps-the-mount.md)
- [A mount that survives a crash](1701-mount-that-survives-a-crash.md)
- [Each member of a mount's state declares what a restart does to it](2422-each-member-declares-its-restart.md)

### Operation

- [Cluster-wide figures for the web page and Prometheus](065-cluster-wide-figures.md)
- [Inspecting a blocked file](066-inspecting-a-blocked-file.md)
- [086: The package, and fuzzing behind checksums](086-package-and-fuzzing.md)
- [170: The package under real systemd](170-real-systemd.md)
- [Starting on restricted hosts, and unknown figures](280-hosts-and-status.md)
- [Gateway configurations](1390-gateway-configurations.md)
- [Snapshots: the writer preserves](1522-snapshots-by-pre-images.md)
- [`wutong du` sums stored inodes, and takes its names from the mount](1561-usage-from-a-scan.md)
- [Quotas: tagged inodes, counted from the store's digests](1721-quotas.md)
- [Snapshots: the time of diff, the mount's speed, and the bucket cache](1722-snapshot-diff-mount-and-buckets.md)

### Tests, reviews and measurements

- [Bugs that the simulation of whole nodes found](050-simulation-bugs.md)
- [Checking histories of a whole cluster](051-history-checker.md)
- [Everyday programs, and what the POSIX tests found](057-everyday-programs.md)
- [Measuring on many machines](070-measuring-on-many-machines.md)
- [The campaign on real mounts, and what it found](076-campaign-on-real-mounts.md)
- [50 million files, and 10 million in one directory](126-growth-to-50-million-files.md)
- [Independent review of changed fault tests and of the code from b4b4228 to a7b6665](135-independent-review.md)
- [An independent check of the promises](136-final-check.md)
- [A last reading of the layers from the log upward](154-reading-the-upper-layers.md)
- [Review of the tests of a node that wakes after its fence](156-woken-node-review.md)
- [Flushes, locks, attributes and growing files in the campaign](157-campaign-descriptors.md)
- [Review of the kernel cache code and of the changed tests](158-kernel-cache-review.md)
- [Stress loops and the final check](159-stress-loops-and-final-check.md)
- [Stress loops in the repository, and the final check](169-stress-loops-and-final-check.md)
- [Checking a whole tree for linearizability](222-tree-linearizability.md)
- [Can a disk fault or a peer's reply reach an assertion in `store` or `block`?](509-audit-of-store-assertions.md)
- [The unit tests of timeouts, sizes and padding were deleted](630-deleted-unit-tests.md)
- [The reproduction scripts overloaded the test machine](980-overloaded-reproduction-stage.md)
- [Fifteen of 20,000 simulation seeds failed](986-failing-simulation-seeds.md)
- [The tests on real mounts run from one queue](1190-one-queue-for-ci.md)
- [The campaign could not see a dropped write of a process without a lock](1360-bystanders-in-the-campaign.md)
- [Which known issues have no fix](1370-which-known-issues-have-no-fix.md)
- [A second reader's attack on demotion, early release and the handover of lock tables](1740-attack-on-demotion-and-handover.md)
- [The campaign checks snapshots against its own record](1741-snapshots-in-the-campaign.md)
- [Checks and timings of releases 0.1 and 0.2](1762-checks-of-earlier-releases.md)
- [Reproductions, outside suites and sick nodes on the final code](1832-outside-checks-of-the-final-code.md)
- [Release 0.1.0 on 400 to 600 machines and processes](1844-release-0-1-0-at-scale.md)
- [Repair and resync on real disks, in earlier releases](1845-earlier-measurements-of-repair.md)
- [Seven failing seeds: five safe stops, an `EIO` and a slow `chmod`](1846-failing-seeds-that-are-safe-stops.md)
- [Intermittent failures of CI](1850-intermittent-failures.md)
- [What snapshots, quotas and the surviving mount cost](1860-cost-of-snapshots-and-quotas.md)
- [The independent check of the promises](1870-independent-check-of-the-promises.md)
- [The final code on 400 and 600 machines](1880-proof-on-many-machines.md)
- [Where the time goes on 430 machines, in release 0.3.0](1900-where-the-time-goes.md)
- [The tests failed on a new machine, and five on an overloaded one](1901-tests-on-a-new-machine.md)
- [What the fixes of release 0.3.1 cost](1908-cost-of-the-fixes.md)
- [What a restart, a crash and a rejoin do with each piece of state](1941-audit-of-process-state.md)
- [The main job on 130 machines](2051-the-main-job-on-130-machines.md)
- [One machine after the changes for many](2055-one-machine-after-the-speed-changes.md)
- [Cold playback at 0.3x, and the idle p99](2183-two-regressions-that-were-not-real.md)
- [The checkers only permitted `EIO` after a lost write](2205-checkers-require-the-refusal.md)
- [The campaign's test of a rollback depended on a rare seed](2243-rollback-test-depended-on-luck.md)
- [The main job and bad machines at full size](2058-the-main-job-and-bad-machines-at-full-size.md)
- [The campaign reaches a large farm's modes](2340-large-farm-campaign.md)
- [The gateways are tested with Linux's own clients](2405-tests-with-linux-clients.md)
- [An independent check of the tests that were loosened before 0.3.0](2447-review-of-loosened-tests.md)
- [A test of a merge raced with the substitute's copy](2065-a-merge-test-raced-with-the-substitutes-copy.md)
- [Which limits of the client side have a fix](2528-the-limits-at-the-kernel-boundary-again.md)
- [Which limits of storage and control have a fix](2556-limits-of-storage-and-control.md)
- [The manual's contradictions and weakened promises](2581-contradictions-and-weakened-promises.md)
- [A differential test of restarts, crashes and fences](2600-differential-restart-test.md)
- [The test of a late caller failed on two cores](2601-late-caller-test-depended-on-timing.md)
- [A test for the main thread that cannot finish its exit](2602-test-of-the-blocked-exit.md)
- [Review of the tests that changed after aeee1c8e](2640-review-of-changed-tests.md)
- [The checks of the last fixes](2072-proof-of-the-release.md)
- [The test of a woken node raced with a relay](2073-woken-node-reached-controller-through-relay.md)
- [Three seeds that show known issues](2724-three-seeds-of-known-issues.md)
- [Tests that depended on timing or placement](2741-tests-that-depended-on-timing-or-placement.md)
- [Tests that failed now and then](2760-tests-that-failed-now-and-then.md)
- [Review of the tests that changed with entries 2073 to 2079 and 2700 to 2760](2080-review-of-the-changed-tests.md)
- [The checks of entries 2073 to 2080 and 2700 to 2760](2081-checks-of-the-last-fixes.md)

## Single bugs

### File locks and databases

- [Berkeley DB lost commits on two nodes](409-berkeley-db.md)
- [The holder of a lost lock kept changing files](430-former-lock-holders.md)
- [A lock call that spanned a fence](432-lock-grant-across-a-fence.md)
- [Lock waiters lost their order after 10 s](434-order-of-lock-waiters.md)
- [A descriptor kept reading after it had lost its lock](440-reads-after-a-lost-lock.md)
- [A killed caller released another process's lock](445-lock-calls-of-killed-callers.md)
- [`F_GETLK` reported a peer's write lock as a read lock](446-type-of-an-upgraded-lock.md)
- [A shared lock on `render-lock` gave `ENOLCK`](447-ordinary-files-named-lock.md)
- [A user's lock on the pid file prevented a restart](568-pid-file-lock.md)
- [Stores to locked records in one page failed](632-locked-records-in-one-page.md)
- [The inheritor of a lost lock overwrote a peer's data](650-inherited-lock-descriptors.md)
- [An unlock through a read-only descriptor ignored dropped writes](654-unlock-after-dropped-writes.md)
- [`flock` on a directory excludes no peer](657-flock-on-a-directory.md)
- [A fence failed the mapping of a job that held no lock](661-exited-opener-counted-as-holder.md)
- [A former holder without a main thread overwrote a peer's data](665-holder-without-a-main-thread.md)
- [Former holders overwrote a peer's data through mappings](667-former-holders-with-mappings.md)
- [`fsync` waited for a group that it did not need](693-fsync-waited-for-a-lock-master.md)
- [Read errors during a repair left blocks with one copy](697-placeholders-were-forgotten.md)
- [A former holder with a mapping could not recover](844-former-holder-with-mapping-could-not-recover.md)
- [A resync completed with a placeholder whose valid copy was online](920-placeholder-from-an-earlier-attempt.md)
- [A slice of a placeholder read as absent](925-slice-of-a-placeholder.md)
- [A write from before an unlock returned after a fence](943-unlocked-write-returned-after-fence.md)
- [A failed `rmdir` splits the lock of a moved directory](951-failed-rmdir-splits-directory-lock.md)
- [A restart unlocked a sandbox's restrictions](981-restart-unlocks-sandbox-mounts.md)
- [A disk dropped the last valid copy before a placeholder was repaired](1000-placeholder-outlived-last-copy.md)
- [Berkeley DB's recovery ran on two nodes at once](1021-berkeley-db-recovery.md)
- [A Berkeley DB program overwrote a peer's commits after a fence](1022-berkeley-db-after-fence.md)
- [A storage node's crash got a healthy client fenced](1025-lock-reports-fenced-client.md)
- [A lock file that a peer removes commits no write](1101-lock-file-removed-by-peer.md)
- [An unlock published no mapped stores if the file's name ended with `-shm`](1130-unlock-of-ordinary-shm-file.md)
- [A write under the lock `ln data data.lock` returned after a fence](1131-lock-name-linked-to-guarded-file.md)
- [An unlock omitted the stores of a mapping that had become read-only](1133-guarded-stores-after-mprotect.md)
- [A crash lost the writes under a `flock` that `close` had released](1134-flock-released-by-close.md)
- [A `flock` outlasted its last `close` (partly fixed)](1138-flock-outlasted-its-close.md)
- [An unlock omitted the mapped stores of a daemonized holder (partly fixed)](1139-unlock-omitted-stores-of-daemon.md)
- [On Linux 6.1, the `unlink` of a lock name omits the stores into its own file (open)](1150-unlink-of-linked-lock-omits-stores.md)
- [A mapped store returned after a fence if `close` had released its `flock`](1151-mapped-store-returned-after-close-of-lock.md)
- [A fence dropped the mapped stores of a process without a lock](1540-mapped-files-that-a-former-holder-shares.md)
- [`execve` ignored the descriptor that had created the program](1543-writers-register-at-a-lock-release.md)
- [A placeholder replaced an outdated inode](1560-placeholder-over-outdated-metadata.md)
- [A lock file that `mv` released lost an update](1902-every-release-commits-every-file.md)
- [A former holder's orphan overwrote a peer's data](1903-tag-for-orphans.md)
- [One NFS client's lost lock failed every client](1904-a-gateway-is-not-one-job.md)
- [A crash or a stop forgot the names that may be locks](1933-lock-names-outlive-process.md)
- [After a restart and a crash, a reader without a lock got `EIO`](1935-restart-marked-readers-as-holders.md)
- [A restart lost its file locks and exited with 0](2050-restart-lost-locks-silently.md)
- [SQLite's lock exempted the `fsync` of every process on its node](2204-sqlite-exempted-its-whole-node.md)
- [An orphan that was forked before the lock overwrote a peer's data](2223-orphans-from-before-the-lock.md)
- [After a refused `mv`, a database deleted its durable log](2063-a-refused-move-made-a-database-delete-its-log.md)
- [A job under `flock` published an empty frame after a pause or a crash](2364-refused-write-of-a-former-holder.md)
- [An NFS 3 client that had lost its lock overwrote a peer's record](2401-nfs-3-write-bypassed-a-lost-lock.md)
- [`rename` and `wutong rm` removed the regions of a peer's Berkeley DB environment](2440-regions-removed-by-rename-or-batch.md)
- [An NFS client that had lost its lock published a partial file](2520-partial-file-after-a-failed-nfs-read.md)
- [Two NFS clients shared one report of lost writes](2521-nfs-writes-are-stable.md)
- [An NFS 3 client got `EIO` under a new lock](2522-nfs-3-client-that-locks-again.md)
- [A `rename` replaced a region that a peer had just created](2523-rename-onto-an-absent-region.md)
- [A release gave up on a stalled commit after 10 s](2524-a-release-waits-for-every-commit.md)
- [A fence kept a holder's writes in a file that another process had written](2525-a-buffer-has-one-writer-beside-a-lock.md)
- [A fenced node's buffered writes changed a running program](2526-buffered-writes-changed-a-running-program.md)
- [The watchdog recorded nested mounts only every 5 s](2527-each-nested-mount-is-recorded.md)
- [An `execve` deadlocked with a peer's writer](2604-execve-deadlocked-with-a-writer.md)
- [A peer opened a running program for writing just after its node had rejoined](2606-program-locks-return-after-a-rejoin.md)
- [A closed lock or program was still busy on a peer during a restart](2605-closed-file-was-busy-during-a-restart.md)
- [A node answered calls before it had locked its open files again](2074-a-rejoin-waits-for-the-locks-of-open-files.md)
- [An NFS client's SQLite journal undid a peer's commits](2075-nfs-client-rolled-back-a-peers-commits.md)
- [A slow scan of descriptors missed former holders](2740-slow-descriptor-scan-missed-former-holders.md)

### Controllers, membership and restores

- [Adding a disk that was newer than a restored cluster aborted nodes](507-disk-of-a-later-history.md)
- [A takeover formed an empty cluster over the data](520-takeover-forms-empty-cluster.md)
- [A partly cut-off controller fenced healthy nodes and kept its term](523-partly-cut-controller.md)
- [A partly cut-off node stalled the cluster for 90 s](524-readmission-of-evicted-nodes.md)
- [An etcd member without progress kept its role](525-etcd-member-without-progress.md)
- [No command recovered from the loss of all controllers](526-loss-of-all-controllers.md)
- [The status and two commands misjudged etcd's members](527-etcd-membership.md)
- [The record of an earlier stop admitted a rolled-back controller](528-stop-record-of-rolled-back-controller.md)
- [A planned shutdown counted as a crash](529-seals-at-stop-timeout.md)
- [A power loss during a rejoin left etcd without a quorum](530-power-loss-with-learner.md)
- [A deposed controller kept a node from rejoining](531-map-of-deposed-controller.md)
- [Short outages fenced healthy nodes](532-fences-after-short-outages.md)
- [A read of etcd could wait 10 s for a paused member](534-read-from-paused-etcd-member.md)
- [Votes in a replaced etcd made health `ok`](536-votes-in-replaced-etcd.md)
- [A removed controller registered a new key](566-revoked-token.md)
- [A node with an outdated keyring waited with a false remedy](579-outdated-keyring.md)
- [A late node never joined while a rekeyed controller was active](604-late-key-and-rekeyed-controller.md)
- [etcd kept connections without a key](605-etcd-handshakes.md)
- [After a restore, open descriptors wrote into other files](737-open-files-after-restore.md)
- [A paused node resumed with the incarnation of another](738-incarnation-issued-twice.md)
- [The keyring of an abandoned history evicted new nodes](739-keyring-of-abandoned-history.md)
- [A restored etcd issued ticks again](740-restored-etcd-reuses-ticks.md)
- [A workstation's map made the controllers discard etcd](741-workstation-retires-etcd.md)
- [A controller's failed system disk made groups unavailable](744-failed-system-disk-of-controller.md)
- [A new controller took the term and never joined](745-new-controller-cannot-reach-itself.md)
- [Diverged controllers became part of the majority](746-diverged-controllers-vote.md)
- [A stop just after a change of controllers never ended](752-stop-hangs-on-etcd-launcher.md)
- [An old map was served over current disks](760-map-older-than-the-disks.md)
- [A controller's slow system disk stalled every mount](761-slow-system-disk-of-controller.md)
- [A power loss after a takeover left no quorum](762-power-loss-after-takeover.md)
- [An orderly stop stranded a learner](763-orderly-stop-stranded-a-learner.md)
- [Removed controllers started the former etcd](764-removed-controllers-voted.md)
- [Former controllers did not rejoin a promoted node](765-former-controllers-after-a-promotion.md)
- [A restored first controller voted alone](766-restored-first-controller.md)
- [A drop of a link's rate fenced its node](767-drop-of-link-rate-fenced-a-node.md)
- [Partial network faults stall peers for over 6 s](768-partial-network-faults.md)
- [Limits of tokens and of revocation](769-limits-of-tokens-and-revocation.md)
- [An old data disk kept the only controller from voting](771-old-data-disk-blocked-the-only-controller.md)
- [A power loss while etcd grew left no quorum](772-power-loss-while-etcd-grows.md)
- [Restored etcd members diverged, and two controllers were active](800-diverged-etcd-members.md)
- [A slow save of the map crashed a node that is no controller](801-slow-map-save-crashes-node.md)
- [A change of controller lost the empty reports](802-empty-reports-lost-with-term.md)
- [A repeated takeover split the history](804-repeated-takeover-splits-history.md)
- [A demoted controller kept its etcd member](805-demoted-controller-keeps-member.md)
- [A draining disk that missed a merge dropped the last valid copy of a block](880-copy-of-offline-past-member.md)
- [A late server made every group of a restored cluster lost](900-late-server-after-a-restore.md)
- [A slow or distant etcd member was never compared](901-comparison-of-slow-members.md)
- [A refused `node remove` deleted the etcd member](902-refused-removal-deleted-the-member.md)
- [A cut between two racks stalls other nodes for over 6 s](903-cut-between-two-racks.md)
- [A former controller that was promoted again never voted](904-promoted-former-controller.md)
- [Two restored etcd members that differ needed a takeover](905-two-differing-members.md)
- [Restored system disks ran release 0.2.0 on upgraded data disks](927-previous-release-on-restored-system-disks.md)
- [No node found a controller that had moved during a shutdown](962-moved-controller-was-not-found.md)
- [A rollback of etcd stops the cluster if the only node with the last epochs is late](983-two-rollbacks-of-etcd.md)
- [A crash among nodes with many disks got a survivor fenced](1005-crash-of-large-server-fenced-peer.md)
- [A node that was not restored made every group unavailable (partly fixed)](1040-unrestored-node-after-a-restore.md)
- [A restore of etcd and both replicas within one epoch goes unnoticed (open)](1041-restore-within-one-epoch.md)
- [Demoting one of two etcd members stalled the cluster until a takeover](1042-demotion-without-quorum.md)
- [A return to a backup lost every group if most controllers were not restored](1043-restore-without-controllers.md)
- [Moving the first machine of a cluster of two stalled both mounts](1044-moved-only-member.md)
- [Restored system disks leave no quorum if a controller has crashed since its backup (open)](1046-restored-member-with-removed-id.md)
- [A second `node remove` failed while etcd was restarting](1080-second-removal-met-restarting-etcd.md)
- [A second demotion right after `node wait` ended the quorum](1090-rolling-demotion-ended-the-quorum.md)
- [A demotion right after etcd had grown was ignored](1091-early-demotion-was-ignored.md)
- [The removal of a demoted member was not always logged](1092-member-removal-was-not-logged.md)
- [A demotion right after `node remove` ends the quorum (open)](1093-demotion-after-removal-ends-the-quorum.md)
- [Two demotions during the upgrade end the quorum (open)](1094-demotions-during-upgrade-end-the-quorum.md)
- [A file that 0.2.0 rewrote after `accept-loss` gave `EIO`](1143-restored-file-gave-eio-after-upgrade.md)
- [The last silent cases of restores](1460-rests-of-restores.md)
- [A later map arrives after a takeover with a new key](1660-later-map-after-takeover-with-new-key.md)
- [A mount that survived a crash also survived a restore of the cluster](1937-mount-outlived-restore.md)
- [After a restore of the whole cluster, old file handles open other files (open)](1987-file-handles-after-a-restore.md)
- [A cloud machine's token could make a controller, or revoke one](1991-token-scope.md)
- [A controller that was restored with its earlier release deleted every snapshot and quota](1994-restore-with-earlier-release.md)
- [A restore of the controllers ended the ephemeral nodes](1995-restore-ends-ephemeral-nodes.md)
- [A restore or takeover ended every maintenance](1996-restore-ends-maintenance.md)
- [Frequent fences shortened the backfill delay and the maintenance](2052-fences-shortened-delays.md)
- [Terminated ephemeral nodes kept the controllers from a quorum](2053-terminated-ephemeral-nodes-blocked-quorum.md)
- [A returning node ignored footprints](2144-returning-node-ignored-footprints.md)
- [After a restore of the whole cluster, old file handles opened other files](2220-generation-of-file-handles.md)
- [A paused guest's old answers, and the old `..` of concurrent moves (both open)](2227-paused-guests-and-concurrent-moves.md)
- [A stop was approved although the other two controllers had no link](2059-two-controllers-that-cannot-elect-one-another.md)
- [A node had no footprint after its join](2343-no-footprint-after-a-join.md)
- [A disk returned after its node's stop was granted](2346-disk-returned-after-a-granted-stop.md)
- [The callers of a removed node waited forever](2441-authenticated-refusal.md)
- [An ephemeral join into a new cluster was told to upgrade](2445-join-before-the-first-node.md)
- [File handles opened other files after a restore from below feature level 4](2551-file-handles-below-feature-level-4.md)
- [A disk acknowledged writes of an epoch that it had not saved](2552-write-of-an-epoch-that-no-disk-had-saved.md)
- [A restored etcd member with a removed id left no quorum](2555-restored-etcd-member-with-a-removed-id.md)
- [A rolled-back controller voted because its backup knew only two voters](2078-backup-lacked-the-third-voter.md)
- [A controller's own join kept its member from voting](2723-own-join-outdated-stop-record.md)

### Upgrades

- [A second upgrade from 0.1 never formed a cluster](577-second-upgrade.md)
- [Nodes that shared a credentials file lost a key in the upgrade](578-shared-credentials.md)
- [Neither release started after the upgrade of a full cluster](603-upgrade-of-a-full-cluster.md)
- [A refusal of the upgrade from 0.1 never ended](742-upgrade-refusal-circulates.md)
- [The upgrade from 0.1 could stop halfway](743-upgrade-splits.md)
- [System disks from before a new key or a takeover do not start](807-system-disks-from-before-new-keys.md)
- [Releases of a lock name that left a guarded write uncommitted](1541-releases-that-commit-too-little.md)
- [A crashed node that returned to 0.3.0 issued a directory's alias twice](2060-alias-issued-twice-after-a-return-to-0.3.0.md)
- [Health was `ok` while an earlier release disabled fixes](2442-health-during-an-upgrade.md)
- [No incarnation runs below feature level 3](2580-no-incarnation-below-level-3.md)

### Space and full disks

- [Sparse writes took space that nobody had reserved](463-unreserved-zeros.md)
- [Freed space was not usable](476-pending-frees.md)
- [`close` failed with `ENOSPC` after a crash of a large disk](477-credit-of-an-offline-disk.md)
- [`accept-loss` failed on full disks](481-repairs-on-full-disks.md)
- [A fence gave a node's reserved space away](483-space-of-a-fenced-node.md)
- [A full system disk took a controller's mount and replicas offline](533-full-system-disk.md)
- [`fallocate` reserved no space](640-fallocate-reserved-nothing.md)
- [`fallocate` and `listxattr` took uid 0 for a capability](653-capabilities-in-fallocate-and-listxattr.md)
- [Deletion stalled when it had filled a substitute](690-deletion-on-a-full-substitute.md)
- [A reboot made a half-empty cluster refuse writes](700-false-enospc-during-a-reboot.md)
- [A checkpoint that did not fit stalled its log for good](706-checkpoint-did-not-fit.md)
- [A full cluster showed free space](731-free-space-on-full-cluster.md)
- [A repair filled small disks, and creates failed](747-repair-fills-small-disks.md)
- [Writes into preallocated space were dropped after a crash](753-preallocation-outlives-its-disk.md)
- [A controller with a full system disk did not start](806-full-system-disk-prevents-start.md)
- [Cache eviction ended a preallocation](846-eviction-ended-preallocation.md)
- [A write just after a peer's deletion stranded a third of the freed space](922-freed-space-was-stranded.md)
- [A repair does not fit on disks that are 93% full](963-repair-does-not-fit.md)
- [`df` shows space that no write can use](964-df-shows-unusable-space.md)
- [`ENOSPC` came after 60 s](984-late-enospc.md)
- [Seeds with a sustained fault fail on full disks](1103-sustained-faults-on-full-disks.md)
- [Writes to a preallocated range were dropped after a fence](1120-fence-dropped-preallocated-writes.md)
- [Writes to a preallocated range were dropped after a drain](1121-drain-dropped-preallocated-writes.md)
- [Any offline disk made preallocated space unusable](1122-offline-disk-voided-preallocation.md)
- [A peer's removal of other files ended a preallocation](1123-removal-ended-preallocation.md)
- [A compaction dropped accepted writes](1124-compaction-dropped-writes.md)
- [A commit that rewrites a whole file takes over 5 s](1125-compaction-exceeds-5s.md)
- [A repair took preallocated space, and accepted writes were dropped](1126-repair-took-preallocated-space.md)
- [A second `fallocate` succeeded without space](1127-repeated-fallocate-reserved-nothing.md)
- [Preallocated space is unusable on a full cluster that lacks a replica (open)](1128-preallocation-is-unusable-before-a-repair.md)
- [A failed `fallocate` ended an earlier grant](1129-failed-fallocate-ended-earlier-grant.md)
- [`wutong interrupted` omits a killed writer outside the node's PID namespace](1135-killed-writer-outside-pid-namespace.md)
- [A repair takes the space of preallocated mapped stores (open)](1154-repair-drops-preallocated-stores.md)
- [A full substitute keeps its tombstones of file data](1345-full-substitute-keeps-data-tombstones.md)
- [A full substitute drops its tombstones of file data again](1380-full-substitute-drops-data-tombstones-again.md)
- [A full substitute keeps its tombstones, and its copy of recent writes stops at 98%](1480-recent-writes-leave-space-on-a-substitute.md)
- [The copy of a moving log did not fit on a full disk](1680-a-moving-log-on-a-full-disk.md)
- [A deletion beside a full substitute missed its time limit again](2056-deletion-beside-a-full-substitute.md)
- [Copies filled a substitute, which paced deletions](2380-copies-filled-a-substitute.md)
- [A changing map delayed each `ENOSPC` by 60 s](2388-map-changes-delayed-enospc.md)
- [A lock's release dropped buffered data after 10 minutes of full disks](2553-lock-release-dropped-data-on-full-disks.md)

### Disks, replication and repair

- [Telling a hung index from a slow one](152-hung-index.md)
- [Deleting files failed an intact disk](471-tombstones-on-a-substitute.md)
- [A large batch of small blocks aborted its sender](482-batches-beyond-the-journal.md)
- [A write burst took healthy disks offline](490-busy-disks-went-offline.md)
- [A dropped group kept a floor, and a merge erased the group](491-floor-of-a-dropped-group.md)
- [A sector that failed slowly was never repaired](492-slow-bad-sector.md)
- [A truncated disk file stayed healthy](493-truncated-disk-file.md)
- [A removed or displaced disk no longer counted when it returned](494-returning-disk-was-forgotten.md)
- [One bad page and a reboot lost a closed file](495-resync-dropped-the-last-valid-copy.md)
- [A resync copied index damage onto an intact replica](496-resync-spread-index-damage.md)
- [The repair of a damaged range revived deleted blocks](497-range-repair-revived-blocks.md)
- [Closing a hung disk blocked its node](498-hung-disk-blocked-its-node.md)
- [A late disk stayed failed, and a failed disk stopped the start](499-late-or-failed-disk-at-start.md)
- [A failed or interrupted `disk add` stayed in effect](500-failed-disk-add-stayed-in-effect.md)
- [A deleted disk file kept counting as a replica](501-deleted-disk-file.md)
- [A resync filled its disk before it deleted stale blocks](502-resync-stuck-on-stale-blocks.md)
- [A range that every replica had lost stopped `fsck`](503-range-lost-on-every-replica.md)
- [`fsck --data` checked the index in the cache](504-fsck-checked-the-index-cache.md)
- [A disk with data in its first MiB was formatted](505-foreign-disk-was-formatted.md)
- [A machine at a dead node's address got that node's failure domain](506-reused-address-kept-the-old-domain.md)
- [What two replicas cannot detect, and what no placement can repair](508-faults-of-both-replicas.md)
- [A resync outlived the restart of its source, and revived deleted blocks](510-resync-outlived-its-source.md)
- [An interrupted resync lost an acknowledged block](511-interrupted-resync-lost-a-block.md)
- [Health ignored failure domains](522-health-and-failure-domains.md)
- [A disk under the mount point hung the start](561-disk-under-mount-point.md)
- [The preview of `accept-loss` omitted files](562-accept-loss-preview.md)
- [`accept-loss` listed one hard link of each file](563-accept-loss-hard-links.md)
- [`accept-loss` dropped an intact log](564-accept-loss-intact-log.md)
- [`accept-loss` aborted a recoverer](565-accept-loss-aborts-recoverer.md)
- [`accept-loss` stopped at a file named `lost+found`](581-lost-found-name.md)
- [Files from an incomplete replica kept their paths](600-survivors-of-a-lost-group.md)
- [A damaged last journal batch passed for a torn one](691-damaged-last-batch.md)
- [Files had old contents while `accept-loss` ran](692-old-contents-during-accept-loss.md)
- [Changes in an unavailable group stopped all commits](694-stalled-group-took-the-log.md)
- [A transient read error destroyed the last copy of an index node](698-transient-error-destroyed-an-index-node.md)
- [Removing hard links with a node down hung every mount](699-removals-filled-a-substitute.md)
- [A merge revived a group whose loss had been accepted](701-merge-after-an-accepted-loss.md)
- [A disk that was drained while absent dropped the last valid copy](702-drained-disk-dropped-the-last-copy.md)
- [A disk that kept going offline was never replaced](703-flapping-disk.md)
- [Idle substitutes counted as a resync](730-idle-substitutes-counted-as-resync.md)
- [Two old data disks were merged under a later map](770-old-replicas-under-a-later-map.md)
- [A group that moved within one host accepted writes with no copy elsewhere](820-move-within-one-host.md)
- [A disk that returned after `node remove` erased the last valid copies](823-removed-disk-dropped-the-last-copy.md)
- [Concurrent disk commands lost edits of the configuration file](864-concurrent-disk-commands.md)
- [A failed disk that returns adopts the other replica's damaged range](881-returning-disk-adopts-damaged-range.md)
- [An interrupted `disk remove` let the disk be used again](906-interrupted-disk-removal.md)
- [The second of two returning disks displaced the first, which dropped the last valid copy](921-second-returning-disk-displaced-the-first.md)
- [Drains were accepted without room while groups were unavailable](923-drain-while-groups-are-unavailable.md)
- [A torn journal batch passed its checksums](924-torn-batch-with-equal-crc.md)
- [A move within a rack left a group writable without the other rack](928-move-within-one-rack.md)
- [`disk add` dropped the last valid copy of a block](982-added-disk-dropped-last-valid-copy.md)
- [A range repair deadlocked its disk's resyncs](1001-range-repair-deadlocked-disk.md)
- [A removed disk cannot supply a lost range that has changed](1004-removed-disk-cannot-supply-lost-range.md)
- [A slow disk stalls healthy machines](1006-slow-disk-stalls-peers.md)
- [A flush waits for a resync that cannot start](1070-flush-waits-for-absent-resync.md)
- [Cycles of drain and undrain stalled calls](1081-drain-cycles-stall-calls.md)
- [A file whose create was repeated in a lost group gave `EIO`](1142-repeated-create-in-lost-group-gave-eio.md)
- [`accept-loss` moved files that its preview did not list as affected](1144-preview-omitted-earlier-survivors.md)
- [A displaced disk keeps its copy while a replica is damaged](1340-displaced-disk-keeps-last-valid-copy.md)
- [File data in a damaged range is served](1344-file-data-in-a-damaged-range.md)
- [A drain during a maintenance left closed files with one copy](1990-drain-and-past-write-sets.md)
- [A repair almost stopped on a disk that was never idle](2030-repair-stopped-on-busy-disk.md)
- [A resync starved a reader that started after it](2031-resync-starved-late-reader.md)
- [`set-replica-count 2` deleted the last valid copy](1998-lower-replica-count.md)
- [A repeated `accept-loss` omitted the files with old contents](1999-repeated-accept-loss.md)
- [The write buffers held more than the disks store in 5 s](2032-write-buffers-outlasted-5s.md)
- [A restart ended the node if a disk write was slow](2033-restart-beside-slow-disk.md)
- [A restart beside a hung disk hung the mount](2034-restart-beside-hung-disk.md)
- [A resync was slow beside a few reads, on disks with a high latency](2240-copy-on-disks-with-latency.md)
- [A returning disk with a lost index leaf never ended its resync](2064-returning-disk-waited-for-its-own-resync.md)
- [Noise halved the size of a copy's requests](2344-noise-halved-the-size-of-copies.md)
- [Two power losses could garble every copy of the superblock](2381-two-power-losses-and-the-superblock.md)
- [An erased last batch passed for a torn one](2382-distant-commit-marker.md)
- [A returning disk displaced the last valid copy](2383-returning-disk-verifies-its-copy.md)
- [A returned disk did not restore a lost index leaf](2384-reconstruction-of-a-lost-leaf.md)
- [A repair near a disk's quota kept stalling reads](2385-quota-that-stalls-only-some-periods.md)
- [The list of an interrupted `accept-loss` did not survive a reboot](2387-list-of-an-interrupted-accept-loss.md)
- [A node that stores under 8 MiB/s kept exceeding 5 s](2554-write-buffers-of-a-very-slow-node.md)
- [A merge alternated between two disks that could not hold its group](2557-merge-that-no-chosen-disk-could-hold.md)
- [A late write revived a deleted block on the target of a resync](2550-resync-revived-a-deleted-block.md)
- [A commit tried full groups for ever](2722-refused-block-never-waited-for-space.md)

### Mounts and commands

- [An aborted mount gave stale answers](413-grants-of-aborted-mount.md)
- [`wutong rm` deleted a path that it was not given](550-rm-brackets.md)
- [`wutong bench` deleted an existing directory](551-bench-directory.md)
- [A restart mounted the root over a bind mount](552-restart-over-bind-mount.md)
- [Commands acted on another mount than they named](553-commands-select-wrong-mount.md)
- [`wutong mount` succeeded without mounting](554-mount-without-mounting.md)
- [`wutong umount` returned before the writes were durable](555-umount-durability.md)
- [systemd exposed the local directory](556-local-directory-under-systemd.md)
- [A mistyped key exposed the local directory](557-invalid-configuration-at-boot.md)
- [A restart without root exposed the local directory](558-restart-without-root.md)
- [At boot, the mount ended beneath its parent file system](559-mount-beneath-parent.md)
- [An automount point stalled the node](560-automount.md)
- [Abandoned queries locked root out of its node](567-abandoned-queries.md)
- [Nested JSON crashed the node](569-nested-json.md)
- [SIGHUP stopped the node for good](570-sighup.md)
- [Another user's credentials file was accepted](571-credentials-owner.md)
- [`wutong info` exceeded the memory budget](572-info-memory.md)
- [`wutong rm` deleted files that are mount points](573-rm-mounted-file.md)
- [`wutong rm` exceeded a low rate](574-rm-low-rate.md)
- [The recorded load kept using a dead mount](575-burst-on-dead-mount.md)
- [A second `node stop` dropped writes](580-repeated-stop.md)
- [A stop or unmount succeeded while it dropped a write](582-drop-during-stop.md)
- [Two fixes kept a node from starting](583-start-regressions.md)
- [A stop or unmount dropped mapped stores](584-mapped-stores-at-stop.md)
- [Users of an fstab mount were not ordered with the node](606-order-of-fstab-users.md)
- [A restart lost nested mounts and read-only flags](607-restart-lost-nested-mounts.md)
- [`wutong umount` hung the node behind a stalled appender](652-umount-behind-a-stalled-appender.md)
- [`node run` and `local down` exited with 0 after losing writes](711-exit-code-after-unsaved-writes.md)
- [Commands changed or dropped path arguments](712-changed-arguments.md)
- [`init` and `join` checked after they had changed something](713-checks-after-changes.md)
- [A node that was killed with its watchdog left a hung mount](714-node-killed-with-its-watchdog.md)
- [Partial paths showed an internal inode number](732-internal-inode-number-in-paths.md)
- [A long path was cut inside a character](733-path-cut-inside-character.md)
- [The page reversed right-to-left names](734-right-to-left-names-reversed.md)
- [The page lost selected text when directories changed order](735-selection-lost-when-rows-reorder.md)
- [The page kept a removed node's detail line](736-detail-line-of-removed-node.md)
- [The test guest hung at boot](755-guest-hangs-at-boot.md)
- [A refused node kept running](756-refused-node-keeps-running.md)
- [Each remount leaked descriptors](852-remount-leaks-descriptors.md)
- [A nested mount's path kept the whole mount dead, or was lost](860-pending-nested-mounts.md)
- [A restart still made some read-only views writable](861-views-that-became-writable.md)
- [An interrupted `join` could not be repeated](866-interrupted-join.md)
- [A restart gave the mount to sandboxes that had hidden it](942-restart-uncovered-hidden-mount.md)
- [A lookup at the node's exit detaches a nested mount](947-lookup-at-exit-detaches-nested-mount.md)
- [A rootless container's view became writable during a restart](948-rootless-view-writable-during-restart.md)
- [Each remount leaked the records of the kernel's caches](1024-remount-leaks-cache-records.md)
- [The test of warm reads counted one READ request](1095-warm-read-test-lost-a-page.md)
- [A `rename` in a sticky directory failed with `EPERM` for an owner](1110-false-eperm-in-sticky-directory.md)
- [An unlock omitted a child's mapped stores if the thread that opened the file had exited](1132-mapping-opened-by-exited-thread.md)
- [A view stays dead if it would lose a restriction](1221-views-that-stay-dead.md)
- [Sleeping workstations, and guests without a PTP clock](1223-sleep-and-paused-guests.md)
- [A record whose attachment is gone stops the recovery](1341-record-without-attachment-stops-recovery.md)
- [A write-back on a detached or covered mount dropped pinned pages](1402-write-back-on-a-detached-mount.md)
- [Nested mounts after a kill of node, watchdog and aborter](1852-nested-mounts-after-a-triple-kill.md)
- [A program that was saved through NFS could not run](1905-ganesha-kept-descriptors.md)
- [An NFS client listed a shot directory as empty](1906-vanished-name-ends-an-nfs-listing.md)
- [Three stalls around a restart or a crash](1938-restart-and-crash-stalls.md)
- [`wutong rm --stdin` deleted the start of a truncated path](1970-rm-deleted-prefix-of-truncated-path.md)
- [`wutong rm` followed a symbolic link that a user had swapped in](1971-rm-followed-replaced-directory.md)
- [`wutong rm` deleted a link for `link/`, removed a named directory, and failed in deep trees](1972-rm-slash-named-directory-and-depth.md)
- [The snapshot mount's inode numbers exceeded 2^53, and its file handles named other files](1974-numbers-of-the-snapshot-mount.md)
- [The snapshot mount ignored `allows_other_users = false`](1975-snapshot-mount-admitted-other-users.md)
- [Frames went to a subdirectory of the local directory](1976-subdirectories-of-the-local-directory.md)
- [The deletion of a snapshot set a quiet directory's times to the present](1977-snapshot-deletion-changed-directory-times.md)
- [On a full cluster, a snapshot's deletion deadlocked with a mapped writer](1978-snapshot-deletion-deadlocked-with-writer.md)
- [`accept-loss` left a snapshot `ready` with zeros, and could not finish](1979-accept-loss-beside-a-snapshot.md)
- [`accept-loss --dry-run` omitted the file of a lost map page, and the directory of lost buckets](1980-dry-run-omitted-paths.md)
- [Quotas and `wutong du` counted the files of `/lost+found` in their old directories](1981-reattached-files-counted-in-old-directory.md)
- [Snapshots held files that had entered or left an excluded directory](1982-snapshots-held-excluded-files.md)
- [A peer's snapshot mount gave `ENOENT` after `create` had returned](1983-peer-lacked-a-created-snapshot.md)
- [At 256 snapshots the schedule stopped, and no command said so](1984-schedule-stopped-at-the-limit.md)
- [The incremental backup copied every file of the root again, and split their hard links](1985-incremental-backup-copied-the-root.md)
- [A stalled reader of the snapshot mount could not be killed, and a dead mount could not be replaced](1986-stalled-and-dead-snapshot-mounts.md)
- [A quota counted a tree twice, or stayed exceeded](1992-quota-totals.md)
- [`quota set --files 20.000` set a limit of 20](1993-thousands-separator.md)
- [Hard links let a file escape its quota, or stay in it](1997-quota-and-hard-links.md)
- [Real-time priority without a bound](2181-real-time-priority-without-a-bound.md)
- [The CPU weight ranked the node only among services](2182-cpu-weight-in-the-wrong-slice.md)
- [A frame went to local disk through a symbolic link](2224-links-in-the-local-directory.md)
- [`wutong rm --stdin` deleted the file at whose name a list was cut](2225-rm-refuses-an-unterminated-line.md)
- [`fsck` and `accept-loss` failed beside one broken link](2062-fsck-used-no-relay.md)
- [A killed node never exited, and its watchdog did not notice](2066-a-killed-node-never-exited.md)
- [All nodes spilled their new files to one group](2067-all-nodes-spilled-to-one-group.md)
- [A snapshot's deletion replaced modification times with change times](2068-snapshot-deletion-replaced-modification-times.md)
- [`accept-loss` left a lost link in its inode](2069-repair-kept-a-lost-link.md)
- [A peer's `close` waited 30 s for a node that died during its restart](2363-close-waited-for-a-failed-restart.md)
- [Eight stalled calls stalled the whole snapshot mount](2386-stalled-calls-of-the-snapshot-mount.md)
- [`cp` through Samba exited with 0 for a file that a crash had emptied](2400-smb-close-confirmed-a-lost-file.md)
- [A restart of the gateway's node made an NFS listing empty](2402-restart-emptied-an-nfs-listing.md)
- [A replaced symbolic link failed an NFS listing](2403-replaced-link-failed-an-nfs-listing.md)
- [No warning named an overdue snapshot](2443-overdue-snapshot.md)
- [Wrong states on the web page](2444-wrong-states-on-the-web-page.md)
- [The handle of a watched directory gave `ESTALE`](2446-handle-of-a-watched-directory.md)
- [A restart passed its check, and then ended the mount](2621-restart-with-a-configuration-that-cannot-start.md)
- [`wutong interrupted` repeated a file, and listed a complete one](2622-repeated-and-false-interrupted-entries.md)

### Mapped files and the page cache

- [Cached reads returned zeros that nobody wrote](403-zeros-in-cached-reads.md)
- [Calls ignored the kernel's dirty pages](408-unwritten-mapped-stores.md)
- [Bytes that `read` copied into a mapping were lost](414-read-into-mapping.md)
- [A local write counted as a peer's change of a mapped page](633-write-and-store-in-one-page.md)
- [Mappings returned old pages on a node without a lease](635-pages-without-a-lease.md)
- [A node without root returned zeros that nobody wrote](636-zeros-on-a-node-without-root.md)
- [A write of zeros was short before Linux 6.6](637-short-write-of-zeros.md)
- [A delayed write stored zeros before Linux 6.6](638-cached-write-stored-zeros.md)
- [`wutong interrupted` omitted a killed writer that had only a mapping](658-killed-writer-with-a-mapping.md)
- [`copy_file_range` failed with `EINTR` after a peer's truncation](666-copy-of-zeros-after-an-open.md)
- [`rename` and `link` published a file without its mapped stores](668-new-names-without-mapped-stores.md)
- [The rename of a mapped file stalls other renames](847-mapped-rename-stalls-other-renames.md)
- [On Linux 6.1, an `O_RDWR | O_APPEND` descriptor did not read a mapped store](850-append-descriptor-missed-mapped-store.md)
- [On Linux 6.1, a write of zeros gave `EINTR` without any peer](851-write-of-zeros-failed-after-local-write.md)
- [A page's CRC hid a peer's change](944-crc-hid-change-of-mapped-page.md)
- [A killed job's mapped pages replaced the zeros of its rerun](945-killed-mapper-changed-rerun.md)
- [A stalled process with a dirty mapped page cannot be killed](949-stalled-mapper-cannot-be-killed.md)
- [A truncation after a fence dropped the program's own mapped stores](1023-truncation-dropped-mapped-stores.md)
- [An eviction of checksums dropped mapped stores on Linux 6.1](1028-checksum-eviction-dropped-stores.md)
- [`wutong interrupted` omitted the file of a killed worker with a mapping](1029-killed-mapping-worker-not-listed.md)
- [A `stat` destroyed the pages of a later `open`](1240-stat-truncates-pages-of-later-open.md)
- [Old sizes and pages that the kernel uses without a request](1440-old-sizes-and-pages-without-a-request.md)
- [`fallocate` reserved nothing beyond the size](1521-zeros-beyond-the-size.md)
- [A write-back broke the lease on a created file, and dropped its pages](1600-lease-on-a-created-and-mapped-file.md)
- [A snapshot's deletion must outlive the cluster map](1720-snapshot-deletions-outlive-the-map.md)
- [Confirmed mapped stores became zeros while a file grew](1907-stores-into-a-growing-page.md)
- [A restart dropped a mapped store under a byte-range lock](1931-restart-dropped-locked-store.md)
- [Mappings and `sendfile` showed old bytes and sizes around a restart](1934-old-pages-and-sizes-around-restart.md)
- [A crash killed the readers of an unrelated file with `SIGBUS`](1936-crash-failed-unrelated-page-fills.md)
- [Mappings and copies gave old bytes and sizes after a peer's `close`](1951-close-waits-for-the-readers-kernels.md)
- [A refresh of a peer's kernel gave up too easily](1952-refreshes-have-no-timeout.md)
- [`sendfile` ended at the old size while the reader's node restarted](2221-close-waits-for-a-restarting-reader.md)
- [An extending `truncate` waited for 1 s](2222-extending-truncation-waited-for-itself.md)
- [A job that evicted a small file blocked the event loop](2421-evicting-thread-inherits-priority.md)
- [Two truncations by path stalled for 30 s beside mapped readers](2620-two-truncations-stalled-mapped-readers.md)

### Directories and names

- [Inode numbers that collide in the kernel](148-inode-hash-collisions.md)
- [A caller was checked against an old mode](411-first-reply-of-unrecorded-inode.md)
- [A paused node returned an old ACL](412-acl-of-paused-node.md)
- [A stalled call on a healthy node failed with `ESTALE`](436-false-estale-after-a-stall.md)
- [The kernel moved another entry than the node](437-rename-of-another-directory.md)
- [An existing directory listed as empty](438-live-directory-marked-as-removed.md)
- [An old directory under its old name on Linux 6.1](439-moved-entries-before-linux-6-14.md)
- [`connect` detached a nested mount](441-unknown-path-walks.md)
- [An exchange without effect, and a false `EACCES`](443-contended-exchanges.md)
- [`open` with `O_CREAT` failed with `ESTALE`](444-create-beside-symbolic-links.md)
- [`..` and `getcwd` kept the old parent](449-parent-of-a-moved-directory.md)
- [Names with one hash](461-colliding-names.md)
- [A file took a name without its data](466-names-without-data.md)
- [A linked file had `st_nlink` 0](472-link-subtracted-twice.md)
- [Times of shared directories](478-directory-times.md)
- [`O_EXCL` had two winners](479-exclusive-creates.md)
- [`fsck` named no path for a lost data block](576-lost-block-path.md)
- [An estimate replaced a directory's explicit time](670-explicit-directory-time.md)
- [`stat` exceeded the memory budget](671-large-inodes-exceeded-the-budget.md)
- [A peer's `setfacl -b` granted access to the group](673-mask-of-a-removed-acl.md)
- [Contended renames failed with `EBUSY`](675-ebusy-for-unused-directories.md)
- [`..` and `getcwd` stayed wrong on Linux 6.1](676-working-directories-before-linux-6-14.md)
- [`ESTALE` without a fence](677-unlinked-inodes-without-a-handle.md)
- [`ESTALE` and an empty directory on a node in a PID namespace](678-renames-of-invisible-callers.md)
- [A file handle gave `ESTALE`](679-file-handles-of-evicted-inodes.md)
- [`seekdir` was wrong in 32-bit programs](680-seekdir-of-32-bit-programs.md)
- [A former master served an outdated bucket](681-bucket-from-a-former-master.md)
- [Bugs of names that stay open](682-open-bugs-of-names.md)
- [Storage paths that a review found, and no test had shown](705-unreported-storage-paths.md)
- [`realpath` split a directory's `flock`](863-readlink-taken-for-a-listing.md)
- [A shared directory's time could decrease between nodes](950-shared-directory-time-decreases.md)
- [A `rename` within one directory failed with `EACCES`](1060-rename-with-two-aliases-of-its-parent.md)
- [An `open` with `O_EXCL` ran twice across a fence](1111-exclusive-create-ran-twice.md)
- [A `rename` between two aliases of its parent was refused although it had a retry](1113-rename-between-aliases-of-parent.md)
- [A `rename` gave `EACCES` for a directory that had lost the source's name](1114-repeated-rename-checks-moved-directory.md)
- [`open` of an unchanged name gives `ESTALE` outside the node's PID namespace](1136-open-of-invisible-caller-gets-alias.md)
- [A repeated create erased a file that a peer had closed](1140-repeated-create-erased-closed-file.md)
- [After a crash, a peer's `rename` can make `close` fail (open)](1153-rename-by-peer-fails-close.md)
- [A directory's group could read the ACLs below it](1245-getxattr-during-acl-removal.md)
- [`accept-loss` deleted files whose inodes a replica still had](1520-salvage-of-hidden-inodes.md)
- [A late revalidation gave a directory's wrong name a timeout](1620-late-revalidation-of-a-former-name.md)
- [A rename that waits for peers must block its target's directory](1821-entry-of-a-pending-rename.md)
- [A rename after a crash published an empty file](1851-rename-after-a-crash.md)
- [A rename that waits for peers left its old entries valid](1950-a-waiting-rename-ends-its-old-entries.md)
- [A directory's file handle opened another directory after a crash](1973-alias-id-named-another-directory.md)
- [Two exchanges of a file and a directory never ended](2057-exchange-of-file-and-directory-never-ended.md)
- [After one short pause, renames onto one name stayed at 4 a second](2061-one-timeout-fed-all-others.md)
- [The release of a directory waited for an unavailable stripe](2301-release-waited-for-an-unavailable-stripe.md)
- [A fenced node kept its read locks until its replay](2321-a-fenced-node-kept-its-read-locks.md)
- [A `rename` gave `ESTALE` after a crash](2404-second-estale-after-a-crash.md)
- [A caller without a CPU stalled the other users of its directory](2420-starved-caller-stalled-its-directory.md)

### Writes, the log and syncing

- [Attributes of a file whose create is not durable yet](108-attributes-of-new-files.md)
- [Reading a file that grows](137-growing-files.md)
- [A failed asynchronous write truncated a peer's data](400-truncation-after-failed-write.md)
- [An append beside `O_TRUNC` left a file of zeros](401-append-beside-o-trunc.md)
- [An idle descriptor kept an old size for ever](405-size-of-idle-descriptor.md)
- [`RWF_APPEND` overwrote a peer's append](406-rwf-append.md)
- [Split writes were torn, interleaved or failed](407-split-writes.md)
- [The limit on unanswered writes blocked the node's own requests](410-write-limit-blocked-workers.md)
- [Sparse copies were corrupt](460-aligned-holes.md)
- [Hole punches aborted the node](462-hole-punches.md)
- [A peer's close dropped a fenced node's writes](464-rewrites-are-no-change.md)
- [`fsync` and `rename` succeeded after a drop](465-dropped-changes.md)
- [`close` returned with the file on one machine](467-close-on-one-machine.md)
- [Contents changed under old times](468-times-of-redone-changes.md)
- [Records of interrupted files filled the reserve](470-unbounded-interruption-records.md)
- [A peer's `fsync` left one replica](473-fsync-on-a-peer.md)
- [Writes to many files were not durable within 5 s](474-many-dirty-files.md)
- [`wutong interrupted` listed complete files and private paths](480-wrong-interruptions.md)
- [A lost log reverted files that were not listed](601-files-of-a-lost-log.md)
- [Block numbers were reused after a lost log](602-counters-of-a-lost-log.md)
- [Reads failed with `EINTR` while two nodes truncated their file](641-reads-beside-two-truncations.md)
- [A fence tore a `writev` append](651-writev-torn-by-a-fence.md)
- [A synchronous append deadlocked with a peer's rename](655-deadlock-of-a-synchronous-append.md)
- [An append leaves a wrong file offset](656-offset-after-an-append.md)
- [A peer overwrote a running program](660-overwritten-running-program.md)
- [A loop device lost a write after a peer enlarged its image](662-loop-write-at-an-outdated-size.md)
- [A crash left a prefix of a large append](663-crash-within-an-append.md)
- [`wutong interrupted` listed a file that had been rewritten](664-rewritten-file-stayed-listed.md)
- [A log's replay waited for data that it only had to delete](695-replay-waited-for-discards.md)
- [A replica's refusal aborted the writing node](696-refused-write-aborted-the-writer.md)
- [An unavailable log stalls groups that are available](704-unavailable-log.md)
- [A corrupt log record that the other replica lacks](707-corrupt-unacknowledged-write.md)
- [`sync` and `syncfs` returned before writes were durable](710-syncfs.md)
- [`syncfs` succeeded after its node had exited, or had dropped a store](715-syncfs-missed-errors.md)
- [A stalled `syncfs` could not be killed](716-unkillable-syncfs.md)
- [An internal flush let `close` return with one copy](748-internal-flush-forgets-blocks.md)
- [Open descriptors survived the restore of a live snapshot](750-open-files-after-live-snapshot.md)
- [Staging delayed appends that had returned](751-staging-delayed-returned-appends.md)
- [Long appends stalled a peer's read of another file](754-probes-of-long-appends-stall-peer.md)
- [Millions of unfreed files aborted a node](821-orphans-outgrew-the-checkpoint.md)
- [A primary's refusal of staged blocks aborted the sender](822-refused-staging-aborted-the-node.md)
- [All writes were synchronous on one build of Linux 7.3](840-all-writes-were-synchronous.md)
- [`sync` did not wait on Linux 7.0 to 7.3](841-sync-did-not-wait.md)
- [A killed `syncfs` aborted its node](842-killed-syncfs-aborted-node.md)
- [`syncfs` can succeed as its node is killed](843-syncfs-succeeds-as-node-is-killed.md)
- [Another process's `close` let a crash leave a prefix of an append](845-flush-during-an-append.md)
- [A peer overwrote a running program after `chmod -x`](848-program-overwritten-after-chmod.md)
- [`wutong interrupted` listed a file that a peer had rewritten at once](849-promptly-rewritten-file-stayed-listed.md)
- [A crash undid a change of only `st_ctime`](862-change-time-of-redundant-chmod.md)
- [A killed caller's change appeared later](865-killed-change-appeared-later.md)
- [One power loss can garble all copies of the superblock](926-superblock-copies-in-one-flush.md)
- [An open beside a local `truncate` kept an old size](940-open-beside-truncation-kept-old-size.md)
- [A queued write-back of a mapped page was not awaited](941-queued-write-back-was-not-awaited.md)
- [A write-back in progress at an unmount overwrote a peer's data](946-write-back-at-disconnection-overwrote-peer.md)
- [A missing last checkpoint aborted each recoverer](960-missing-last-checkpoint.md)
- [A mapping's write-back was suspected of zeroing a peer's append](961-write-back-over-a-peers-append.md)
- [`accept-loss` left two replicas of a block different](985-staged-block-of-lost-log.md)
- [A copy of a log exceeded a journal record](1002-log-copy-exceeded-journal-record.md)
- [A log record can outlive its file data](1003-record-outlives-its-file-data.md)
- [The close of a large file stalls after a storage node's crash](1026-close-of-large-file-after-crash.md)
- [A flush did not check data or a name that had moved](1027-flush-missed-moved-blocks.md)
- [`syncfs` breaks the write lease on a mapped file](1030-syncfs-breaks-write-lease.md)
- [A flush did not check data that a peer's flush had moved](1100-flush-missed-rewrite-of-peer.md)
- [Writes to a returned group waited for a throttled resync](1112-drop-waited-for-paced-writes.md)
- [`close` succeeded although a lost log had earlier writes](1141-close-succeeded-after-lost-log.md)
- [`close` succeeded after a lost log if another writer had been killed](1145-killed-writer-hid-lost-log.md)
- [`execve` of a closed program can give `ETXTBSY` (open)](1152-closed-program-is-busy.md)
- [`syncfs` fails if its node is killed](1222-syncfs-at-a-crash.md)
- [The copies of the superblock take two flushes](1342-superblock-copies-take-two-flushes.md)
- [A crash left a prefix of an asynchronous or a stalled append](1400-prefixes-of-asynchronous-and-stalled-appends.md)
- [The size of an open file: a refresh at `close`, and a grace period that ends](1640-sizes-of-open-files.md)
- [A close stalls for seconds beside another writer's registration](1663-close-waits-for-writer-registration.md)
- [A `sync` ended the redundancy check of a later `close`](1760-sync-ended-the-check-of-a-close.md)
- [A `sync` in CPython's tests failed a neighbouring test](1882-sync-in-the-cpython-tests.md)
- [Jobs published partial files after a crash](1911-partial-file-published-after-crash.md)
- [`fsync` and an NFS COMMIT confirmed a file that a crash had emptied](1912-fsync-confirmed-lost-writes.md)
- [A crash failed writers that had lost nothing, and later jobs' stores](1913-flushed-writers-outlive-a-crash.md)
- [`wutong interrupted` omitted a file whose first write was lost](1914-first-write-was-not-listed.md)
- [After a restart, `close` returned with one copy](1930-restart-ended-flush-period.md)
- [After a restart or a rejoin, a node overwrote a program that a peer ran](1932-unannounced-writers.md)
- [An orderly stop listed closed files as interrupted](1939-stop-listed-closed-files.md)
- [A child process, a reader's lock or `fallocate` left a closed file with one copy](1940-any-flush-ended-the-check.md)
- [A job could publish a partial file by renaming its directory](1915-directory-of-partial-file.md)
- [`shutil.move` published a partial file if the crash came during its `rename`](2054-move-whose-rename-a-crash-aborted.md)
- [`shutil.move` published a copy of a partial file](2200-move-published-a-copy.md)
- [A peer could publish a partial file by renaming its directory](2201-peer-renamed-directory-of-partial-file.md)
- [Peers did not know what a crash had dropped from mappings, and took unused marks for losses](2202-exit-report-names-lost-files.md)
- [A failed descriptor marked the complete file of a rerun](2203-failed-descriptor-marked-a-rerun.md)
- [An attachment in an unavailable group stopped every commit of its node](2320-an-attachment-held-the-log.md)
- [A job that outlived a crash published its partial file with `cp`](2360-copy-of-a-new-file-with-lost-writes.md)
- [A directory's `rename` published a partial file through an older hard link](2361-directory-above-an-older-link.md)
- [A crash's report did not pass a broken link](2362-exit-report-takes-a-relay.md)
- [NFS clients missed a loss, and could not remove a refused file](2365-lost-writes-through-nfs.md)
- [Three losses that stay unreported](2366-losses-that-stay-unreported.md)
- [A copy of a partial file fails at its target](2500-a-copy-fails-at-its-target.md)
- [RocksDB did not open after a crash or a pause](2501-rocksdb-could-not-rename-its-text-log.md)
- [A former holder published a partial file through a new descriptor](2502-former-holders-new-descriptor.md)
- [A loss of power dropped the stores of a mapped frame unreported](2503-a-mark-for-mapped-stores.md)
- [After a stop or an unmount, a job published its partial frame](2504-a-stop-left-no-mark.md)
- [A failed attempt to make a lock name's release report a loss](2505-release-of-a-lock-name-hid-a-loss.md)
- [After an earlier restart, a former holder's refused write was no loss](2506-earlier-fence-hid-a-refused-write.md)
- [`cp` within a Samba share confirms a file that a crash has cut short (open)](2077-samba-does-not-synchronize-a-copy.md)
- [A peer's `rename` overtook the report of a failed write](2700-failing-write-waits-for-its-report.md)
- [The end of a crashed mount left some new files unmarked](2701-new-files-that-a-crash-did-not-report.md)
- [A stop marks an open new file that lacks nothing](2702-the-marks-of-a-stop-stay.md)
- [A stop without a quorum stored no mark](2703-stop-without-a-quorum-stored-no-mark.md)
- [An append gave `EIO` at a fence although it was stored](2720-stored-append-failed-at-fence.md)

### Other

- [What a user can make a node do](204-aborts-and-long-turns.md)
- [Concurrent opens read outdated pages](404-concurrent-opens.md)
- [A resumed node completed the calls of killed jobs](431-killed-callers-after-a-pause.md)
- [`F_GETLK` and `fsync` answered without a lease](433-answers-without-a-lease.md)
- [uid 0 stood for capabilities](435-capabilities-of-callers.md)
- [Ctrl-C in a debugger failed a stalled call](442-signals-under-a-debugger.md)
- [Stale sizes and modes on a restricted node](448-late-replies-of-invisible-callers.md)
- [One unavailable file stalled a rejoined node](475-revalidation-of-one-file.md)
- [The campaign reported its own early stop as a partial file](535-partial-read-of-campaign.md)
- [A paused virtual machine gives stale answers (not fixed)](631-paused-virtual-machines.md)
- [The eviction of a large file blocked the event loop](634-evictions-blocked-the-event-loop.md)
- [A caller that slept for memory counted as having applied its reply](639-caller-that-sleeps-for-memory.md)
- [A killed `open` aborted a node that had just rejoined](659-killed-open-aborted-a-node.md)
- [`link` still gave a rare `ENOENT`](672-cpu-time-is-no-proof.md)
- [A permission check was skipped after a refresh](674-check-skipped-after-refresh.md)
- [`node wait` succeeded although no machine could stop](749-node-wait-without-spare.md)
- [Calls of 32-bit programs were taken for native ones](952-i386-calls-were-taken-for-native-ones.md)
- [A failed `node rekey` revoked the key later](1045-late-commit-of-a-key.md)
- [Two paused clients stall a master's scans](1102-paused-clients-stall-scans.md)
- [`sendfile` gives a false end of file outside the node's PID namespace](1137-sendfile-of-invisible-caller-ends-early.md)
- [A peer's earlier descriptor overwrote a running program](1244-programs-that-a-peer-has-open.md)
- [The unkillable mapper and the old name before Linux 6.14: two attempts that lost](1401-two-attempts-that-cost-more-than-their-bug.md)
- [A move or chown refreshes the peers' kernels](1420-refresh-of-peers.md)
- [Two omissions of `wutong interrupted`, and a node that is killed with its watchdog](1500-remaining-omissions-and-double-kills.md)
- [Fork events do not find every orphan of a former holder](1542-fork-events-for-orphans.md)
- [A deleted ephemeral node that resumes](1681-a-deleted-ephemeral-node-that-resumes.md)
- [A sandbox that starts with its node got a writable view](1700-sandbox-that-starts-with-its-node.md)
- [A failed refresh of a moved directory spoiled later ones](1810-failed-refresh-spoiled-later-ones.md)
- [An inherited tag finds the orphans of a former holder](1811-an-inherited-tag-finds-orphans.md)
- [Alternating deletions on a full substitute: a limit and a gate do not end the stall](1843-alternating-deletions-again.md)
- [Faults of quotas and snapshots that an administrator's trial found](1861-faults-that-an-administrator-meets.md)
- [A lent priority that never ended](1881-lent-priority-that-never-ended.md)
- [The deletion of a snapshot never ended](2140-snapshot-deletion-waited-for-idle-master.md)
- [A parent in the cooperative cache refused its children](2603-parents-refused-their-children.md)
- [Another thread's read let `shutil.move` publish a partial file](2070-another-threads-read-permitted-a-copy.md)
- [A snapshot's deletion waited forever for a finished checkpoint](2071-a-checkpoint-missed-its-end.md)
- [A new owner's `fchmod` of an open directory gave `EPERM` now and then](2076-refresh-of-an-owner-missed-a-cached-entry.md)
- [A listing by the holder of X does not settle a directory's times (open)](2079-listing-under-x-settles-nothing.md)
- [A snapshot's deletion still advanced a quiet directory's times](2721-cleaner-counted-as-writer.md)
