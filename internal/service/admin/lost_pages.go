package admin

import (
	"context"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/removal"
	"ringstore/internal/transport/rpc"
)

// LostPages holds the pages of one key that a node has found lost.
type LostPages struct {
	Pages []removal.LostPage `json:"pages"`

	key  catalog.Key
	node removal.Client
}

// FindLostPages changes nothing.
func (c *Client) FindLostPages(ctx context.Context, bucketName, name string) (*LostPages, error) {
	connection, err := c.connectForQuery(ctx)
	if err != nil {
		return nil, err
	}
	m := connection.Environment.Maps.Current()
	bucket, err := FindBucket(m, bucketName)
	if err != nil {
		return nil, err
	}
	lost := &LostPages{key: catalog.MakeObjectKey(bucket.ID, name)}
	placement, err := m.Locate(lost.key)
	if err != nil {
		return nil, err
	}
	for _, device := range placement.Current {
		if connection.Environment.IsReachable(m, device) {
			lost.node = removal.Client{Environment: connection.Environment, Node: m.FindDevice(device).Node}
			lost.Pages, err = lost.node.ListLostPages(lost.key)
			return lost, err
		}
	}
	return nil, rpc.Errorf(rpc.CodeUnavailable, "no device of partition=%v is reachable", placement.Partition)
}

// AcceptLoss removes the pages from their key, if they are still lost.
func (l *LostPages) AcceptLoss() error { return l.node.DropLostPages(l.key, l.Pages) }
