package rpc

// ClusterVersion numbers the sets of messages, records and state transitions that a cluster may use. The
// controllers activate a version once every process supports it. A release uses what a version adds only
// while that version is active, so its processes can replace those of the previous release one at a time.
type ClusterVersion uint8

const (
	// BaseClusterVersion is the lowest version of this wire protocol.
	BaseClusterVersion ClusterVersion = 2
	// ClusterVersion3 adds the messages, records and state transitions that CHANGELOG.md lists for it.
	ClusterVersion3 ClusterVersion = 3
	// ClusterVersion4 opens the gates of the first block below.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 opens the gates of the second block below.
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 opens GateVersion6.
	ClusterVersion6 ClusterVersion = 6
	// SupportedClusterVersion is the highest version that this build implements.
	SupportedClusterVersion = ClusterVersion6
)

// Gate is a change of the messages, formats or protocol rules. Its value is the first ClusterVersion that permits it.
// Code asks ClusterVersion.Permits, and compares no version number. A mechanism that a gate replaces stays in force
// until then, in a file whose name ends in _version3.go.
type Gate ClusterVersion

const (
	// GateTrustedQuorum makes a recovery wait for absent voters unless a quorum is known to be current, and adds
	// `device declare-lost`. It replaces the reinstatement of forgotten writes.
	GateTrustedQuorum = Gate(ClusterVersion4)

	// GateSettlementBarrier makes a restricting change settle all earlier proposals before it returns. It replaces
	// the settlement by readers.
	GateSettlementBarrier = Gate(ClusterVersion4)

	// GateStoredProgress makes each replica store which changes since its checkpoint are chosen, fed and accepted.
	// Merges and recoveries then omit those.
	GateStoredProgress = Gate(ClusterVersion4)

	// GateDurableShardMove makes the move of a listing shard wait until its acknowledged entries are durable. It
	// replaces the handover from former primaries.
	GateDurableShardMove = Gate(ClusterVersion4)

	// GateDelayedWriteCheck refuses a delayed write whose key has a write that arrived later.
	GateDelayedWriteCheck = Gate(ClusterVersion4)

	// GateReservedVersionID lets a long copy announce its version ID before its commit.
	GateReservedVersionID = Gate(ClusterVersion4)

	// GateReadCancellation lets a reader cancel the blob reads that others have replaced.
	GateReadCancellation = Gate(ClusterVersion4)

	// GateCatalogWitnesses makes the nodes witnesses of the controllers' history.
	GateCatalogWitnesses = Gate(ClusterVersion4)

	// GateMemberIdentity binds certificates and disks to an identity that no restore issues again.
	GateMemberIdentity = Gate(ClusterVersion4)

	// GateEmptiedMoveAbort makes the nodes report the moves in which a device has lost data, so that the leader can abort them.
	GateEmptiedMoveAbort = Gate(ClusterVersion4)

	// GateControllerMembership puts the controllers' addresses into the catalog, and permits changes of the Raft membership.
	GateControllerMembership = Gate(ClusterVersion4)

	// GateDeviceClasses adds the class of a device, and the limit of a policy to one class.
	GateDeviceClasses = Gate(ClusterVersion4)

	// GateSites adds zones of the form SITE/RACK.
	GateSites = Gate(ClusterVersion4)

	// GateEncryption adds encrypted versions, uploads and blobs, and the keys of the cluster.
	GateEncryption = Gate(ClusterVersion4)

	// GateEvents adds targets, their queues, and the outbox of a record.
	GateEvents = Gate(ClusterVersion4)

	// GateImport adds the import of a bucket, the identities of imported versions, and access keys with given credentials.
	GateImport = Gate(ClusterVersion4)

	// GateReplication adds the link of a bucket to one of another cluster, and mirrored deletes.
	GateReplication = Gate(ClusterVersion4)

	// GateStorageClasses adds the cold storage classes, anchor keys and transitions.
	GateStorageClasses = Gate(ClusterVersion4)

	// GateRateLimits adds request and bandwidth limits to quotas.
	GateRateLimits = Gate(ClusterVersion4)

	// GateCredentials adds the label, creation time and expiry of an access key, the suspension of a tenant, temporary
	// credentials, keys for web identities, and the management of keys by a root key.
	GateCredentials = Gate(ClusterVersion4)

	// GateTrafficAccounting makes gateways report each tenant's traffic and each key's last use to the controllers.
	GateTrafficAccounting = Gate(ClusterVersion4)

	// GateLogTransfer makes a removed device move its removal log to other devices.
	GateLogTransfer = Gate(ClusterVersion4)

	// GateBucketLogging adds the logging document of a bucket, and the service that delivers logs to policies and ACLs.
	GateBucketLogging = Gate(ClusterVersion4)

	// GateDeviceFormat5 upgrades each device to format 5 of package storage.
	GateDeviceFormat5 = Gate(ClusterVersion4)
)

