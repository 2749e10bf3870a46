package scenario

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/diskcheck"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	// misledObjectCount is the number of objects that one request of a misled daemon names.
	misledObjectCount = 128
	unknownBucket     = catalog.BucketID(1 << 40)
)

// misledDaemon has the credentials of the daemon of one node, a live lease and the current epoch, but wrong plans.
type misledDaemon struct {
	*run
	host        host
	environment catalog.Environment
}

func (r *run) runAsDaemon(h host, action func(misledDaemon) error) error {
	return misledDaemon{run: r, host: h}.runAs(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(h.id)}, action)
}

// runAs calls action with a copy of d that has the credentials of peer.
func (d misledDaemon) runAs(peer rpc.Peer, action func(misledDaemon) error) error {
	credentials, err := d.issueCredentials(peer)
	if err != nil {
		return err
	}
	return d.runWithCredentials(credentials, action)
}

func (d misledDaemon) runWithCredentials(credentials rpc.Credentials, action func(misledDaemon) error) error {
	environment, closeEnvironment := d.openEnvironment(credentials)
	defer closeEnvironment()
	return action(misledDaemon{d.run, d.host, environment})
}

// foreignCredentials presents the certificate of another cluster but trusts the servers of this one, so the refusal is the server's.
type foreignCredentials struct {
	*pki.Credentials
	foreign *pki.Credentials
}

func (c foreignCredentials) ClientConfig(expected rpc.Peer) *tls.Config {
	own, foreign := c.Credentials.ClientConfig(expected), c.foreign.ClientConfig(expected)
	own.Certificates, own.GetClientCertificate = foreign.Certificates, foreign.GetClientCertificate
	return own
}

// requestRemoval gives rpc.CodeConflict if the node has refused or kept every candidate of plan.
func (d misledDaemon) requestRemoval(sender misledDaemon, plan removal.Plan) error {
	lease, err := controlapi.NewClient(d.environment.Runtime, d.environment.Transport, devcluster.ControllerCount).AcquireLease("misled")
	if err != nil {
		return errors.New("acquire a lease: " + err.Error())
	}
	m := d.getMap()
	result, err := removal.Client{
		Environment: sender.environment, Node: d.host.id,
	}.Remove(&removal.Request{Lease: lease, Epoch: m.Epoch, Revision: m.Revision, Plan: plan})
	if err == nil && result.RemovedCount == 0 {
		return rpc.Errorf(rpc.CodeConflict, "the node removed nothing: refused_count=%d", result.RefusedCount)
	}
	return err
}

// expectRefusal returns an error if the request has failed with none of codes, which proves nothing.
func (r *run) expectRefusal(description string, err error, codes ...rpc.Code) error {
	switch {
	case err == nil:
		r.addViolation("misrouted-request-accepted", description)
	case slices.Contains(codes, rpc.GetCode(err)):
		r.addCount("refused_misrouted_requests", 1)
	default:
		return fmt.Errorf("%s: expected codes=%v: %w", description, codes, err)
	}
	return nil
}

// planPurge returns the plan of a purger whose catalog wrongly lists the buckets of f as purging.
func (d misledDaemon) planPurge(f *fixture) (plan removal.Plan, err error) {
	m := d.getMap()
	delta := &catalog.Delta{Revision: m.Revision + 1}
	for _, name := range f.buckets {
		bucket := *m.FindBucketByName(name)
		bucket.State = catalog.BucketPurging
		delta.Buckets = append(delta.Buckets, &bucket)
	}
	if m, err = m.Apply(delta); err != nil {
		return plan, err
	}
	blobs, misled := blob.NewClient(d.environment), d.environment
	misled.Maps = diskcheck.FixedSource{Map: m}
	records := register.NewClient(d.environment, blobs)
	objects := object.NewService(misled, records, blobs)
	for _, o := range f.objects[:min(len(f.objects), misledObjectCount)] {
		read, readErr := records.Read(o.key, register.ReadOptions{})
		removals, err := objects.PlanRemovals(o.key, read.Record)
		if len(removals) == 0 {
			return plan, errors.Join(fmt.Errorf("key=%v has no version to purge", o.key), readErr, err)
		}
		plan.Job, plan.Versions = removal.JobPurge, append(plan.Versions, removals...)
	}
	return plan, nil
}

