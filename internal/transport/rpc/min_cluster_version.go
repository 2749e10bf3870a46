package rpc

// MinClusterVersion is the lowest version at which this build serves. Below it, a process only connects, so that it can be activated.
const MinClusterVersion = ClusterVersion3

// CheckMinimum returns an error with CodeConflict if the active version v is below MinClusterVersion.
func (v ClusterVersion) CheckMinimum() error {
	if v < MinClusterVersion {
		return Errorf(CodeConflict, "cluster_version=%d is active, and this release serves only from cluster_version=%d: "+
			"upgrade and start the processes that `ringstore status` names, or revoke them if they are lost", v, MinClusterVersion)
	}
	return nil
}
