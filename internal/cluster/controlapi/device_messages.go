package controlapi

import (
	"errors"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file device_messages.go -io=false -tests=false
//msgp:limit arrays:65536 maps:64

// ControlDevicesMethod is served by the nodes. It answers when the devices have started or closed.
var ControlDevicesMethod = rpc.NewMethod[DeviceControl, DeviceOutcomes](rpc.NodeMethods+132, "node.control_devices", rpc.RoleAdmin).
	AsLongPoll()

// DeviceControl starts or stops devices of a running node.
type DeviceControl struct {
	Names  []string
	IsStop bool
	// Revision is one that contains the devices.
	Revision catalog.Revision
	// ReservationID, unless it is 0, names a StopReservation without which the node refuses the request.
	ReservationID uint64 `msg:",omitempty"`
}

// StopReservationDuration is the time within which a stop must follow its StopReservation.
const StopReservationDuration = time.Minute

// ReserveStopMethod is served by the nodes from rpc.ClusterVersion3 on.
var ReserveStopMethod = rpc.NewMethod[StopReservation, ReservedDevices](rpc.NodeMethods+133, "node.reserve_stop", rpc.RoleAdmin)

// StopReservation announces that a command is about to stop devices. Without Names, it cancels the reservation ID.
type StopReservation struct {
	ID    uint64
	Names []string
}

// ReservedDevices names the devices of all live reservations of a node.
type ReservedDevices struct{ Names []string }

// The values of DeviceOutcome.Result.
const (
	DeviceStarted = "started"
	// DeviceRunning means that the device was running already.
	DeviceRunning = "running"
	// DeviceStopped means that the node holds no file of the device open.
	DeviceStopped = "stopped"
	DeviceFailed  = "failed"
)

// DeviceOutcome is the result of starting or stopping one device.
type DeviceOutcome struct {
	Name   string `json:"name"`
	Result string `json:"result"`
	// HasLostData means that the started disk is empty, old or damaged.
	HasLostData bool `json:"lost_data"`
	// Error is set with DeviceFailed.
	Error string `json:"error,omitempty"`
}

// DeviceOutcomes answers a DeviceControl or a reload.
type DeviceOutcomes struct {
	Devices []DeviceOutcome `json:"devices"`
}

// JoinErrors returns nil unless a device has failed.
func (o *DeviceOutcomes) JoinErrors() (err error) {
	for _, outcome := range o.Devices {
		if outcome.Result == DeviceFailed {
			err = errors.Join(err, fmt.Errorf("device=%q: %s", outcome.Name, outcome.Error))
		}
	}
	return err
}
