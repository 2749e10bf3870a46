package s3

import (
	"cmp"
	"errors"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
)

// authorizeComparison requires the permission to read the version that a conditional write compares, because the result
// discloses its ETag, size or time. failsIfAbsent means that the write gets NoSuchKey without that version.
// The result is nil unless the permission depends on the version.
func (a *authorizer) authorizeComparison(versionID object.VersionID, failsIfAbsent bool) (*object.AccessCondition, error) {
	action := access.GetObject.ForVersion(string(versionID))
	reader := &authorizer{requester: a.requester, action: action, bucket: a.bucket, key: a.key, entryETag: a.entryETag}
	if err := reader.start(); err != nil {
		return nil, err
	}
	a.comparisonReader = reader
	if !a.sharing.DependsOnVersion(a.requester.tenant(), action) {
		return nil, a.requireAction(action)
	}
	output, err := a.requester.handler.objects.Head(object.GetInput{Target: reader.makeTarget(), VersionID: versionID})
	code := object.GetCode(err)
	isAbsent := code == object.CodeNoSuchKey && !failsIfAbsent || code == object.CodeNoSuchVersion || code == object.CodeMethodNotAllowed
	switch {
	case err != nil && !isAbsent:
		return nil, err
	case isAbsent:
		return &object.AccessCondition{}, nil
	}
	return &object.AccessCondition{Authorized: &object.Attributes{Tags: output.Tags, ACL: output.ACL}}, nil
}

// authorizeDeleteConditions exempts If-Match=*, as Amazon S3 does.
func (a *authorizer) authorizeDeleteConditions(input *object.DeleteInput) (err error) {
	conditions := &input.Conditions
	if (conditions.IfMatch == "" || conditions.IfMatch == "*") && conditions.IfMatchSize == nil && conditions.IfMatchLastModified == nil {
		return nil
	}
	if input.VersionID == "" {
		a.comparedETag = conditions.IfMatch
	}
	// With an AccessCondition, the coordinator can distinguish an absent key from a delete marker.
	conditions.Access, err = a.authorizeComparison(input.VersionID, false)
	return err
}

// parseAuthorizedConditions returns the conditions of an operation that creates an object.
func (u uploader) parseAuthorizedConditions() (object.WriteConditions, error) {
	conditions, err := u.requester.parseWriteConditions()
	if err == nil && conditions.IfMatch != "" {
		if u.requester.credential.IsAppendOnly {
			// After PreconditionFailed, a client would read the ETag again and repeat the write forever.
			return conditions, newError(object.CodeAccessDenied, "The access key is append-only, and a write with If-Match is an overwrite.")
		}
		u.target.authorizer.comparedETag = conditions.IfMatch
		conditions.Access, err = u.target.authorizer.authorizeComparison("", true)
	}
	return conditions, err
}

// repeatComparison replaces the failure of an AccessCondition with that of If-Match, if the requester may read the new version.
// It applies hideAbsence to any other failure of a request with If-Match.
func (a *authorizer) repeatComparison(err error) error {
	if a.comparedETag == "" {
		return err
	}
	if !object.IsAccessConditionFailure(err) {
		return a.hideAbsence(err)
	}
	_, readErr := a.requester.handler.objects.Head(object.GetInput{
		Target: a.comparisonReader.makeTarget(), Conditions: object.ReadConditions{IfMatch: a.comparedETag},
	})
	switch failure, found := errors.AsType[*object.Error](readErr); {
	case !found:
	case failure.Code == object.CodeNoSuchKey && failure.DeleteMarker != "" && a.action == access.DeleteObject:
		return newError(object.CodePreconditionFailed, "the condition If-Match does not hold")
	case failure.Code == object.CodeNoSuchKey || failure.Code == object.CodePreconditionFailed:
		return newError(failure.Code, "%s", failure.Message)
	}
	return err
}

// hideAbsence turns the NoSuchKey of a conditional write into a denial, unless the requester may list the key.
func (a *authorizer) hideAbsence(err error) error {
	if object.GetCode(err) != object.CodeNoSuchKey {
		return err
	}
	// A node that has refused the first attempt has advanced the catalog beyond a.sharing.
	current, sharingErr := a.getSharing(findEntry(a.requester.handler.catalog.Current(), a.bucket))
	if sharingErr == nil && !a.mayListKey(&current.Rules) {
		return a.newDenial(a.action)
	}
	return cmp.Or(sharingErr, err)
}
