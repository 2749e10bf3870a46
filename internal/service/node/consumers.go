package node

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/stream"
	"ringstore/internal/service/notification"
	"ringstore/internal/service/s3source"
)

// openConsumer is the stream.ConsumerOpener of a node.
func (c *clients) openConsumer(target *catalog.Target) (stream.Consumer, error) {
	if target.LinkedBucket == 0 {
		return notification.NewOpener(c.keys.OpenSecret)(target)
	}
	peer, err := s3source.OpenCredential(target.Credential, c.keys.OpenSecret)
	return &importer.Sender{
		Peer: peer, Runtime: c.connection.Environment.Runtime, Objects: c.Objects, Bucket: target.LinkedBucket, Controller: c.connection.Client,
	}, err
}
