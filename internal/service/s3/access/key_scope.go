package access

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// Operation is what the scope of an access key is compared with.
type Operation struct {
	Action Action
	Bucket catalog.BucketID
	// Key is the object's key, or the prefix of a listing. HasKey is false for any other operation.
	Key    string
	HasKey bool
	// IsUpload means that Action sets an attribute of the object that the request creates.
	IsUpload bool
	// LiftsLegalHold means that the request sets the legal hold of an existing version to OFF.
	LiftsLegalHold bool
}

// IsInScope reports whether the restrictions of key permit o. No policy or ACL widens them.
func (o *Operation) IsInScope(key *catalog.AccessKey) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(o.Key, prefix) }
	switch {
	case !key.CoversBucket(o.Bucket), o.HasKey && len(key.Prefixes) > 0 && !slices.ContainsFunc(key.Prefixes, hasPrefix):
		return false
	case !key.IsRestricted() || !o.Action.IsWrite():
		return true
	case key.IsReadOnly:
		return false
	case key.IsAppendOnly:
		return o.Action == PutObject || o.Action == AbortUpload || o.IsUpload
	case o.Action == BypassGovernance || o.LiftsLegalHold:
		return key.MayBypassLocks
	}
	return key.MayConfigure || isObjectAction(strings.ToLower(string(o.Action)))
}
