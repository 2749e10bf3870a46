package s3

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/service/s3/s3xml"
)

// The names of the documents in catalog.Bucket.Configurations that govern sharing. They are in S3's
// own formats, except aclDocument, which is the result of access.ACL.Encode, and see validatedPolicyPrefix.
const (
	aclDocument         = "acl"
	policyDocument      = "policy"
	corsDocument        = "cors"
	publicBlockDocument = "public-access-block"
	ownershipDocument   = "ownership"
)

const (
	maxCachedSharings  = 16384
	recentSharingCount = 1024
	enforcedOwnership  = "BucketOwnerEnforced"
	// validatedPolicyPrefix is format 2 of policyDocument: the text that follows has passed
	// access.Policy.Validate. Format 1 is the bare text.
	validatedPolicyPrefix = "\x02"
)

// sharing holds the decoded documents of one revision of a bucket. It is immutable.
type sharing struct {
	access.Rules
	corsRules []corsRule
	// logTarget is nil unless the bucket has a loggingDocument.
	logTarget *accesslog.Target
	bucket    catalog.BucketID
	revision  catalog.Revision
}

// getSharing takes no lock unless another bucket has used the same slot of h.recentSharings.
func (h *Handler) getSharing(bucket *catalog.Bucket) (*sharing, error) {
	slot := &h.recentSharings[bucket.ID%recentSharingCount]
	if recent := slot.Load(); recent != nil && recent.bucket == bucket.ID && recent.revision == bucket.Revision {
		return recent, nil
	}
	loaded, err := h.loadSharing(bucket)
	slot.Store(loaded)
	return loaded, err
}

func (h *Handler) loadSharing(bucket *catalog.Bucket) (*sharing, error) {
	if cached, found := h.sharings.Find(bucket.ID); found && cached.revision == bucket.Revision {
		return cached, nil
	}
	documents := bucket.Configurations
	decoded := &sharing{bucket: bucket.ID, revision: bucket.Revision, Rules: access.Rules{
		Owner: bucket.Tenant, AreACLsDisabled: documents[ownershipDocument] != nil,
		HasSharedVersions: documents[controlapi.SharedVersionsDocument] != nil,
	}}
	var errs [5]error
	decoded.ACL, errs[0] = access.DecodeACL(documents[aclDocument], bucket.Tenant)
	if document := documents[policyDocument]; document != nil {
		decoded.Policy, errs[1] = decodePolicy(document, bucket.Name)
	}
	if document := documents[publicBlockDocument]; document != nil {
		decoded.Block, errs[2] = parsePublicAccessBlock(document)
	}
	if document := documents[corsDocument]; document != nil {
		decoded.corsRules, errs[3] = decodeCORS(document)
	}
	if document := documents[loggingDocument]; document != nil {
		decoded.logTarget, _, errs[4] = parseLoggingDocument(document)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, newError(object.CodeInternalError, "decode the documents of bucket_id=%d: %v", bucket.ID, err)
	}
	h.sharings.Add(bucket.ID, decoded, 1)
	return decoded, nil
}

func decodePolicy(document []byte, bucketName string) (*access.Policy, error) {
	text, isValidated := bytes.CutPrefix(document, []byte(validatedPolicyPrefix))
	policy, err := access.ParsePolicy(text, bucketName, isConditionKey)
	if err != nil || isValidated {
		return policy, err
	}
	return policy.MakeFailClosed(), nil
}

// configureSharing is configureBucket for a document that depends on the other documents of this file.
func (h configurationHandler) configureSharing(status int, name string, encode func(*sharing) ([]byte, error)) error {
	return h.configureBucket(status, name, func(*object.Configuration) ([]byte, error) {
		current, err := h.requester.handler.getSharing(h.target.bucket)
		if err != nil {
			return nil, err
		}
		return encode(current)
	})
}

func (h configurationHandler) getBucketPolicy() error {
	document, found := h.target.bucket.Configurations[policyDocument]
	if !found {
		return newError("NoSuchBucketPolicy", "The bucket has no policy.")
	}
	document = bytes.TrimPrefix(document, []byte(validatedPolicyPrefix))
	h.response.setHeader("Content-Type", "application/json")
	h.response.setHeader("Content-Length", strconv.Itoa(len(document)))
	return h.response.send(200, document)
}

