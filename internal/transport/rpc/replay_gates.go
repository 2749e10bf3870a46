package rpc

// The controllers replay the Raft logs of earlier releases, and must reach the states that those have reached. So the state
// machine still asks these gates. All are open in a cluster that serves, and no other code asks them.
const (
	// GateTrustedQuorum makes a recovery wait for absent voters unless a quorum is known to be current, and adds
	// `device declare-lost`.
	GateTrustedQuorum = Gate(ClusterVersion4)

	// GateSettlementBarrier makes a restricting change settle all earlier proposals before it returns.
	GateSettlementBarrier = Gate(ClusterVersion4)

	// GateCatalogWitnesses makes the nodes witnesses of the controllers' history.
	GateCatalogWitnesses = Gate(ClusterVersion4)

	// GateMemberIdentity binds certificates and disks to an identity that no restore issues again.
	GateMemberIdentity = Gate(ClusterVersion4)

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

	// GateRateLimits adds request and bandwidth limits to quotas.
	GateRateLimits = Gate(ClusterVersion4)

	// GateCredentials adds the label, creation time and expiry of an access key, the suspension of a tenant, temporary
	// credentials, keys for web identities, and the management of keys by a root key.
	GateCredentials = Gate(ClusterVersion4)

	// GateTrafficAccounting makes gateways report each tenant's traffic and each key's last use to the controllers.
	GateTrafficAccounting = Gate(ClusterVersion4)

	// GateSiteHistories lets an imported version have a position other than that of its ID, ties the import marks to their link,
	// and lets an adopting primary decline the other site's expiries.
	GateSiteHistories = Gate(ClusterVersion5)

	// GateWitnessSpread limits the witnesses in one rack, so that its outage leaves their majority.
	GateWitnessSpread = Gate(ClusterVersion5)

	// GateTenantPurgeCancellation lets the cancellation for a tenant end the orders of its buckets, although the tenant has none.
	GateTenantPurgeCancellation = Gate(ClusterVersion5)

	// GateCommitAnnouncement makes the witnesses store which moves the next ring epoch commits, so that a restore can abort the others.
	GateCommitAnnouncement = Gate(ClusterVersion5)

	// GateReplacedDiskList puts the replaced disks of a device into the catalog, so that a restore keeps them.
	GateReplacedDiskList = Gate(ClusterVersion5)

	// GateNonceReplacement lets `node reweight` cancel a revocation without accepting the earlier certificates.
	GateNonceReplacement = Gate(ClusterVersion5)

	// GateBucketRecovery returns a bucket that a restore has dropped to the catalog.
	GateBucketRecovery = Gate(ClusterVersion5)

	// GateDiscardedRecords makes a rebuild read the records of a discarded placement from all devices.
	GateDiscardedRecords = Gate(ClusterVersion5)

	// GateUnknownBuckets raises the bucket IDs of a restored catalog above those of the records on the disks.
	GateUnknownBuckets = Gate(ClusterVersion5)

	// GateAnchorSurvey makes the rebuild of a cold partition end the evidence on the hot ones, whose records may have lost their anchors.
	GateAnchorSurvey = Gate(ClusterVersion5)

	// GateLostMasterKey lets a rotation declare that the master key of an earlier recovery key is lost.
	GateLostMasterKey = Gate(ClusterVersion5)

	// GateEventDetails adds the storage class to the event of a transition, and the ID of a new bucket to its sequencers.
	GateEventDetails = Gate(ClusterVersion5)

	// GateBucketEvidence makes the devices store that a bucket has had versioning, or that its import has ended, and return that to a restored catalog.
	GateBucketEvidence = Gate(ClusterVersion5)

	// GateCatalogLineage gives each restored catalog a random ID, which the requests that it authorizes carry.
	GateCatalogLineage = Gate(ClusterVersion5)

	// GateDeferredBacklogs makes the removals that have left a breaker's window during a deferral count only against the deferred work.
	GateDeferredBacklogs = Gate(ClusterVersion5)

	// GateColdClassCounts makes the controllers store how many versions of each bucket have a cold storage class.
	GateColdClassCounts = Gate(ClusterVersion5)

	// GateComparisonTimes makes the recovery from a rollback of the controllers keep the time of each partition's last comparison.
	GateComparisonTimes = Gate(ClusterVersion5)
)
