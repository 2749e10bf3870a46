package removal

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// releaseAnchors removes the anchors whose blobs are garbage for their objects. It judges an anchor as it would a replica with the
// same origin on the first primary of the object's partition, so the same fences, breakers and rules for rebuilds apply.
func (r *removal) releaseAnchors() error {
	inspections := r.inspectAnchors()
	sched.ForEach(r.Runtime, len(inspections), evidenceConcurrency, func(index int) {
		inspections[index].classifyCandidates(inspections[index].candidates)
	})
	r.raiseAllFences(inspections)
	var batches []versionBatch
	for _, i := range inspections {
		for _, c := range i.selectCandidates(findingRemove) {
			released := object.Removal{Kind: object.ReleaseAnchor, Key: catalog.MakeAnchorKey(c.Owner, c.ID)}
			batches = addToBatch(batches, released, controlapi.RemovalRedundant)
			if c.reason == ReasonAbandoned && c.anchor.Origin.Class == blob.Streamed {
				r.abandonedAnchors = append(r.abandonedAnchors, released.Key)
			}
		}
		for _, c := range slices.Concat(i.selectCandidates(findingUnknown), i.selectCandidates(findingNeedsFence)) {
			r.failedBuckets[c.Owner.Bucket()] = false
		}
	}
	r.executeBatches(batches)
	return nil
}

// inspectAnchors reads the anchors before the records of their objects, as object.References.Classify requires.
func (r *removal) inspectAnchors() (inspections []*inspection) {
	var keys []catalog.Key
	for _, planned := range r.request.Plan.Versions {
		if err := r.checkAnchorKey(planned.Key); err != nil {
			r.recordRefusal(Entry{Key: planned.Key}, err)
		} else {
			keys = append(keys, planned.Key)
		}
	}
	slices.Sort(keys)
	anchors, errs := make([]object.Anchor, len(keys)), make([]error, len(keys))
	sched.ForEach(r.Runtime, len(keys), commitConcurrency, func(index int) {
		read, err := r.Records.Read(keys[index], register.ReadOptions{})
		errs[index] = err
		if read.Record.IsLive() {
			anchors[index], errs[index] = object.DecodeAnchor(read.Record)
		}
	})
	r.addToResult(0, len(keys)*jobs.ReadCost)
	byPartition := map[ring.PartitionID]*inspection{}
	for index, key := range keys {
		if errs[index] != nil {
			r.failedBuckets[key.Bucket()] = false
		}
		if errs[index] != nil || anchors[index].Blob.ID != key.AnchoredBlobID() {
			continue
		}
		placement, _ := r.m.Locate(key.ObjectKey())
		i := byPartition[placement.Partition]
		if i == nil {
			i = &inspection{removal: r, placement: placement, holder: placement.BlobPrimaries()[0]}
			byPartition[placement.Partition], inspections = i, append(inspections, i)
		}
		i.candidates = append(i.candidates, makeAnchorCandidate(key, &anchors[index]))
	}
	return inspections
}

func makeAnchorCandidate(key catalog.Key, anchor *object.Anchor) *candidate {
	name := blob.Name{Owner: key.ObjectKey(), ID: anchor.Blob.ID}
	return &candidate{Name: name, headers: []blob.Header{{ID: name.ID, Origin: anchor.Origin}}, anchor: anchor}
}

func (r *removal) checkAnchorKey(key catalog.Key) error {
	if key.Kind() != catalog.KindAnchor {
		return rpc.Errorf(rpc.CodeInvalid, "key=%v is not an anchor key", key)
	}
	return r.checkPartitionsAreStable(key, key.ObjectKey())
}

// checkPartitionsAreStable refuses a key that is malformed, or whose partition is moving.
func (r *removal) checkPartitionsAreStable(keys ...catalog.Key) error {
	for _, key := range keys {
		placement, err := r.m.Locate(key)
		if err != nil {
			return err
		}
		if err := checkNotJoint(placement); err != nil {
			r.failedBuckets[key.Bucket()] = false
			return err
		}
	}
	return nil
}

// isRetired reports whether a coordinator has named the blob of c, or the multipart version into which a transition has copied it.
func (r *removal) isRetired(c *candidate) bool {
	_, isRetired := r.retired[c.ID]
	if !isRetired && c.anchor != nil && c.anchor.CompletedUpload != nil {
		_, isRetired = r.retired[blob.ID(*c.anchor.CompletedUpload)]
	}
	return isRetired
}
