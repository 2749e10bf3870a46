package node

import (
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func (d *Dependencies) findNode() ring.NodeID { return d.Maps.Current().FindDevice(d.Disks[0].ID).Node }

// newBackgroundClients returns clients whose scans, inventories and transfers the nodes charge to class, and may defer.
// Their late replies then do not delay the hedges of d.Blobs and d.Records either.
func (d *Dependencies) newBackgroundClients(class rpc.Class) (*blob.Client, *register.Client) {
	environment := budget.WithClass(d.Environment, class)
	blobs := blob.NewClient(environment)
	blobs.LocalNode = d.Blobs.LocalNode
	return blobs, register.NewClient(environment, blobs)
}

// NewRepairServer returns the repair server of a node, with the node's budget.
func NewRepairServer(d Dependencies, replicas *register.Server) (*repair.Server, error) {
	meter := &budget.NodeMeter{
		Environment: d.Environment, Node: d.findNode(), CountClientRequests: replicas.CountClientRequests, MeasureUsage: d.MeasureUsage,
	}
	blobs, records := d.newBackgroundClients(budget.Repair)
	inspector := repair.NewInspector(d.Environment, records, blobs, d.Objects)
	return repair.NewServer(inspector, replicas, d.Disks, d.Controller, budget.New(d.Runtime, meter.MeasureLoad))
}