const (
	// GateSiteHistories lets an imported version have a position other than that of its ID, ties the import marks to their link,
	// and lets an adopting primary decline the other site's expiries.
	GateSiteHistories = Gate(ClusterVersion5)

	// GateLatestRebuild stores in an event queue the last rebuild order for which it has had a gap.
	GateLatestRebuild = Gate(ClusterVersion5)

	// GateRequestTimeout puts the timeout of a request into its frame. It applies to a connection once both sides support it.
	GateRequestTimeout = Gate(ClusterVersion5)

	// GateUploadInitiator stores the tenant that has created an upload, in its record and in the listing index.
	GateUploadInitiator = Gate(ClusterVersion5)

	// GateSlowCoordinator makes a device report that it is slow, and offer its partitions to primaries that are not.
	GateSlowCoordinator = Gate(ClusterVersion5)

	// GateWitnessSpread limits the witnesses in one rack, so that its outage leaves their majority.
	GateWitnessSpread = Gate(ClusterVersion5)

	// GateUnconfirmedPartitions lets an operator ask a node which partitions have writes that may lack a copy.
	GateUnconfirmedPartitions = Gate(ClusterVersion5)

	// GateProposalLineage makes a re-proposal store the earlier versions of its contents.
	GateProposalLineage = Gate(ClusterVersion5)

	// GateUnawaitedWrites lets a PUT or DELETE overtake, without any tolerance, a write whose client awaits no response.
	GateUnawaitedWrites = Gate(ClusterVersion5)

	// GateOutageBarrier makes the pages of a listing shard wait for the feeds of all partitions after most of its voters have restarted.
	GateOutageBarrier = Gate(ClusterVersion5)

	// GateRelocatedCopy lets a long copy keep the version ID that it has announced, although its key has received a newer one.
	GateRelocatedCopy = Gate(ClusterVersion5)

	// GateTenantPurgeCancellation lets the cancellation for a tenant end the orders of its buckets, although the tenant has none.
	GateTenantPurgeCancellation = Gate(ClusterVersion5)

	// GateLinkAccess makes the commit of a change from another site check the access key that has sent it.
	GateLinkAccess = Gate(ClusterVersion5)

	// GateClockErrorBound makes a write state the error of its send time, which then counts as a delay.
	GateClockErrorBound = Gate(ClusterVersion5)

	// GateRestoreConfirmation suspends the orders of a restored catalog that the nodes have not confirmed, and adds `controller confirm`.
	GateRestoreConfirmation = Gate(ClusterVersion5)

	// GateCommitAnnouncement makes the witnesses store which moves the next ring epoch commits, so that a restore can abort the others.
	GateCommitAnnouncement = Gate(ClusterVersion5)

	// GateReplacedDiskList puts the replaced disks of a device into the catalog, so that a restore keeps them.
	GateReplacedDiskList = Gate(ClusterVersion5)

	// GatePromisedEpoch raises the ring epoch of a restored catalog above those that the disks have promised.
	GatePromisedEpoch = Gate(ClusterVersion5)

	// GateNonceReplacement lets `node reweight` cancel a revocation without accepting the earlier certificates.
	GateNonceReplacement = Gate(ClusterVersion5)

	// GateBucketRecovery returns a bucket that a restore has dropped to the catalog.
	GateBucketRecovery = Gate(ClusterVersion5)

	// GateConditionalChange makes the change of a quota or a target fail if another command has replaced the value that it edits.
	GateConditionalChange = Gate(ClusterVersion5)

	// GateDiscardedRecords makes a rebuild read the records of a discarded placement from all devices.
	GateDiscardedRecords = Gate(ClusterVersion5)

	// GateColdRingQuery makes a gateway without the cold ring ask the nodes for it, before it stores a cold class as the standard one.
	GateColdRingQuery = Gate(ClusterVersion5)

	// GateUnknownBuckets raises the bucket IDs of a restored catalog above those of the records on the disks.
	GateUnknownBuckets = Gate(ClusterVersion5)

	// GateHeadroomFile lets a device allocate the headroom of its index in a file, whose space an earlier release cannot use.
	GateHeadroomFile = Gate(ClusterVersion5)

	// GateUnconfirmedObjects counts the partition of an object whose holder is slow as scanning, in place of that object as degraded.
	GateUnconfirmedObjects = Gate(ClusterVersion5)

	// GateAnchorSurvey makes the rebuild of a cold partition end the evidence on the hot ones, whose records may have lost their anchors.
	GateAnchorSurvey = Gate(ClusterVersion5)

	// GateLostMasterKey lets a rotation declare that the master key of an earlier recovery key is lost.
	GateLostMasterKey = Gate(ClusterVersion5)

	// GateShardTransfer lets a departing primary that cannot commit its listing updates send them to a primary of the target list.
	GateShardTransfer = Gate(ClusterVersion5)

	// GateTrashPageReserve lets a page of the trash use a part of the reserve of full devices.
	GateTrashPageReserve = Gate(ClusterVersion5)

	// GateSpaceQuery lets an inventory report the space of its device, which a transition checks before it copies.
	GateSpaceQuery = Gate(ClusterVersion5)

	// GateEventDetails adds the storage class to the event of a transition, and the ID of a new bucket to its sequencers.
	GateEventDetails = Gate(ClusterVersion5)

	// GateSiteProtocol1 adds importer.Protocol1, and the deferred events of a queue.
	GateSiteProtocol1 = Gate(ClusterVersion5)

	// GateLockMerge merges the tags, the retention and the legal hold of an imported version separately, and gives it a second retention.
	GateLockMerge = Gate(ClusterVersion5)

	// GateDuplicateVersions makes a removal name the further descriptors that pages hold of its version.
	GateDuplicateVersions = Gate(ClusterVersion5)

	// GatePagedLockStart makes the edit of a paged retention store its start, which the coordinator's refusal supplies.
	GatePagedLockStart = Gate(ClusterVersion5)

	// GateBucketEvidence makes the devices store that a bucket has had versioning, or that its import has ended, and return that to a restored catalog.
	GateBucketEvidence = Gate(ClusterVersion5)

	// GateCatalogLineage gives each restored catalog a random ID, which the requests that it authorizes carry.
	GateCatalogLineage = Gate(ClusterVersion5)

	// GateDeferredBacklogs makes the removals that have left a breaker's window during a deferral count only against the deferred work.
	GateDeferredBacklogs = Gate(ClusterVersion5)

	// GateColdClassCounts makes the controllers store how many versions of each bucket have a cold storage class.
	GateColdClassCounts = Gate(ClusterVersion5)

	// GateAgeOffset stores by how much the clock of an imported version's source was behind.
	GateAgeOffset = Gate(ClusterVersion5)

	// GateComparisonTimes makes the recovery from a rollback of the controllers keep the time of each partition's last comparison.
	GateComparisonTimes = Gate(ClusterVersion5)
)

