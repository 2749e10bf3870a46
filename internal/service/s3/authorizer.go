package s3

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/transport/rpc"
)

var (
	errUnknownAccessKey = newError("InvalidAccessKeyId", "The access key does not exist.")
	errExpiredAccessKey = newError("InvalidAccessKeyId", "The access key has expired.")
	errTenantSuspended  = newError("AccountProblem", "The tenant is suspended.")
	errBucketDeleting   = newError(object.CodeServiceUnavailable, "A deletion of the bucket is in progress. Retry the request.")
	errAccessChanged    = newError(object.CodeServiceUnavailable, "The bucket's configuration changed during the request. Retry the request.")
)

// authorizer makes every decision on access to a bucket or object. It implements
// register.Authorizer, so that a catalog change applies to a request in progress, and
// object.VersionAuthorizer.
type authorizer struct {
	requester *requester
	action    access.Action
	// bucket is the entry under which start ran.
	bucket *catalog.Bucket
	key    string
	// entryETag is the condition of an entry of DeleteObjects, which stands for If-Match.
	entryETag string
	// isProvisional leaves the policy to a later decision that knows the request's document.
	isProvisional bool
	// isPrimary means that action is that of the request's operation, whose decision on a version is the request's last.
	isPrimary bool

	// extraActions holds the permissions that headers of the request require besides action.
	extraActions []access.Action
	needsVersion bool
	// comparisonReader, if set, authorizes the read of the version that a conditional write compares.
	comparisonReader *authorizer
	// copySource is set once a copy has opened its source.
	copySource *sourceAccess
	// comparedETag is the If-Match condition of a write on the current version, or "".
	comparedETag string
	// uploadHeaders, if set, replaces the request's uploadConditionHeaders with those of the upload that it continues.
	uploadHeaders map[string]access.Candidates
	// sharing holds the documents under which start ran.
	sharing     *sharing
	constraints writeConstraints
}

// start makes the first decision.
func (a *authorizer) start() error {
	sharing, err := a.requester.handler.getSharing(a.bucket)
	if err != nil {
		return err
	}
	a.sharing = sharing
	tenant := a.requester.tenant()
	a.needsVersion = sharing.DependsOnVersion(tenant, a.action) ||
		a.action.UsesVersion() && (tenant != a.bucket.Tenant || a.requester.isSubjectToPolicy(&sharing.Rules) && !a.mayListKey(&sharing.Rules))
	_, err = a.Authorize(a.requester.catalog)
	return err
}

// isDeferred reports whether start has left the decision to the request's document or to AuthorizeVersion.
func (a *authorizer) isDeferred() bool {
	return a.isProvisional && a.requester.credential.IsRestricted() || a.isDeferredByRules()
}

// isDeferredByRules is isDeferred without the prefixes of the access key, which leave it some permitted request.
func (a *authorizer) isDeferredByRules() bool {
	tenant := a.requester.tenant()
	return a.isProvisional && (a.requester.isSubjectToPolicy(&a.sharing.Rules) || tenant != a.bucket.Tenant) ||
		a.sharing.DependsOnVersion(tenant, a.action) ||
		a.needsVersion && a.checkRules(&a.sharing.Rules, nil) != nil
}

// getSharing avoids the Handler's cache unless the bucket has changed since start.
func (a *authorizer) getSharing(bucket *catalog.Bucket) (*sharing, error) {
	if a.sharing != nil && a.sharing.revision == bucket.Revision {
		return a.sharing, nil
	}
	return a.requester.handler.getSharing(bucket)
}

// finishProvisional makes the decision that waited for the request's document. Only AuthorizeVersion may follow it.
func (a *authorizer) finishProvisional() error {
	a.isProvisional = false
	if err := a.start(); err != nil || a.isDeferred() {
		return err
	}
	return a.requester.finishAuthorization()
}

func (a *authorizer) requireAction(action access.Action) error {
	if !slices.Contains(a.extraActions, action) {
		a.extraActions = append(a.extraActions, action)
	}
	_, err := a.Authorize(a.requester.catalog)
	return err
}

func (a *authorizer) makeTarget() object.Target {
	return object.Target{Bucket: a.bucket.ID, Name: a.key, Authorizer: a, Throttle: a.requester.throttle}
}

func (a *authorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	granted := m.MakeAccess(a.requester.tenant())
	if a.copySource != nil && a.copySource.reader.bucket.ID != a.bucket.ID && m.ClusterVersion.Permits(rpc.GateVersion6) {
		// This gateway may have missed a change of that bucket.
		granted.SourceBucket = a.copySource.reader.bucket.ID
	}
	return granted, a.checkCatalog(m)
}

