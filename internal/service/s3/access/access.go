// Package access decides who may use a bucket, from its policy, its ACLs and its public access block.
// All its functions are pure.
package access

import (
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
)

// Anonymous is the tenant of a request without a signature.
const Anonymous catalog.TenantID = 0

// LogService is the principal that delivers the logs of buckets.
const LogService = "logging.s3.amazonaws.com"

// Request is one action on one bucket or object.
type Request struct {
	Tenant      catalog.TenantID
	AccessKeyID string
	// IsLogDelivery means that the requester is LogService, whose Tenant is Anonymous.
	IsLogDelivery bool
	// IsRootKey means that the access key is a root key of Tenant.
	IsRootKey bool
	// IsNewTenant means that Tenant was created after the last policy that was stored without Validate.
	IsNewTenant bool
	Action      Action
	// Key is empty for an action on the bucket.
	BucketName, Key string
	// IsUpload means that Action sets an attribute of the object that the request creates.
	IsUpload bool
	// VersionACL is the ACL of the version that Action reads or edits, if it is known.
	VersionACL ACL
	// FindValue returns the value of a condition key.
	FindValue func(key Key) (string, bool)
	// CandidateValues overrides FindValue for the key names whose value is only known to be one of several.
	CandidateValues map[string]Candidates
	// IsAddressUnknown makes every condition on SourceIPKey hold in a Deny, and none in an Allow.
	IsAddressUnknown bool
	// Conditions may be nil.
	Conditions *ConditionCache
	// IsGrantedByACL is set by Rules.Allows if only an ACL permits the request.
	IsGrantedByACL bool
}

// Candidates holds the possible values of a condition key. A condition of an Allow must hold for all, and one of a Deny for any.
type Candidates struct {
	// Values has "" for an absent key.
	Values []string
	// IsPending leaves the key to a later decision: every condition of an Allow holds, and none of a Deny.
	IsPending bool
}

// PublicAccessBlock is S3's configuration of the same name.
type PublicAccessBlock struct {
	// BlocksACLs and BlocksPolicy refuse new public ACLs and policies.
	BlocksACLs, BlocksPolicy bool
	// IgnoresACLs voids grants to public groups. RestrictsPolicy lets a public policy allow nothing, except to LogService.
	IgnoresACLs, RestrictsPolicy bool
}

// Rules holds all that governs access to one bucket.
type Rules struct {
	Owner catalog.TenantID
	// Policy may be nil.
	Policy *Policy
	ACL    ACL
	Block  PublicAccessBlock
	// AreACLsDisabled is the object ownership BucketOwnerEnforced.
	AreACLsDisabled bool
	// HasSharedVersions means that the ACL of some version may have a grant to anyone but Owner.
	HasSharedVersions bool
}

// Allows reports whether request is permitted. A denial in the policy overrides every grant, except
// that a root key of the owner can always read, replace and delete the policy. Another key that a
// denial covers changes the policy only if the policy allows that.
func (r *Rules) Allows(request *Request) bool {
	isOwner := request.Tenant == r.Owner
	if r.Policy != nil {
		isPolicyAction := strings.HasSuffix(string(request.Action), "BucketPolicy")
		isAllowed, isDenied := r.Policy.evaluate(request)
		if isDenied {
			return isOwner && request.IsRootKey && isPolicyAction
		}
		if isAllowed && (!r.Block.RestrictsPolicy || request.IsLogDelivery || !r.Policy.IsPublic()) {
			return true
		}
		if isPolicyAction && request.Action.IsWrite() && !request.IsRootKey && r.Policy.restrictsRequester(request) {
			return false
		}
	}
	if isOwner {
		return true
	}
	isGranted := r.isGrantedByACL(request)
	request.IsGrantedByACL = request.IsGrantedByACL || isGranted
	return isGranted
}

// Denies reports whether a denial in the policy covers request, so that no grant can permit it.
func (r *Rules) Denies(request *Request) (isDenied bool) {
	if r.Policy != nil {
		_, isDenied = r.Policy.evaluate(request)
	}
	return isDenied
}

func (r *Rules) isGrantedByACL(request *Request) bool {
	if request.IsUpload {
		return (request.Action == PutObjectACL || request.Action == PutObjectTagging) && r.isGranted(r.ACL, request, Write)
	}
	return r.isGranted(r.ACL, request, bucketPermissions[request.Action]) ||
		r.isGranted(request.VersionACL, request, versionPermissions[request.Action])
}

// MayAllow reports whether Allows can hold for the requester and the action of request, or its form for a version, with any
// key and any values of the condition keys. No version's ACL may be able to grant that action.
func (r *Rules) MayAllow(request *Request) bool {
	action, versionAction := strings.ToLower(string(request.Action)), strings.ToLower(string(request.Action.ForVersion("any")))
	return request.Tenant == r.Owner || r.isGranted(r.ACL, request, bucketPermissions[request.Action]) ||
		r.Policy != nil && slices.ContainsFunc(r.Policy.statements, func(s statement) bool {
			return !s.isDenial && s.coversRequester(request) && (s.actions.matches(action) || s.actions.matches(versionAction))
		})
}

func (r *Rules) isGranted(acl ACL, request *Request, required Permission) bool {
	return required != noPermission && !r.AreACLsDisabled && slices.ContainsFunc(acl, func(grant Grant) bool {
		return (grant.Permission == required || grant.Permission == FullControl) &&
			grant.Grantee.includes(request) && (!grant.Grantee.IsPublic() || !r.Block.IgnoresACLs)
	})
}

// UsesVersion reports whether a reads or edits an existing version.
func (a Action) UsesVersion() bool {
	_, found := versionPermissions[a]
	return found
}

// DependsOnVersion reports whether the tags or the ACL of a version can change the result of Allows.
func (r *Rules) DependsOnVersion(tenant catalog.TenantID, action Action) bool {
	return r.Policy != nil && r.Policy.usesExistingTags && action.UsesVersion() ||
		tenant != r.Owner && r.HasSharedVersions && !r.AreACLsDisabled && versionPermissions[action] != noPermission
}
