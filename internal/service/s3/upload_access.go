package s3

import (
	"fmt"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// uploadAccess holds what the attributes of an upload add to the authorization of its completion.
type uploadAccess struct {
	actions []access.Action
	// creator has only the fields from which the condition keys of tags and locks are read.
	creator *requester
}

// listAttributeActions returns the actions that the tags and the lock of a new object require.
func listAttributeActions(attributes *object.Attributes) (actions []access.Action) {
	if len(attributes.Tags) > 0 {
		actions = append(actions, access.PutObjectTagging)
	}
	if attributes.Lock.Retention.Mode != object.NoRetention {
		actions = append(actions, access.PutObjectRetention)
	}
	if attributes.Lock.LegalHold != object.LegalHoldUnset {
		actions = append(actions, access.PutObjectLegalHold)
	}
	return actions
}

// newUploadAccess takes the decoded ACL of attributes.
func (a *authorizer) newUploadAccess(attributes *object.Attributes, acl access.ACL) *uploadAccess {
	upload := &uploadAccess{
		actions: append([]access.Action{access.PutObject}, listAttributeActions(attributes)...),
		creator: &requester{request: &request{tags: attributes.Tags, lock: attributes.Lock, startedAt: a.requester.request.startedAt}},
	}
	if acl.IsShared(a.bucket.Tenant) {
		upload.actions = append(upload.actions, access.PutObjectACL)
	}
	return upload
}

// listHeaderCandidates returns access.Request.CandidateValues for an upload of an earlier release that has stored only acl.
func listHeaderCandidates(acl access.ACL, owner catalog.TenantID) map[string]access.Candidates {
	cannedNames := acl.ListCannedNames(owner)
	isCanned := len(cannedNames) > 0
	candidates := map[string]access.Candidates{
		"s3:" + cannedACLHeader:    {Values: append(cannedNames, "")},
		"s3:" + storageClassHeader: {Values: append([]string{""}, acceptedStorageClasses...)},
	}
	for permission := access.Read; permission <= access.FullControl; permission++ {
		values := formatGrantHeaders(acl, permission)
		if isCanned {
			values = append(values, "")
		}
		candidates["s3:"+aclHeaders[permission]] = access.Candidates{Values: slices.Compact(values)}
	}
	return candidates
}

// formatGrantHeaders returns the header for the grants of permission in acl, with and without quotes and spaces after commas.
func formatGrantHeaders(acl access.ACL, permission access.Permission) (values []string) {
	var entries []string
	for _, grant := range acl {
		switch uri, isGroup := groupURIs[grant.Grantee]; {
		case grant.Permission != permission:
		case isGroup:
			entries = append(entries, fmt.Sprintf("uri=%q", uri))
		default:
			entries = append(entries, fmt.Sprintf(`id="%d"`, grant.Grantee))
		}
	}
	for _, separator := range []string{",", ", "} {
		quoted := strings.Join(entries, separator)
		values = append(values, quoted, strings.ReplaceAll(quoted, `"`, ""))
	}
	return values
}

// checkUploadRules evaluates rules with the condition values of the upload that the request completes, if there is one.
func (a *authorizer) checkUploadRules(rules *access.Rules) error {
	upload := a.constraints.upload
	if upload == nil {
		return nil
	}
	request := a.makeRequest(nil)
	request.FindValue = func(key access.Key) (string, bool) {
		if key.Name == access.RequestTagKey || strings.HasPrefix(key.Name, "s3:object-lock-") {
			return upload.creator.findConditionValue(key, nil)
		}
		return a.requester.findConditionValue(key, nil)
	}
	for _, action := range upload.actions {
		request.Action, request.IsUpload = action, action != access.PutObject
		if !a.requester.evaluateRules(rules, &request) {
			return a.newDenial(action)
		}
	}
	return nil
}

// uploadConditionHeaders lists the headers of CreateMultipartUpload that are condition keys, and whose text no other attribute holds.
var uploadConditionHeaders = append([]string{storageClassHeader, encryptionHeader, kmsKeyHeader, targetKeyHeaders.algorithm}, aclHeaders...)

// pendingUploadHeaders is access.Request.CandidateValues for a part or a completion whose upload has not been read yet.
var pendingUploadHeaders = func() map[string]access.Candidates {
	candidates := map[string]access.Candidates{}
	for _, name := range uploadConditionHeaders {
		candidates["s3:"+name] = access.Candidates{IsPending: true}
	}
	return candidates
}()

// AuthorizePart implements object.UploadAuthorizer. It makes the decision that pendingUploadHeaders has deferred.
func (a *authorizer) AuthorizePart(attributes *object.Attributes) error {
	if hasUploadHeaders(attributes) {
		a.uploadHeaders = readUploadHeaders(attributes)
	} else {
		acl, err := access.DecodeACL(attributes.ACL, a.bucket.Tenant)
		if err != nil {
			return err
		}
		a.uploadHeaders = listHeaderCandidates(acl, a.bucket.Tenant)
	}
	return a.checkCatalog(a.requester.handler.catalog.Current())
}

// addUploadHeaders stores the uploadConditionHeaders of the request in attributes, for the authorization of the parts and the completion.
func (r *requester) addUploadHeaders(attributes *object.Attributes) {
	for _, name := range uploadConditionHeaders {
		if value := r.request.header(name); value != "" {
			attributes.Headers = append(attributes.Headers, object.Header{Name: object.UploadHeaderPrefix + name, Value: value})
		}
	}
	// This entry distinguishes an upload without such headers from one of an earlier release.
	if !hasUploadHeaders(attributes) {
		attributes.Headers = append(attributes.Headers, object.Header{Name: object.UploadHeaderPrefix})
	}
}

func hasUploadHeaders(attributes *object.Attributes) bool {
	return slices.ContainsFunc(attributes.Headers, func(header object.Header) bool {
		return strings.HasPrefix(header.Name, object.UploadHeaderPrefix)
	})
}

// readUploadHeaders returns access.Request.CandidateValues with the one value of each header that addUploadHeaders has stored or omitted.
func readUploadHeaders(attributes *object.Attributes) map[string]access.Candidates {
	candidates := map[string]access.Candidates{}
	for _, name := range uploadConditionHeaders {
		var value string
		for _, header := range attributes.Headers {
			if header.Name == object.UploadHeaderPrefix+name {
				value = header.Value
			}
		}
		candidates["s3:"+name] = access.Candidates{Values: []string{value}}
	}
	return candidates
}
