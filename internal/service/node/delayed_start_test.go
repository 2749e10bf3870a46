package node

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestStartOutlastsDelayedRequestOfKilledProcess(t *testing.T) {
	world, d, mux := sim.NewWorld(1), statetest.NewDriver(t, 5, 16), rpc.NewMux()
	defer world.Close()
	network, publisher, process := sim.NewNetwork(world), sim.NewPublisher(world, d.Map()), world.NewProcess()
	isDelayed := true
	controlapi.StartDevicesMethod.Handle(mux, func(_ rpc.Peer, request *controlapi.StartRequest) (*controlapi.StartReply, error) {
		command := state.Command{Node: 1, Start: &state.Start{Found: request.Devices, Known: request.Known}}
		result, _, err := d.Apply(&command)
		if isDelayed && err == nil {
			isDelayed = false
			_, _, err = d.Apply(&command)
		}
		return &controlapi.StartReply{Devices: result.Started}, err
	})
	controlapi.ConfirmDevicesMethod.Handle(mux, func(_ rpc.Peer, request *controlapi.ConfirmRequest) (*rpc.Empty, error) {
		_, _, err := d.Apply(&state.Command{Node: 1, Confirm: request})
		return &rpc.Empty{}, err
	})
	network.NewEndpoint(world.NewProcess(), controlapi.ControllerPeer(1), mux)
	environment, _ := sim.NewEnvironment(process, network, publisher, rpc.NodePeer(1), nil)
	var disks *DiskSet
	var err error
	process.Run(time.Minute, func() {
		opened := []register.Disk{{ID: 1, Store: memstore.New(process, memstore.Options{})}}
		disks, err = StartDisks(environment, controlapi.NewClient(process, environment.Transport, 1), opened)
	})
	if expected := d.Map().Devices[1].Incarnation; err != nil || disks.ListDisks()[0].Incarnation != expected {
		t.Errorf("error=%v, expected a start with incarnation=%d", err, expected)
	}
}
