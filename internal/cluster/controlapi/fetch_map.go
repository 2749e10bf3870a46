package controlapi

import (
	"log/slog"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// FetchMap returns a Map with every committed change. Unlike Follower.Start, it does not wait
// for the initialization of the cluster, before which the Map has revision 0.
func FetchMap(transport rpc.Transport, controllerAddresses []string) (*catalog.Map, error) {
	f, err := NewFollower(FollowerConfig{ControllerAddresses: controllerAddresses, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	defer f.Close()
	f.client = NewDirectoryClient(sched.System{}, transport, f.config.Directory)
	for timer := new(attemptTimer); ; {
		if err := f.pollLinearizable(timer); err == nil {
			return f.Current(), nil
		} else if timer.slowDuration == 0 || timer.slowDuration > defaultTimeout {
			return nil, err
		}
	}
}
