package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/service/admin"
	"ringstore/internal/tools/devcluster"
)

const (
	// maxAddedNodeCount bounds the ports of a run, and so the number of nodes that it replaces.
	maxAddedNodeCount = 16
	// secondDiskCount nodes get a second device before the clients start.
	secondDiskCount = 3
	// minUnrecordedImageAge is the age from which peers must recognize an old disk without the controllers.
	minUnrecordedImageAge = 5 * time.Second
)

func (o *operator) planSleep(duration time.Duration) func() error {
	return func() error {
		sched.SleepContext(o.ctx, duration)
		return o.ctx.Err()
	}
}

// planReconfiguration returns a step that reloads or restarts the node of h with the devices in names.
func (o *operator) planReconfiguration(h host, names []string) func() error {
	return func() error {
		if o.random.IntN(2) == 0 {
			return o.reloadDevices(h, names)
		}
		return o.runSteps(h.node.Stop, func() error { return h.node.SetDevices(names...) }, h.node.Start, o.waitUntilReady)
	}
}

func (o *operator) addDisk(h host) error {
	name := o.makeName("disk")
	names := append(h.node.ListDevices(), name)
	return o.runSteps(o.planCommand("device", "add", h.node.Name, name), o.planReconfiguration(h, names), o.fetchMap)
}

func (o *operator) fetchMap() error {
	_, err := o.cluster.Admin.FetchMap(o.ctx)
	return err
}

func (o *operator) addSecondDisks() error {
	for _, h := range o.drawHosts()[:secondDiskCount] {
		if err := o.addDisk(h); err != nil {
			return err
		}
	}
	return nil
}

// replaceDisks loses one disk of each of one or two nodes, which the health ok promises to survive.
func (o *operator) replaceDisks() error {
	return o.replaceDisksOf(o.drawHosts()[:1+o.random.IntN(faultyNodeCount)])
}

func (o *operator) replaceDisksOf(hosts []host) error {
	for _, h := range hosts {
		names := h.node.ListDevices()
		name := names[o.random.IntN(len(names))]
		o.logEvent("replace %s of %s", name, h.node.Name)
		eraseDisk := func() error { return os.RemoveAll(filepath.Join(h.node.DataDirectory, name)) }
		if err := o.runSteps(h.node.Stop, eraseDisk, h.node.Start); err != nil {
			return err
		}
	}
	return nil
}

// waitForDrain is `ringstore node progress --wait`, which must end with a message that contains expected.
func (o *operator) waitForDrain(h host, expected string) (progress admin.Progress, err error) {
	if err = o.query(&progress, "node", "progress", h.node.Name, "--wait"); err == nil && !strings.Contains(progress.Message, expected) {
		err = fmt.Errorf("node progress says %q, expected %q", progress.Message, expected)
	}
	return progress, err
}

// retireDisk removes a second device, after adding one if no node has any.
func (o *operator) retireDisk() error {
	hosts := o.drawHosts()
	index := slices.IndexFunc(hosts, func(h host) bool { return len(h.node.ListDevices()) > 1 })
	h := hosts[max(index, 0)]
	if index < 0 {
		if err := o.runSteps(func() error { return o.addDisk(h) }, o.planCommand("ring", "progress", "--wait")); err != nil {
			return err
		}
	}
	names := h.node.ListDevices()
	kept, retired := names[:len(names)-1], names[len(names)-1]
	return o.runSteps(o.planCommand("device", "remove", h.node.Name, retired), func() error {
		progress, err := o.waitForDrain(h, "safe to detach")
		if err = errors.Join(err, h.node.SetDevices(kept...)); err != nil {
			return err
		}
		return o.checkVerdict(progress.Message)
	}, o.planReconfiguration(h, kept), func() error { return os.RemoveAll(filepath.Join(h.node.DataDirectory, retired)) })
}

// replaceNode adds a node, and passes another to remove. It does nothing once the spare ports are used.
func (o *operator) replaceNode(remove func(host) error) error {
	if len(o.removedNodes) == maxAddedNodeCount {
		return nil
	}
	h := o.drawHosts()[0]
	ctx, cancel := context.WithTimeout(o.ctx, o.getStepTimeout())
	defer cancel()
	if _, err := o.cluster.AddNodes(ctx, 1); err != nil {
		return err
	}
	return o.runSteps(o.fetchMap, o.waitUntilSafe, func() error { return remove(h) })
}

func (o *operator) discardHost(h host) error {
	o.removedNodes, o.suspended = append(o.removedNodes, h.node), excludeHosts(o.suspended, h)
	return errors.Join(h.node.Kill(), h.daemon.Kill(), os.RemoveAll(h.node.DataDirectory))
}

func (o *operator) removeNode() error {
	return o.replaceNode(func(h host) error {
		return o.runSteps(o.planCommand("node", "remove", h.node.Name), func() error {
			progress, err := o.waitForDrain(h, " is safe to switch off")
			if err = errors.Join(err, o.discardHost(h)); err != nil {
				return err
			}
			return o.checkVerdict(progress.Message)
		})
	})
}

