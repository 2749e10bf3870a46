package rpc

// MinClusterVersion is the lowest version at which this build serves. Below it, a process only connects, so that it can be activated.
const MinClusterVersion = ClusterVersion5

// upgradeStep ends each error about a process or a cluster below MinClusterVersion.
const upgradeStep = "stop every process and then start this release everywhere, or first upgrade to release b96b50ed " +
	"and wait until cluster version 5 is active and its first barrier has passed"

// CheckMinimum returns an error with CodeConflict if the active version v is below MinClusterVersion.
func (v ClusterVersion) CheckMinimum() error {
	if v < MinClusterVersion {
		return Errorf(CodeConflict, "cluster_version=%d is active, and this release serves only from cluster_version=%d: "+
			"upgrade and start the processes that `ringstore status` names, or revoke them if they are lost", v, MinClusterVersion)
	}
	return nil
}

// NewRunningClusterError refuses a process of this release that has found a controller of an earlier one in a cluster
// that cannot be upgraded while it runs.
func NewRunningClusterError(controller Peer, supported ClusterVersion) error {
	return Errorf(CodeConflict, "%v runs an earlier release with supported_version=%d, and its cluster has not completed cluster_version=%d: %s",
		controller, supported, MinClusterVersion, upgradeStep)
}
