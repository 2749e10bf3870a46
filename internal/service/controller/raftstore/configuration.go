package raftstore

import (
	"strconv"

	"github.com/hashicorp/raft"
)

// BootstrapIndex is that of the first log entry, which holds the Raft membership.
const BootstrapIndex = 1

// FormatServerID returns the Raft ID of the controller with id, which is also its Raft address.
func FormatServerID(id uint32) raft.ServerID { return raft.ServerID(strconv.Itoa(int(id))) }

// MakeConfiguration returns the Raft membership, which never changes.
func MakeConfiguration(controllerCount int) (configuration raft.Configuration) {
	for index := range controllerCount {
		id := FormatServerID(uint32(index + 1))
		configuration.Servers = append(configuration.Servers, raft.Server{ID: id, Address: raft.ServerAddress(id)})
	}
	return configuration
}
