package s3

import (
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// CompleteAttributesHeader tells the other site of a replicated bucket that no policy has hidden a tag or a lock in the response.
const CompleteAttributesHeader = "x-ringstore-complete-attributes"

func (h readHandler) setCompleteAttributesHeader(version *object.Attributes) {
	a := &h.target.authorizer
	if h.target.bucket.Import.FindLink() != nil && h.requester.tenant() == h.target.bucket.Tenant &&
		(len(version.Tags) == 0 || a.mayRead(access.GetObjectTagging.ForVersion(h.request.parameter("versionId")), version)) &&
		(version.Lock.Retention.Mode == object.NoRetention || a.mayRead(access.GetObjectRetention, version)) &&
		(version.Lock.LegalHold == object.LegalHoldUnset || a.mayRead(access.GetObjectLegalHold, version)) {
		h.response.setHeader(CompleteAttributesHeader, "true")
	}
}
