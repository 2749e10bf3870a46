package rpc

// ClusterVersion numbers the sets of messages, records and state transitions that a cluster may use. The
// controllers activate a version once every process supports it. A release uses what a version adds only
// while that version is active, so its processes can replace those of the previous release one at a time.
type ClusterVersion uint8

const (
	// BaseClusterVersion is the lowest version of this wire protocol.
	BaseClusterVersion ClusterVersion = 2
	// These versions are those of earlier releases. Only the Raft logs and the stored data of the first two remain.
	ClusterVersion3 ClusterVersion = 3
	ClusterVersion4 ClusterVersion = 4
	ClusterVersion5 ClusterVersion = 5
	// ClusterVersion6 opens GateVersion6.
	ClusterVersion6 ClusterVersion = 6
	// SupportedClusterVersion is the highest version that this build implements.
	SupportedClusterVersion = ClusterVersion6
)

// Gate is a change of the messages, formats or protocol rules. Its value is the first ClusterVersion that permits it.
// Code asks ClusterVersion.Permits, and compares no version number.
type Gate ClusterVersion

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
	if supported < min(MinClusterVersion, e.supportedVersion) {
		// After CodeForbidden, the controllers of a cluster that this process has joined by mistake would exit.
		return Errorf(CodeConflict, "%v supports cluster_version=%d, but %v needs %d: %s", peer, supported, e.self, MinClusterVersion, upgradeStep)
	}
	return nil
}
