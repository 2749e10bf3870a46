package simulation

import (
	"bytes"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/sim"
)

const (
	rebuiltKeyCount = 12
	// maxSilentCount leaves enough nodes for a cold write.
	maxSilentCount = 2
)

// rebuiltKey is a key whose history begins again after a rebuild, which may lose any earlier write.
type rebuiltKey struct {
	key catalog.Key
	// etag is "" for an absent object. It is valid if isKnown.
	etag    string
	isKnown bool
	// hasBytes means that a PUT after the rebuild has succeeded.
	hasBytes bool
}

func (k *rebuiltKey) makeTarget(kind operationKind) object.Target {
	return object.Target{Bucket: k.key.Bucket(), Name: k.key.Name(), Authorizer: &operation{kind: kind, key: k.key}}
}

func (k *rebuiltKey) putObject(g *gateway) {
	payload, etag := g.makePayload(100)
	_, err := g.objects.Put(object.PutInput{Target: k.makeTarget(kindPut), Payload: payload})
	k.etag, k.isKnown, k.hasBytes = etag, err == nil, err == nil
}

func (k *rebuiltKey) deleteObject(g *gateway) {
	_, err := g.objects.Delete(object.DeleteInput{Target: k.makeTarget(kindDelete)})
	k.etag, k.isKnown, k.hasBytes = "", err == nil, false
}

// checkObject requires the result of the last write or read. It returns the error of a read without a result.
func (k *rebuiltKey) checkObject(g *gateway) error {
	output, err := g.objects.Head(object.GetInput{Target: k.makeTarget(kindGet)})
	if err != nil && object.GetCode(err) != object.CodeNoSuchKey {
		return err
	}
	if k.isKnown && output.ETag != k.etag {
		g.reportViolation("after a rebuild, key=%v has etag=%q, expected %q: was_written=%v", k.key, output.ETag, k.etag, k.hasBytes)
	}
	k.etag, k.isKnown = output.ETag, true
	if !k.hasBytes {
		return nil
	}
	if output, err = g.objects.Get(object.GetInput{Target: k.makeTarget(kindGet)}); err != nil {
		return err
	}
	defer output.Body.Close()
	var actual bytes.Buffer
	if _, err = output.Body.WriteTo(&actual); err == nil && !bytes.Equal(actual.Bytes(), g.contents[k.etag]) {
		g.reportViolation("after a rebuild, key=%v has wrong bytes", k.key)
	}
	return err
}

// changeKeys writes or deletes some of keys.
func (o *operator) changeKeys(keys []*rebuiltKey) {
	o.client.runTask(func() {
		for _, k := range keys {
			sim.DrawElement(o.world, k.putObject, k.putObject, k.deleteObject, func(*gateway) {})(o.client)
		}
	})
}

func (o *operator) checkKeys(keys []*rebuiltKey) (lastErr error) {
	o.client.runTask(func() {
		for _, k := range keys {
			if err := k.checkObject(o.client); err != nil {
				lastErr = fmt.Errorf("after a rebuild, read key=%v: %w", k.key, err)
			}
		}
	})
	return lastErr
}

// orderRebuilds is `ringstore partition rebuild --all`. It returns an error if there was a partition to rebuild.
func (o *operator) orderRebuilds() error {
	var partitions []admin.Partition
	o.admin.Run(progressTimeout, func() { partitions = admin.FindLostQuorums(o.admin.getEnvironment(), o.observer.report.Status) })
	for _, partition := range partitions {
		// A refused order is repeated at the next call.
		ordered := []controlapi.PartitionEpoch{{Partition: partition.ID, Epoch: partition.Epoch}}
		if o.administer(controlapi.AdminChange{OrderRebuild: &controlapi.RebuildRequest{Partitions: ordered, Reason: "test"}}) {
			o.Counts["rebuild.order"]++
		}
	}
	if len(partitions) > 0 {
		o.world.RunFor(10 * time.Second)
		return fmt.Errorf("partitions=%+v have lost their quorum", partitions)
	}
	return nil
}

// recoverLostQuorum erases voters of a partition while others are down, and rebuilds it. What clients write or
// read after that must stay when the others return.
func (o *operator) recoverLostQuorum() bool {
	o.healFaults()
	o.Stop()
	o.runUntil(progressTimeout, o.checkWorkersReturned)
	o.history.checkLinearizability()
	o.disks.isSuspended = true
	bucket := o.createBucket("rebuilt", nil)
	var keys []*rebuiltKey
	for index := range rebuiltKeyCount {
		keys = append(keys, &rebuiltKey{key: catalog.MakeObjectKey(bucket, fmt.Sprint("key-", index))})
	}
	// Restarts raise the ballot counters, as in any cluster that has been upgraded.
	for _, h := range o.drawHosts()[:1+o.world.Random.IntN(4)] {
		h.killNode()
		h.startNode()
		o.runUntil(progressTimeout, o.checkNodesAreActive)
		o.changeKeys(keys)
		o.world.RunFor(o.world.DrawDuration(4 * time.Second))
	}
	for _, k := range keys {
		k.isKnown, k.hasBytes = false, false
	}

	policy, silentCount := o.options.policy, sim.DrawElement(o.world, 0, 1, maxSilentCount, maxSilentCount)
	lostCount := sim.DrawElement(o.world, policy.QuorumSize(), policy.QuorumSize()+1, policy.VoterCount())
	voters := o.getMap().Rings[policy].Placement(0).Current[:policy.VoterCount()]
	var silent []*host
	for position, index := range o.world.Random.Perm(len(voters))[:lostCount] {
		if d := o.devices[voters[index]-1]; position < silentCount {
			d.owner.killNode()
			silent = append(silent, d.owner)
		} else {
			o.destroyDisk(d, nil)
			d.owner.startNode()
		}
	}
	o.world.RunFor(10 * time.Second)
	o.runUntil(repairTimeout, o.orderRebuilds)
	// A partition whose voters are silent may still be unavailable.
	_ = o.checkKeys(keys)
	o.changeKeys(keys)
	o.world.RunFor(o.world.DrawDuration(4 * time.Second))
	_ = o.checkKeys(keys)

	for _, h := range silent {
		h.startNode()
	}
	o.runUntil(progressTimeout, o.checkNodesAreActive)
	for _, h := range o.drawHosts()[:3] {
		o.world.RunFor(5 * time.Second)
		o.runUntil(progressTimeout, func() error { return o.checkKeys(keys) })
		// Another coordinator and another quorum must give the same answers.
		h.killNode()
		_ = o.checkKeys(keys)
		h.startNode()
		o.runUntil(progressTimeout, o.checkNodesAreActive)
	}
	return true
}
