package seed

import (
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/tools/bench"
	"ringstore/internal/transport/rpc"
)

// objectTemplate is the outcome of a PUT to an absent key, at the creation time of its bucket. The objects of a bucket differ
// from it only in their nonce, MD5, blob and envelope.
type objectTemplate struct {
	value   machine.Value
	summary machine.Summary
	// result is the register.AppliedWrite.Result of the PUT.
	result []byte
}

func newObjectTemplate(m *catalog.Map, entry *catalog.Bucket, objectBytes int64) (_ *objectTemplate, err error) {
	now, put := time.UnixMilli(entry.CreatedAt), machine.PutCommand{Version: machine.Descriptor{Size: objectBytes}}
	for _, header := range bench.DatasetHeaders {
		put.Version.Attributes.Headers = append(put.Version.Attributes.Headers, machine.Header{Name: header[0], Value: header[1]})
	}
	outcome, err := new(machine.Machine).Apply(register.Input{
		Key: catalog.MakeObjectKey(entry.ID, "template"), Command: machine.Encode(&machine.Command{LocalTime: now.UnixMicro(), Put: &put}),
		Current: register.State{IsTombstone: true}, Map: m, ClusterTime: now, ReferenceTime: now, Caller: rpc.RoleGateway,
	})
	if err != nil {
		return nil, err
	}
	if outcome.Next == nil || len(entry.Configurations) > 0 {
		return nil, fmt.Errorf("bucket=%q must be active and have no configuration: state=%v", entry.Name, entry.State)
	}
	template := &objectTemplate{result: outcome.Result}
	if template.summary, err = machine.Summarize(*outcome.Next); err != nil {
		return nil, err
	}
	return template, template.value.DecodeState(outcome.Next)
}
