package raftstore

import (
	"strconv"

	"github.com/hashicorp/raft"
)

// BootstrapIndex is that of the first log entry, which holds the initial Raft membership.
const BootstrapIndex = 1

// FormatServerID returns the Raft ID of the controller with id, which is also its Raft address.
func FormatServerID(id uint32) raft.ServerID { return raft.ServerID(strconv.Itoa(int(id))) }

// MakeConfiguration returns the Raft membership of the controllers with IDs 1 to controllerCount.
func MakeConfiguration(controllerCount int) raft.Configuration {
	ids := make([]uint32, controllerCount)
	for index := range ids {
		ids[index] = uint32(index + 1)
	}
	return MakeVoterConfiguration(ids)
}

// MakeVoterConfiguration returns the Raft membership in which the controllers with ids vote.
func MakeVoterConfiguration(ids []uint32) (configuration raft.Configuration) {
	for _, id := range ids {
		serverID := FormatServerID(id)
		configuration.Servers = append(configuration.Servers, raft.Server{ID: serverID, Address: raft.ServerAddress(serverID)})
	}
	return configuration
}
