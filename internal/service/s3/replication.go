package s3

import (
	"slices"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/accesslog"
)

// replicateChanges takes a message of the other site of a replicated bucket. An empty one asks for the identity of the bucket.
func (c *call) replicateChanges() error {
	// The body may have been slow, and no node tells this gateway that its catalog is outdated.
	if err := c.requester.confirmCatalog(c.target.bucket); err != nil {
		return err
	}
	if err := c.target.authorize(); err != nil {
		return err
	}
	if len(c.request.document) == 0 {
		return c.sendBytes([]byte(c.requester.catalog.FormatBucketIdentity(c.target.bucket.ID)))
	}
	if c.target.bucket.Import.FindLink() == nil {
		return newError(object.CodeInvalidBucketState, "The bucket is not replicated.")
	}
	isReplica := c.target.bucket.Import.IsReplica()
	reply, err := importer.ApplyPermittedChanges(c.request.document, isReplica, c.checkReplicationAction, func(message []byte) ([]byte, error) {
		return c.handler.applyChanges(c.target.bucket, c.requester.credential.ID, message)
	})
	if err != nil {
		return err
	}
	c.hasOnlyLogChanges = c.target.bucket.Configurations[loggingDocument] != nil && namesOnlyLogKeys(c.request.document)
	return c.sendBytes(reply)
}

// checkReplicationAction is an importer.ActionCheck. The nodes refuse the message once c.target.bucket has changed.
func (c *call) checkReplicationAction(name, action string) error {
	a := authorizer{
		requester: &c.requester, action: access.Action(action), bucket: c.target.bucket, key: name, sharing: c.target.authorizer.sharing,
	}
	return a.checkCatalog(c.requester.catalog)
}

// namesOnlyLogKeys takes an encoded importer.Changes.
func namesOnlyLogKeys(message []byte) bool {
	var changes importer.Changes
	_, err := changes.UnmarshalMsg(message)
	isOtherKey := func(key importer.KeyChanges) bool { return !accesslog.IsLogKey(key.Name) }
	return err == nil && len(changes.Keys) > 0 && !slices.ContainsFunc(changes.Keys, isOtherKey)
}

func (c *call) sendBytes(body []byte) error {
	c.response.setIntegerHeader("Content-Length", int64(len(body)))
	return c.response.send(200, body)
}