func (h configurationHandler) putBucketPolicy() error {
	var policy *access.Policy
	var err error
	validatePolicy := func() {
		if policy, err = access.ParsePolicy(h.request.document, h.request.bucketName, isConditionKey); err == nil {
			err = cmp.Or(policy.Validate(h.requester.principalExists), policy.ValidateDates(h.requester.catalog.ClusterVersion))
		}
	}
	h.requester.throttle.RunExclusively(validatePolicy)
	if policy != nil && err != nil {
		// A principal may be newer than the gateway's catalog.
		if err := h.requester.syncCatalog(); err != nil {
			return err
		}
		h.requester.throttle.RunExclusively(validatePolicy)
	}
	if err != nil {
		return newError("MalformedPolicy", "The policy is invalid: %v", err)
	}
	return h.configureSharing(204, policyDocument, func(current *sharing) ([]byte, error) {
		if current.Block.BlocksPolicy && policy.IsPublic() {
			return nil, newError(object.CodeAccessDenied, "The bucket's BlockPublicPolicy setting refuses a public policy.")
		}
		return append([]byte(validatedPolicyPrefix), h.request.document...), nil
	})
}

func (r *requester) principalExists(tenant catalog.TenantID, accessKeyID string) bool {
	if accessKeyID == "" {
		return r.catalog.FindTenant(tenant) != nil
	}
	key := r.catalog.FindAccessKey(accessKeyID)
	return key != nil && key.Tenant == tenant
}

func (h configurationHandler) getPolicyStatus() error {
	current, err := h.requester.handler.getSharing(h.target.bucket)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("PolicyStatus")
	writer.AddBoolean("IsPublic", current.Policy.IsPublic() || current.ACL.IsPublic() && !current.Block.IgnoresACLs)
	return h.response.sendXML(200, writer)
}

func parsePublicAccessBlock(document []byte) (access.PublicAccessBlock, error) {
	root, err := s3xml.Parse(document, s3xml.PublicBlockShape, "PublicAccessBlockConfiguration")
	if err != nil {
		return access.PublicAccessBlock{}, err
	}
	return access.PublicAccessBlock{
		BlocksACLs: root.GetBoolean("BlockPublicAcls"), BlocksPolicy: root.GetBoolean("BlockPublicPolicy"),
		IgnoresACLs: root.GetBoolean("IgnorePublicAcls"), RestrictsPolicy: root.GetBoolean("RestrictPublicBuckets"),
	}, nil
}

func (h configurationHandler) putPublicAccessBlock() error {
	block, err := parsePublicAccessBlock(h.request.document)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("PublicAccessBlockConfiguration")
	writer.AddBoolean("BlockPublicAcls", block.BlocksACLs)
	writer.AddBoolean("IgnorePublicAcls", block.IgnoresACLs)
	writer.AddBoolean("BlockPublicPolicy", block.BlocksPolicy)
	writer.AddBoolean("RestrictPublicBuckets", block.RestrictsPolicy)
	return h.storeDocument(200, publicBlockDocument, writer.Finish())
}

// encodeOwnership returns the ownershipDocument of a bucket of owner that has acl.
func encodeOwnership(ownership string, acl access.ACL, owner catalog.TenantID) ([]byte, error) {
	switch {
	case ownership == "ObjectWriter" || ownership == "BucketOwnerPreferred":
		return nil, newError(codeNotImplemented, "The object ownership %s is not implemented: a bucket's owner owns all of its objects.",
			ownership)
	case ownership != enforcedOwnership:
		return nil, newArgumentError("ObjectOwnership", ownership, enforcedOwnership)
	case acl.IsShared(owner):
		return nil, newError("InvalidBucketAclWithObjectOwnership", "%s requires a private bucket ACL.", enforcedOwnership)
	}
	writer := s3xml.NewResultWriter("OwnershipControls")
	writer.OpenElement("Rule")
	writer.AddText("ObjectOwnership", ownership)
	return writer.Finish(), nil
}

func (h configurationHandler) putOwnershipControls() error {
	root, err := s3xml.Parse(h.request.document, s3xml.OwnershipShape, "OwnershipControls")
	if err != nil {
		return err
	}
	ownership := root.FindChild("Rule").GetToken("ObjectOwnership")
	return h.configureSharing(200, ownershipDocument, func(current *sharing) ([]byte, error) {
		return encodeOwnership(ownership, current.ACL, current.Owner)
	})
}