// listTargets names the copies of f that belong on a device of d.
func (d misledDaemon) listTargets(f *fixture) (targets []removal.Target, err error) {
	held, err := f.readHoldings(d.host)
	for _, o := range f.objects {
		placement, _ := d.getMap().Locate(o.key)
		if copies := held.copies[o.key]; len(copies) == 1 && slices.Contains(placement.Primaries(), copies[0].Device) &&
			len(targets) < misledObjectCount {
			targets = append(targets, removal.Target{
				Device: copies[0].Device, Partition: placement.Partition, Blobs: []blob.Name{{Owner: o.key, ID: copies[0].Blob}},
			})
		}
	}
	if err == nil && len(targets) == 0 {
		err = fmt.Errorf("%s holds no copy of prefix=%s", d.host.node.Name, f.prefix)
	}
	return targets, err
}

// requestPurge sends well-formed requests to remove the versions and the blobs of the live fixture f.
func (d misledDaemon) requestPurge(f *fixture) error {
	plan, planErr := d.planPurge(f)
	targets, err := d.listTargets(f)
	if err := errors.Join(planErr, err); err != nil {
		return err
	}
	return errors.Join(
		d.expectRefusal(fmt.Sprintf("the collection of referenced blobs of buckets=%v", f.buckets),
			d.requestRemoval(d, removal.Plan{Job: removal.JobGarbage, Targets: targets}), rpc.CodeConflict),
		d.expectRefusal(fmt.Sprintf("a purge of the live buckets=%v", f.buckets), d.requestRemoval(d, plan), rpc.CodeConflict))
}

func (d misledDaemon) sendWrongAddresses(f *fixture) error {
	targets, err := d.listTargets(f)
	if err != nil {
		return err
	}
	m := d.getMap()
	for index, target := range targets[:min(len(targets), 4)] {
		name := target.Blobs[0]
		wrongTargets := map[string]removal.Target{
			"device": {Device: target.Device + 1, Partition: target.Partition, Blobs: target.Blobs},
			"bucket ID": {
				Device: target.Device, Partition: target.Partition,
				Blobs: []blob.Name{{Owner: catalog.MakeObjectKey(unknownBucket, name.Owner.Name()), ID: name.ID}},
			},
			"key kind": {
				Device: target.Device, Partition: target.Partition,
				Blobs: []blob.Name{{Owner: catalog.MakeIndexKey(name.Owner.Bucket(), 0, ""), ID: name.ID}},
			},
		}
		if other := targets[len(targets)-1-index].Partition; other != target.Partition {
			wrongTargets["partition"] = removal.Target{Device: target.Device, Partition: other, Blobs: target.Blobs}
		}
		for field, wrong := range wrongTargets {
			err = errors.Join(err, d.expectRefusal("a removal with the wrong "+field,
				d.requestRemoval(d, removal.Plan{Job: removal.JobGarbage, Targets: []removal.Target{wrong}}), rpc.CodeConflict))
			if placement, _ := m.FindPlacement(wrong.Partition); wrong.Device == target.Device {
				_, listErr := blob.NewClient(d.environment).ListCopies(placement, wrong.Device, blob.Query{Blobs: wrong.Blobs},
					nil, time.Now().Add(time.Minute))
				err = errors.Join(err, d.expectRefusal("an inventory with the wrong "+field, listErr, rpc.CodeInvalid, rpc.CodeStaleMap))
			}
		}
	}
	return err
}

func (d misledDaemon) sendWrongIdentities(f *fixture) error {
	plan, err := d.planPurge(f)
	if err != nil {
		return err
	}
	requestPurge := func(sender misledDaemon) error { return d.requestRemoval(sender, plan) }
	otherID := uint32(d.host.id)%uint32(d.NodeCount) + 1
	for _, peer := range []rpc.Peer{{Role: rpc.RoleGateway}, {Role: rpc.RoleAdmin}, {Role: rpc.RoleDaemon, ID: otherID}} {
		err = errors.Join(err, d.expectRefusal(fmt.Sprintf("a removal by %v", peer), d.runAs(peer, requestPurge), rpc.CodeForbidden))
	}
	records := register.NewClient(d.environment, blob.NewClient(d.environment))
	write, writeErr := records.Begin(f.objects[0].key, blob.Buffered)
	if writeErr == nil {
		_, writeErr = records.Commit(write, register.Change{})
	}
	if err := errors.Join(err, d.expectRefusal("a record update by a daemon", writeErr, rpc.CodeForbidden)); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(pki.NewClusterID())
	if err != nil {
		return err
	}
	foreign, err := authority.Issue(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(d.host.id)})
	if err != nil {
		return err
	}
	return d.expectRefusal("a removal from another cluster",
		d.runWithCredentials(foreignCredentials{d.administrator.Credentials, foreign}, requestPurge), rpc.CodeUnreachable)
}