func (a *authorizer) checkCatalog(m *catalog.Map) error {
	if err := a.requester.checkCredential(m); err != nil {
		return err
	}
	bucket := findEntry(m, a.bucket)
	switch {
	case bucket.IsFinished() && m.FindBucketByName(bucket.Name) != nil:
		// The name now belongs to a new bucket, which a retry reaches.
		return errAccessChanged
	case bucket.IsFinished() || bucket.State == catalog.BucketPurging:
		return newNoSuchBucketError(bucket.Name)
	case a.requester.hasOutdatedCORS(bucket), a.hasOutdatedEncryption(bucket):
		return errAccessChanged
	case a.action == access.PutObject && m.MasterKey != 0 && a.requester.catalog.MasterKey == 0:
		// The write may hold plaintext.
		return newError(object.CodeServiceUnavailable, "Encryption was enabled during the request. Retry the request.")
	}
	if err := a.checkKeyScope(bucket); err != nil {
		return err
	}
	sharing, err := a.getSharing(bucket)
	switch {
	case err != nil:
	case a.isProvisional && a.requester.isSubjectToPolicy(&sharing.Rules):
		if !sharing.MayAllow(new(a.makeRequest(nil))) {
			err = a.newDenial(a.action)
		}
	case !sharing.DependsOnVersion(a.requester.tenant(), a.action):
		err = a.checkRules(&sharing.Rules, nil)
		if err != nil && a.needsVersion && !a.action.IsWrite() && bucket.Revision == a.bucket.Revision && a.mayListKey(&sharing.Rules) {
			// AuthorizeVersion refuses the version, or lets the read report its absence.
			err = nil
		} else if err == nil && a.hasLostListing(sharing) {
			err = errAccessChanged
		}
	case bucket.Revision != a.bucket.Revision:
		// AuthorizeVersion decides under a.bucket.
		err = errAccessChanged
	}
	if err == nil && a.comparisonReader != nil {
		err = a.comparisonReader.checkCatalog(m)
	}
	if object.GetCode(err) == object.CodeAccessDenied {
		a.requester.denyingBucket.Store(bucket)
	}
	if err == nil && a.copySource != nil {
		err = a.copySource.checkCatalog(m)
	}
	if err != nil {
		return err
	}
	if bucket.State == catalog.BucketDeleting && a.action.IsWrite() {
		return errBucketDeleting
	}
	if err = a.constraints.checkCatalog(m, sharing); err != nil {
		a.requester.denyingBucket.Store(bucket)
	}
	return err
}

// checkKeyScope applies the restrictions of the access key, which never change.
func (a *authorizer) checkKeyScope(bucket *catalog.Bucket) error {
	if !a.requester.credential.IsRestricted() {
		return nil
	}
	operation := access.Operation{
		Bucket: bucket.ID, Key: a.key, HasKey: a.key != "",
		LiftsLegalHold: a.action == access.PutObjectLegalHold && a.requester.request.lock.LegalHold == object.LegalHoldOff,
	}
	if slices.Contains(a.requester.request.operation.parameters, "prefix") {
		operation.Key, operation.HasKey = a.requester.request.parameter("prefix"), true
	}
	for index, action := range append([]access.Action{a.action}, a.extraActions...) {
		operation.Action, operation.IsUpload = action, index > 0 && a.action == access.PutObject
		if !operation.IsInScope(a.requester.credential) {
			return newError(object.CodeAccessDenied, "The scope of the access key excludes this s3:%s on bucket=%q key=%q.",
				action, bucket.Name, operation.Key)
		}
	}
	if !a.requester.credential.IsAppendOnly || a.action != access.PutObject {
		return nil
	}
	configuration, err := a.requester.handler.objects.GetConfiguration(bucket)
	if err == nil && configuration.Versioning == object.VersioningSuspended {
		a.requester.denyingBucket.Store(bucket)
		return newError(object.CodeAccessDenied, "Versioning is suspended, so a write by an append-only key could replace a noncurrent version.")
	}
	return err
}

// IsAppendOnly implements object.AppendOnlyAuthorizer.
func (a *authorizer) IsAppendOnly() bool { return a.requester.credential.IsAppendOnly }

func (a *authorizer) NeedsVersion() bool { return a.needsVersion }

func (a *authorizer) AuthorizeVersion(version *object.Attributes) error {
	sharing, err := a.getSharing(a.bucket)
	if err != nil {
		return err
	}
	if version != nil {
		err = a.checkRules(&sharing.Rules, version)
	} else if !a.mayListKey(&sharing.Rules) {
		err = a.newDenial(a.action)
	}
	if err == nil && a.isPrimary {
		return a.requester.finishAuthorization()
	}
	return err
}