func (o *operator) removeDeadNode() error {
	return o.replaceNode(func(h host) error {
		return o.runSteps(func() error { return o.discardHost(h) }, o.planCommand("node", "remove", h.node.Name), func() error {
			_, err := o.waitForDrain(h, "")
			return err
		})
	})
}

// replaceCredentials lets a node join again with a token.
func (o *operator) replaceCredentials() error {
	h, directory := o.drawHosts()[0], o.makePath("credentials")
	var created struct{ Token string }
	if err := errors.Join(h.node.Stop(), o.query(&created, "token", "create", "node", "--existing", h.node.Name)); err != nil {
		return err
	}
	arguments := []string{"join", "node", "--token-file", "-", "--name", h.node.Name, "--address", h.node.GetRPCAddress(), "-o", directory}
	for _, name := range h.node.ListDevices() {
		arguments = append(arguments, "--device", name+"="+filepath.Join(h.node.DataDirectory, name))
	}
	return o.runSteps(
		func() error { return o.executeBinary(nil, created.Token, arguments...) },
		func() error { return os.Rename(filepath.Join(directory, "node.pem"), h.node.GetCredentialsPath()) },
		h.node.Start, o.waitUntilReady,
	)
}

// restartHosts is the beginning of a rolling restart. It leaves suspended daemons alone.
func (o *operator) restartHosts() error {
	groups := [][]*devcluster.Process{{o.drawController()}}
	for _, h := range excludeHosts(o.drawHosts(), o.suspended...)[:2] {
		groups = append(groups, []*devcluster.Process{h.node, h.daemon})
	}
	for _, group := range groups {
		err := o.runSteps(planEach((*devcluster.Process).Stop, group...), planEach((*devcluster.Process).Start, group...),
			o.waitUntilReady, o.waitUntilSafe)
		if err != nil {
			return err
		}
	}
	return nil
}

// suspendDaemons pauses up to half of the daemons until the next call or the end of the run, and replaces three disks.
func (o *operator) suspendDaemons() error {
	if err := o.resumeDaemons(); err != nil {
		return err
	}
	hosts := o.drawHosts()
	o.suspended = hosts[:1+o.random.IntN(len(hosts)/2)]
	o.logEvent("pause %d daemons indefinitely", len(o.suspended))
	err := signalDaemons(o.suspended, (*devcluster.Process).Pause)
	for _, h := range o.drawHosts()[:faultyNodeCount+1] {
		if err == nil {
			err = o.runSteps(o.waitUntilSafe, func() error { return o.replaceDisksOf([]host{h}) })
		}
	}
	return err
}

func (o *operator) resumeDaemons() error {
	suspended := o.suspended
	o.suspended = nil
	return signalDaemons(suspended, (*devcluster.Process).Resume)
}

// cloneNode starts an old copy of a node's directory beside the original, and later directs the address to it.
func (o *operator) cloneNode() (err error) {
	h := o.drawHosts()[0]
	clone, err := h.node.DefineClone(o.ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, clone.Kill()) }()
	// A superseded process may exit.
	h.node.PermitExit()
	directory := h.node.DataDirectory
	return o.runSteps(
		func() error {
			return runWhilePaused(h, func() error { return h.node.CopyDataDirectory(clone.DataDirectory) })
		},
		o.addWitnesses, o.planSleep(minImageAge), clone.Start, o.planSleep(time.Duration(2+o.random.IntN(10))*time.Second), h.node.Kill,
		// The link lets checkVerdict read the clone's disks.
		func() error { return errors.Join(os.RemoveAll(directory), os.Symlink(clone.DataDirectory, directory)) },
		o.planCommand("node", "set-address", h.node.Name, clone.GetRPCAddress()),
		func() error {
			_, err := o.waitForDocument("the clone is healthy", func(status *statusDocument) bool { return status.Health == "ok" })
			return err
		},
		clone.Kill, func() error { return o.checkVerdict("the health is ok with a clone") },
		func() error { return errors.Join(os.Remove(directory), os.Rename(clone.DataDirectory, directory)) },
		o.planCommand("node", "set-address", h.node.Name, h.node.GetRPCAddress()), h.node.Start, o.waitUntilReady,
	)
}

// rollBackDisk reverts a node to an image that was taken while the controllers had no majority.
func (o *operator) rollBackDisk() error {
	h, controllers := o.drawHosts()[0], o.cluster.Controllers()[1:]
	// The fixture needs the controllers only to find its buckets.
	f, err := o.planWitnesses(defaultBuckets...)
	if err != nil {
		return err
	}
	var image string
	return o.runSteps(planEach((*devcluster.Process).Kill, controllers...), o.planSleep(time.Second), func() (err error) {
		image, err = o.saveDiskImage(h)
		return err
	}, f.putObjects, o.planSleep(minUnrecordedImageAge), func() error { return restoreDiskImage(h, image) },
		planEach((*devcluster.Process).Start, controllers...), o.waitUntilReady)
}
