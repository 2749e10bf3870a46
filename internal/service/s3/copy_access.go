package s3

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// sourceAccess is the permitted read of the source of a copy. The copy commits only while the requester may repeat that read.
type sourceAccess struct {
	reader *authorizer
	// version holds the tags and the ACL that the source had at the read.
	version *object.Attributes
	// tagAction is empty unless the copy takes the source's tags.
	tagAction access.Action
}

// checkCatalog repeats the decision if the source's bucket has changed in m. The destination's authorizer checks the credential.
func (s *sourceAccess) checkCatalog(m *catalog.Map) error {
	reader := *s.reader
	reader.bucket = findEntry(m, s.reader.bucket)
	switch {
	case reader.bucket.Revision == s.reader.bucket.Revision:
		return nil
	case reader.bucket.IsFinished() || reader.bucket.State == catalog.BucketPurging:
		// A retry finds the bucket absent, or reaches a new one with its name.
		return errAccessChanged
	}
	if s.tagAction != "" && len(s.version.Tags) > 0 {
		reader.extraActions = []access.Action{s.tagAction}
	}
	current, err := reader.getSharing(reader.bucket)
	if err != nil {
		return err
	}
	return reader.checkRules(&current.Rules, s.version)
}
