package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

// failback moves the primary role from peer to local. It can be repeated after an interruption at any step.
type failback struct {
	ctx         context.Context
	local, peer *admin.Site
	// Unreplicated is the comparison at peer, Adopted its backfill, and Backfill that of local. Each may be nil.
	Unreplicated *admin.Link `json:"unreplicated,omitempty"`
	Adopted      *admin.Link `json:"adopted,omitempty"`
	Backfill     *admin.Link `json:"backfill,omitempty"`
	// UndeliveredCount is the backlog of local, which includes its deletions.
	UndeliveredCount int64 `json:"undelivered_events"`
}

func runFailback(in *invocation) error {
	local, err := in.openSite(admin.RoleReplica, admin.RoleFenced, admin.RolePrimary)
	if err != nil {
		return err
	}
	client, err := in.openPeer()
	if err != nil {
		return err
	}
	defer client.Close()
	peer, err := client.OpenSite(in.Context(), local.Bucket.Import.SourceBucket)
	if err != nil {
		return fmt.Errorf("other site: %w", err)
	}
	f, staysReplica := &failback{ctx: in.Context(), local: local, peer: peer}, in.isFlagTrue("stay-replica")
	steps, err := f.planSteps(staysReplica)
	if err != nil {
		return err
	}
	if err := in.requireConfirmation(local.Bucket.Name, f.writeReports); err != nil {
		return err
	}
	result := changeResult{IsApplied: !in.isFlagTrue("dry-run")}
	if result.IsApplied {
		if err = f.runSteps(steps...); err != nil {
			err = fmt.Errorf("the failback is incomplete, with role=%s here and role=%s at the other site: %w", local.Role(), peer.Role(), err)
		}
	}
	message := selectText(err != nil, "Incomplete.", "This site is the "+local.Role()+".")
	if printErr := in.printOutcome(result, f, f.writeReports, message); err == nil {
		return printErr
	}
	return err
}

func (f *failback) runSteps(steps ...func() error) error {
	defer showProgress(f.local, f.peer)()
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (f *failback) setMode(site *admin.Site, mode controlapi.LinkMode) func() error {
	return func() error { return site.SetMode(f.ctx, mode) }
}

func (f *failback) waitForRun(site *admin.Site, result **admin.Link) func() error {
	return func() error {
		link, err := site.WaitForRun(f.ctx)
		*result = &link
		return err
	}
}

// planSteps compares the sites if local may have changes of its own.
func (f *failback) planSteps(staysReplica bool) (steps []func() error, _ error) {
	local, peer := f.local, f.peer
	replica, fenced := controlapi.LinkMode{}, controlapi.LinkMode{IsPaused: true}
	primary, adopting := controlapi.LinkMode{IsPrimary: true, IsPaused: true}, controlapi.LinkMode{IsPrimary: true}
	switch link := peer.Bucket.Import.FindLink(); {
	case link == nil || link.ID != local.Bucket.Import.Link.ID || formatIdentity(local) == formatIdentity(peer):
		return nil, fmt.Errorf("--peer-config names no cluster that is linked to bucket=%q", local.Bucket.Name)
	case local.Role() == admin.RolePrimary && peer.Role() == admin.RoleFenced && !staysReplica:
		// Only an interruption of the last step leaves peer without a backlog.
		if err := f.runSteps(func() error { return peer.WaitUntilQueued(f.ctx) }); err != nil {
			return nil, err
		}
		if link, err := peer.Inspect(f.ctx); err != nil || link.Queue == nil || link.Queue.EventCount > 0 {
			return nil, cmp.Or(err, errors.New("the other site has undelivered changes: run the failback there"))
		}
		return append(steps, f.setMode(peer, replica)), nil
	case local.Role() == admin.RolePrimary && peer.Role() == admin.RoleReplica && !staysReplica:
		return nil, nil
	case local.Role() == admin.RoleReplica && peer.Role() == admin.RoleFenced && !staysReplica:
	case peer.Role() != admin.RolePrimary:
		return nil, fmt.Errorf("the other site has role=%s: run `ringstore replication failover` there first", peer.Role())
	}
	if local.Role() != admin.RoleReplica {
		comparing := controlapi.LinkMode{IsPrimary: true, IsDryRun: true}
		if err := f.runSteps(f.setMode(peer, comparing), f.waitForRun(peer, &f.Unreplicated), f.countUndelivered); err != nil {
			return nil, err
		}
		steps = append(steps, f.setMode(local, fenced), f.setMode(peer, adopting), func() error { return local.WaitForDelivery(f.ctx) },
			f.waitForRun(peer, &f.Adopted), f.setMode(peer, primary), f.setMode(local, replica))
	} else if peer.Role() != admin.RoleFenced || local.Bucket.Import.IsDryRun {
		// The latest run may be old, or a comparison. A fenced peer means that an interrupted failback has already run its backfill.
		steps = append(steps, f.setMode(local, replica))
	}
	steps = append(steps, f.waitForBackfill)
	if staysReplica {
		return steps, nil
	}
	// peer must not fetch from local before local has its edits.
	return append(steps, f.setMode(peer, fenced), func() error { return peer.WaitForDelivery(f.ctx) }, f.waitForBackfill,
		f.setMode(local, primary), f.setMode(peer, replica)), nil
}

func (f *failback) countUndelivered() error {
	link, err := f.local.Inspect(f.ctx)
	if err == nil && link.Queue == nil {
		return fmt.Errorf("read the backlog: %s", link.QueueError)
	} else if err == nil {
		f.UndeliveredCount = link.Queue.EventCount
	}
	return err
}

// waitForBackfill fails unless the latest run of local has fetched every version.
func (f *failback) waitForBackfill() error {
	if err := f.waitForRun(f.local, &f.Backfill)(); err != nil {
		return err
	}
	if f.Backfill.IsVerification {
		return errors.New("a comparison has replaced the backfill: repeat the command")
	}
	if count := f.Backfill.Report.Counts.Failed; count > 0 {
		return fmt.Errorf("version_count=%d have not arrived here: run `ringstore replication backfill`", count)
	}
	return nil
}

func (f *failback) writeReports(writer io.Writer) {
	for _, report := range []struct {
		title string
		link  *admin.Link
	}{
		{"Not replicated from here. The other site adopts the missing versions, and keeps its own tags and locks:", f.Unreplicated},
		{"Adopted by the other site:", f.Adopted},
		{"Fetched by this site:", f.Backfill},
	} {
		if report.link != nil {
			fmt.Fprintln(writer, report.title)
			writeImportReport(writer, report.link.Import)
			fmt.Fprintln(writer)
		}
	}
	fmt.Fprintf(writer, "This site had %d undelivered events. The other site moves the versions that they delete to its trash.\n", f.UndeliveredCount)
}