// mayRead reports whether the requester may also perform action on version, which it has just read.
func (a *authorizer) mayRead(action access.Action, version *object.Attributes) bool {
	other := authorizer{
		requester: a.requester, action: action, bucket: findEntry(a.requester.handler.catalog.Current(), a.bucket), key: a.key,
	}
	return other.AuthorizeVersion(version) == nil
}

// mayListKey reports whether the requester may learn that the key is absent.
func (a *authorizer) mayListKey(rules *access.Rules) bool {
	request := a.makeRequest(nil)
	findValue := request.FindValue
	request.Action, request.Key, request.FindValue = access.ListBucket, "", func(key access.Key) (string, bool) {
		if key.Name == "s3:prefix" {
			return a.key, true
		}
		return findValue(key)
	}
	return a.requester.evaluateRules(rules, &request)
}

// hasLostListing reports whether current hides an absent version that the request would report under a.sharing.
func (a *authorizer) hasLostListing(current *sharing) bool {
	return current != a.sharing && a.action.UsesVersion() && !a.mayListKey(&current.Rules) && a.mayListKey(&a.sharing.Rules)
}

// checkRules takes a nil version if it is unknown.
func (a *authorizer) checkRules(rules *access.Rules, version *object.Attributes) (err error) {
	if !a.requester.isSubjectToPolicy(rules) && rules.Owner == a.requester.tenant() {
		return nil
	}
	request := a.makeRequest(dereference(version).Tags)
	if request.VersionACL, err = access.DecodeACL(dereference(version).ACL, rules.Owner); err != nil {
		return err
	}
	for index, action := range append([]access.Action{a.action}, a.extraActions...) {
		request.Action, request.IsUpload = action, index > 0 && a.action == access.PutObject
		if !a.requester.evaluateRules(rules, &request) {
			return a.newDenial(action)
		}
	}
	if request.IsGrantedByACL {
		a.requester.isGrantedByACL.Store(true)
	}
	return a.checkUploadRules(rules)
}

func (a *authorizer) makeRequest(existingTags []object.Tag) access.Request {
	return access.Request{
		Action: a.action, Tenant: a.requester.tenant(), AccessKeyID: a.requester.credential.ID, BucketName: a.bucket.Name, Key: a.key,
		IsRootKey:   a.requester.isRootKey(),
		IsNewTenant: dereference(a.requester.catalog.FindTenant(a.requester.tenant())).CreationRevision > 0,
		Conditions:  &a.requester.conditions, CandidateValues: a.uploadHeaders,
		IsAddressUnknown: a.requester.request.isAddressUnknown(a.requester.handler.trustedProxies),
		FindValue: func(key access.Key) (string, bool) {
			if a.entryETag != "" && key.Name == "s3:if-match" {
				return a.entryETag, true
			}
			return a.requester.findConditionValue(key, existingTags)
		},
	}
}

func (a *authorizer) newDenial(action access.Action) error {
	if err := a.requester.evaluationErr.Load(); err != nil {
		return *err
	}
	a.requester.denyingBucket.Store(a.bucket)
	return newError(object.CodeAccessDenied, "The requester may not perform s3:%s on bucket=%q key=%q.", action, a.bucket.Name, a.key)
}

// tagCopyAuthorizer is the authorizer of the source of a copy that takes the source's tags. Those
// count as read by the requester, and as the tags of its request.
type tagCopyAuthorizer struct {
	*authorizer
	readAction access.Action
	// destination authorizes the write of the copy.
	destination *authorizer
}

func (a tagCopyAuthorizer) NeedsVersion() bool { return true }

func (a tagCopyAuthorizer) AuthorizeVersion(version *object.Attributes) error {
	if a.needsVersion {
		if err := a.authorizer.AuthorizeVersion(version); err != nil {
			return err
		}
	}
	a.requester.request.tags = dereference(version).Tags
	switch {
	case len(a.requester.request.tags) == 0:
		return nil
	case !a.mayRead(a.readAction, version):
		return a.newDenial(a.readAction)
	}
	return a.destination.requireAction(access.PutObjectTagging)
}

// parseBypass reports whether the request bypasses governance retention, and makes a require that permission.
func (a *authorizer) parseBypass() (bool, error) {
	bypasses, err := parseBoolean(a.requester.request.Headers, bypassHeader)
	if !bypasses {
		return false, err
	}
	return true, a.requireAction(access.BypassGovernance)
}
