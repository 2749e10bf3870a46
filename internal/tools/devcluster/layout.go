package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/pki"
)

// The shape of a cluster whose Options leave it open.
const (
	DefaultNodeCount      = 14
	DefaultPartitionCount = 1024
)

// ControllerCount is the number of controllers of every local cluster.
const ControllerCount = 3

const (
	layoutVersion  = 1
	maxNodeCount   = 2000
	maxDeviceCount = 128
	maxPort        = 65535
	// Free ranges are sought below the ephemeral ports, which outbound connections take at any time.
	minFreePort, maxFreePort = 10000, 32000
	reservationStride        = 32
	portSearchAttemptCount   = 100
)

// portKind is one of the ports of a node and its daemon.
type portKind int

const (
	portS3 portKind = iota
	portRPC
	portNodeMetrics
	portDaemonMetrics
	portsPerNode = 4
)

// layout is the persistent description of a cluster, from which all its configuration files follow.
type layout struct {
	Version          int `json:"version"`
	InitialNodeCount int `json:"initial_nodes"`
	// Nonces holds the catalog.Node.Nonce of each node of AddNodes.
	Nonces map[ring.NodeID]uint64 `json:"nonces,omitempty"`
	// NodeCount includes the nodes of AddNodes.
	NodeCount      int `json:"nodes"`
	PartitionCount int `json:"partitions"`
	// DeviceCount is that of each node. It is 0 in the file of an earlier release, which means 1.
	DeviceCount int    `json:"devices"`
	BasePort    int    `json:"base_port"`
	AccessKey   string `json:"access_key"`
	SecretKey   string `json:"secret_key"`
	// IsProvisioned means that the rings, the tenant and the buckets were created.
	IsProvisioned bool `json:"provisioned"`
}

// resolveLayout combines options with the layout stored at path, if there is one. BasePort is 0 if neither names one.
func resolveLayout(path string, options Options) (l layout, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		nodeCount, key := cmp.Or(options.NodeCount, DefaultNodeCount), controlapi.GenerateAccessKey(0)
		l, err = layout{
			Version: layoutVersion, InitialNodeCount: nodeCount, NodeCount: nodeCount, BasePort: options.DefaultBasePort,
			PartitionCount: cmp.Or(options.PartitionCount, DefaultPartitionCount), AccessKey: key.ID, SecretKey: key.Secret,
			DeviceCount: options.DeviceCount,
		}, nil
	} else if err == nil {
		err = json.Unmarshal(content, &l)
	}
	l.DeviceCount = max(1, l.DeviceCount)
	switch {
	case err != nil:
		return l, fmt.Errorf("read path=%q: %w", path, err)
	case l.Version != layoutVersion:
		return l, fmt.Errorf("path=%q has version=%d, expected %d", path, l.Version, layoutVersion)
	case options.NodeCount != 0 && options.NodeCount != l.InitialNodeCount, options.PartitionCount != 0 &&
		options.PartitionCount != l.PartitionCount, options.DeviceCount != 0 && options.DeviceCount != l.DeviceCount:
		return l, fmt.Errorf("directory=%q holds a cluster with nodes=%d partitions=%d devices=%d: use those values or another directory",
			options.Directory, l.InitialNodeCount, l.PartitionCount, l.DeviceCount)
	}
	l.BasePort = cmp.Or(options.BasePort, l.BasePort)
	if l.BasePort == 0 {
		return l, nil
	}
	return l, checkPorts(l.BasePort, l.NodeCount)
}

func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return pki.WriteSecretFile(path, append(content, '\n'))
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func countPorts(nodeCount int) int { return portsPerNode*nodeCount + 2*ControllerCount }

// getNodeAddress gives the initial nodes consecutive ports of each kind. The ports of the controllers
// follow, and then those of added nodes.
func (l *layout) getNodeAddress(index int, kind portKind) string {
	if index < l.InitialNodeCount {
		return formatAddress(l.BasePort + int(kind)*l.InitialNodeCount + index)
	}
	return formatAddress(l.BasePort + countPorts(index) + int(kind))
}

func (l *layout) getControllerAddresses(index int) (rpcAddress, metricsAddress string) {
	port := l.BasePort + portsPerNode*l.InitialNodeCount + index
	return formatAddress(port), formatAddress(port + ControllerCount)
}

func checkPorts(basePort, nodeCount int) error {
	lastPort := basePort + countPorts(nodeCount) - 1
	if basePort < 1 || basePort > maxPort || lastPort > maxPort {
		return fmt.Errorf("base_port=%d with nodes=%d needs ports outside 1 to %d", basePort, nodeCount, maxPort)
	}
	for port := basePort; port <= lastPort; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, so choose another base port: %w", basePort, lastPort, err)
		}
	}
	return nil
}

// reservePorts binds the UDP ports with the numbers of some free TCP ports, so that a concurrent search does not
// select a range while its cluster does not listen on all of it.
func reservePorts(basePort, nodeCount int) (releasePorts func(), err error) {
	var reservations []net.PacketConn
	releasePorts = func() {
		for _, reservation := range reservations {
			// The socket has no data to lose.
			_ = reservation.Close()
		}
	}
	for port := basePort - basePort%reservationStride; port < basePort+countPorts(nodeCount) && err == nil; port += reservationStride {
		var reservation net.PacketConn
		if reservation, err = net.ListenPacket("udp", formatAddress(port)); err == nil {
			reservations = append(reservations, reservation)
		}
	}
	if err == nil {
		err = checkPorts(basePort, nodeCount)
	}
	if err != nil {
		releasePorts()
		return nil, err
	}
	return releasePorts, nil
}

// FindFreePorts returns a base port from which the ports of a cluster of nodeCount nodes are free. It reserves
// them until ctx ends.
func FindFreePorts(ctx context.Context, nodeCount int) (int, error) {
	basePort, releasePorts, err := reserveFreePorts(nodeCount)
	if err == nil {
		context.AfterFunc(ctx, releasePorts)
	}
	return basePort, err
}

func reserveFreePorts(nodeCount int) (basePort int, releasePorts func(), err error) {
	for range portSearchAttemptCount {
		basePort = minFreePort + rand.IntN(max(maxFreePort-minFreePort-countPorts(nodeCount), 1))
		if releasePorts, err = reservePorts(basePort, nodeCount); err == nil {
			return basePort, releasePorts, nil
		}
	}
	return 0, nil, fmt.Errorf("no free port range after attempt_count=%d: %w", portSearchAttemptCount, err)
}