// GateVersion6 permits all messages, stored formats and rules that cluster version 6 adds. CHANGELOG.md lists them.
const GateVersion6 = Gate(ClusterVersion6)

// Permits reports whether a cluster whose active version is v may use gate.
func (v ClusterVersion) Permits(gate Gate) bool { return v >= ClusterVersion(gate) }

// SetClusterVersions makes the Endpoint announce supported, and refuse every request of a process that supports
// less than getActive returns. getActive does not block. It is called before the first Send and Serve.
func (e *Endpoint) SetClusterVersions(supported ClusterVersion, getActive func() ClusterVersion) {
	e.supportedVersion, e.getActiveVersion = supported, getActive
}

// ListPeerVersions returns the lowest version that each connected peer has announced on an open connection.
func (e *Endpoint) ListPeerVersions() map[Peer]ClusterVersion {
	versions := map[Peer]ClusterVersion{e.self: e.supportedVersion}
	for _, c := range e.listConnections() {
		c.mutex.Lock()
		s := c.socket
		c.mutex.Unlock()
		if known, found := versions[c.remote.peer]; s != nil && !s.isForeign && (!found || s.peerVersion < known) {
			versions[c.remote.peer] = s.peerVersion
		}
	}
	return versions
}

func (e *Endpoint) checkPeerVersion(peer Peer, supported ClusterVersion) error {
	if e.getActiveVersion == nil {
		return nil
	}
	if active := e.getActiveVersion(); supported < active {
		return Errorf(CodeForbidden, "%v supports cluster_version=%d, but cluster_version=%d is active: upgrade it", peer, supported, active)
	}
	return nil
}
