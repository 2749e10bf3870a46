package scenario

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

const reloadPollInterval = 200 * time.Millisecond

// swapDisks stops one disk of each of one or two running nodes, and starts it as it was, empty, or from an older image.
func (o *operator) swapDisks() error {
	var stops, starts []func() error
	for _, h := range o.drawHosts()[:1+o.random.IntN(faultyNodeCount)] {
		names := h.node.ListDevices()
		name := names[o.random.IntN(len(names))]
		directory, image := filepath.Join(h.node.DataDirectory, name), o.makePath("disk")
		// The health was ok, which promises to survive both stops.
		stop, start := o.planCommand("device", "stop", h.node.Name, name, "--force"), o.planCommand("device", "start", h.node.Name, name)
		eraseDisk := func() error { return os.RemoveAll(directory) }
		stops = append(stops, stop)
		switch kind := []string{"same", "empty", "old"}[o.random.IntN(3)]; kind {
		case "empty":
			stops = append(stops, eraseDisk, func() error { return config.CreateEmptyMarker(directory) })
		case "old":
			stops = append(stops, func() error { return os.CopyFS(image, os.DirFS(directory)) }, start, o.planSleep(time.Second), stop,
				eraseDisk, func() error { return os.Rename(image, directory) })
		}
		starts = append(starts, start)
	}
	return o.runSteps(slices.Concat(stops, []func() error{o.planSleep(time.Duration(o.random.IntN(3000)) * time.Millisecond)}, starts)...)
}

// reloadDevices gives the running node of h the devices in names, and waits until it serves exactly those.
func (o *operator) reloadDevices(h host, names []string) error {
	for _, name := range names {
		if directory := filepath.Join(h.node.DataDirectory, name); !slices.Contains(h.node.ListDevices(), name) {
			if err := config.CreateEmptyMarker(directory); err != nil {
				return err
			}
		}
	}
	if err := h.node.SetDevices(names...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(o.ctx, o.getStepTimeout())
	defer cancel()
	// A signal has no result, and the node may not have received the change of its devices yet.
	return admin.PollUntil(ctx, reloadPollInterval, func() (bool, error) {
		if err := h.node.Reload(); err != nil {
			return true, err
		}
		status, err := o.cluster.Admin.GetFreshStatus(ctx, time.Now())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(node controlapi.NodeStatus) bool {
			return node.Name == h.node.Name && slices.ContainsFunc(node.Devices, func(device controlapi.DeviceStatus) bool {
				return (device.Incarnation > 0 && !device.IsOffline) != slices.Contains(names, device.Name)
			})
		}), nil
	})
}
