package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/transport/rpc"
)

const reservationTimeout = 5 * time.Second

// DeviceStopResult is the result of StopDevicesSafely.
type DeviceStopResult struct {
	*controlapi.DeviceOutcomes
	// SinglePrimaryCount is StopVerdict.SinglePrimaryCount.
	SinglePrimaryCount int `json:"partitions_without_conditional_writes"`
}

// StopDevicesSafely stops the devices unless objects may become unavailable.
//
// It reserves its devices, then lists all reservations, and then waits for new heartbeats. So of two concurrent calls, at
// least one sees the devices of the other, as reserved or as stopped.
func (c *Client) StopDevicesSafely(ctx context.Context, nodeName string, names []string) (*DeviceStopResult, error) {
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	environment, m := connection.Environment, connection.Follower.Current()
	selector, control := StopSelector{Names: []string{nodeName}, Devices: names}, controlapi.DeviceControl{Names: names, IsStop: true}
	nodes, err := selector.resolveNodes(m)
	if err != nil {
		return nil, err
	}
	control.ReservationID = max(environment.Runtime.Uint64(), 1)
	// A reservation that this does not cancel expires.
	defer func() {
		_, _ = reserveStop(environment, nodes[0].ID, controlapi.StopReservation{ID: control.ReservationID})
	}()
	if _, err := reserveStop(environment, nodes[0].ID, controlapi.StopReservation{ID: control.ReservationID, Names: names}); err != nil {
		return nil, fmt.Errorf("node=%q: %w", nodeName, err)
	}
	selector.reservedDevices = listReservedDevices(environment)
	verdict, err := c.CheckStop(ctx, selector, time.Now())
	if err != nil {
		return nil, err
	}
	if verdict.CanStop {
		outcomes, err := c.ControlDevices(ctx, nodeName, control)
		if err != nil {
			return nil, err
		}
		return &DeviceStopResult{DeviceOutcomes: outcomes, SinglePrimaryCount: verdict.SinglePrimaryCount}, nil
	}
	var obstacles strings.Builder
	for _, obstacle := range verdict.Obstacles {
		obstacles.WriteString("\n" + obstacle.Message)
	}
	return nil, fmt.Errorf("objects may become unavailable; run `ringstore status --wait 1h` first, or pass --force%s", &obstacles)
}

func reserveStop(
	environment catalog.Environment, node ring.NodeID, request controlapi.StopReservation,
) (*controlapi.ReservedDevices, error) {
	return controlapi.ReserveStopMethod.Call(environment.Runtime, environment.Transport, rpc.NodePeer(node), &request,
		environment.Runtime.Now().Add(reservationTimeout))
}

// listReservedDevices includes all devices of a node that does not answer.
func listReservedDevices(environment catalog.Environment) (reserved ring.List) {
	nodes, replies, errs := queryNodes(environment, hasUndrainedDevice, func(node jobs.Client) (*controlapi.ReservedDevices, error) {
		return reserveStop(environment, node.Node, controlapi.StopReservation{})
	})
	for index, node := range nodes {
		for _, device := range environment.Maps.Current().ListNodeDevices(node.ID) {
			if errs[index] != nil || slices.Contains(replies[index].Names, device.Name) {
				reserved = append(reserved, device.ID)
			}
		}
	}
	return reserved
}
