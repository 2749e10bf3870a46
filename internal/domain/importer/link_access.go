package importer

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
)

// senderAuthorizer ends the writes of a message once its access key is revoked, or the policy under which a gateway has admitted it is replaced.
type senderAuthorizer struct{ request *changesRequest }

func (a senderAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	bucket := m.FindBucket(a.request.Bucket)
	// A Map without the key may also be older than its creation. The Sender repeats the message either way.
	if bucket == nil || bucket.Revision > a.request.BucketRevision || m.FindAccessKey(a.request.AccessKeyID) == nil ||
		m.FindTenant(bucket.Tenant).IsSuspended {
		return catalog.Access{}, machine.NewError(object.CodeImportFenced, "access_key=%q or its permission has changed", a.request.AccessKeyID)
	}
	return m.MakeAccess(bucket.Tenant), nil
}
