package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/tools/scenario/diskcheck"
)

const (
	// pauseDelay lets the system calls of a process end after SIGSTOP.
	pauseDelay = 20 * time.Millisecond
	// pausedDiskConcurrency keeps the pauses within the fault model.
	pausedDiskConcurrency  = 2
	stoppedDiskConcurrency = 16
)

func (r *run) readDisks(h host) (disks []*diskcheck.Disk, err error) {
	m := r.getMap()
	for _, name := range h.node.ListDevices() {
		disk, err := diskcheck.ReadDisk(filepath.Join(h.node.DataDirectory, name), m.ClusterID, m.FindDeviceByName(h.id, name))
		if err != nil {
			return nil, err
		}
		disks = append(disks, disk)
	}
	return disks, nil
}

// runWhilePaused calls action while the disk of a node does not change.
func runWhilePaused(h host, action func() error) error {
	if !h.node.IsRunning() {
		return action()
	}
	if err := h.node.Pause(); err != nil {
		return err
	}
	time.Sleep(pauseDelay)
	return errors.Join(action(), h.node.Resume())
}

func collectDisks(hosts []host, concurrency int, read func(host) ([]*diskcheck.Disk, error)) ([]*diskcheck.Disk, error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	disks := make([][]*diskcheck.Disk, len(hosts))
	for index, h := range hosts {
		group.Go(func() (err error) {
			disks[index], err = read(h)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(disks...), err
}

// snapshotDisks pauses each node while it reads its disk.
func (r *run) snapshotDisks(hosts ...host) ([]*diskcheck.Disk, error) {
	return collectDisks(hosts, pausedDiskConcurrency, func(h host) (disks []*diskcheck.Disk, err error) {
		if err := r.ctx.Err(); err != nil {
			return nil, err
		}
		err = runWhilePaused(h, func() (err error) {
			disks, err = r.readDisks(h)
			return err
		})
		return disks, err
	})
}

// saveDiskImage returns the directory of a copy of the node's data.
func (r *run) saveDiskImage(h host) (string, error) {
	directory := filepath.Join(r.options.Directory, "images", h.node.Name)
	return directory, runWhilePaused(h, func() error { return h.node.CopyDataDirectory(directory) })
}

func (r *run) checkStoppedDisks() error {
	status, statusErr := r.cluster.Admin.GetStatus()
	m, mapErr := r.cluster.Admin.FetchMap(r.ctx)
	if err := errors.Join(statusErr, mapErr, r.cluster.CheckCrashes(), r.cluster.Stop()); err != nil {
		return err
	}
	r.addCount("refused_removals", int(status.RefusedRemovalCount))
	r.logEvent("repair has finished at ring epoch %d; stopped every process", m.Epoch)
	disks, err := collectDisks(r.listHosts(), stoppedDiskConcurrency, r.readDisks)
	if err != nil {
		return err
	}
	summary, err := diskcheck.CheckDisks(m, disks, r.addViolation)
	if err != nil {
		return err
	}
	r.addCount("records_on_disk", summary.RecordCount)
	r.addCount("anchored_blobs_on_disk", summary.AnchoredBlobCount)
	r.addCount("verified_copies_on_disk", summary.CopyCount)
	r.logEvent("read %d disks: %d object records reference %d verified copies", len(disks), summary.RecordCount, summary.CopyCount)
	return nil
}

// restoreDiskImage restarts the node from the result of saveDiskImage, and deletes that.
func restoreDiskImage(h host, directory string) error {
	return errors.Join(h.node.Kill(), h.node.ReplaceDataDirectory(directory), os.RemoveAll(directory), h.node.Start())
}
