package s3

import (
	"cmp"
	"slices"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
)

const (
	cannedACLHeader = "x-amz-acl"
	groupURIPrefix  = "http://acs.amazonaws.com/groups/global/"
)

// aclHeaders holds the header of each permission at the permission's index.
var aclHeaders = []string{
	0: cannedACLHeader, access.Read: "x-amz-grant-read", access.Write: "x-amz-grant-write", access.ReadACP: "x-amz-grant-read-acp",
	access.WriteACP: "x-amz-grant-write-acp", access.FullControl: "x-amz-grant-full-control",
}

var groupURIs = map[access.Grantee]string{
	access.AllUsers: groupURIPrefix + "AllUsers", access.AuthenticatedUsers: groupURIPrefix + "AuthenticatedUsers",
	access.LogDelivery: "http://acs.amazonaws.com/groups/s3/LogDelivery",
}

// parseGrantee takes the kind "id", "uri" or "emailAddress", in any letter case.
func (r *requester) parseGrantee(kind, name string) (access.Grantee, error) {
	switch strings.ToLower(kind) {
	case "emailaddress":
		return 0, newError("UnresolvableGrantByEmailAddress", "Tenants have no email addresses.")
	case "id":
		if id, isValid := parseSize(name); isValid && r.catalog.FindTenant(catalog.TenantID(id)) != nil {
			return access.Grantee(id), nil
		}
	case "uri":
		for group, uri := range groupURIs {
			if name == uri {
				return group, nil
			}
		}
	}
	return 0, newArgumentError("A grantee", name, "the ID of a tenant, or the URI of AllUsers, AuthenticatedUsers or LogDelivery")
}

// parseACLHeaders returns nil if the headers state no ACL.
func (r *requester) parseACLHeaders(owner catalog.TenantID) (acl access.ACL, err error) {
	for permission := access.Read; permission <= access.FullControl; permission++ {
		list, found := r.request.Headers.Find(aclHeaders[permission])
		if !found {
			continue
		}
		for entry := range strings.SplitSeq(list, ",") {
			kind, name, _ := strings.Cut(strings.TrimSpace(entry), "=")
			grantee, err := r.parseGrantee(kind, strings.Trim(name, `"`))
			if err != nil {
				return nil, err
			}
			acl = append(acl, access.Grant{Grantee: grantee, Permission: permission})
		}
	}
	name := r.request.header(cannedACLHeader)
	if name == "" {
		return acl, r.checkGrants(acl)
	}
	if acl != nil {
		return nil, newError(object.CodeInvalidRequest, "A request cannot have both a canned ACL and grant headers.")
	}
	acl, found := access.MakeCannedACL(name, owner)
	if !found {
		return nil, newArgumentError(cannedACLHeader, name,
			"private, public-read, public-read-write, authenticated-read, log-delivery-write or bucket-owner-*")
	}
	return acl, r.checkGrants(acl)
}

func (r *requester) checkGrants(acl access.ACL) error {
	if len(acl) > access.MaxGrants {
		return newError("MalformedACLError", "The ACL has %d grants, and the limit is %d.", len(acl), access.MaxGrants)
	}
	return nil
}

// parseACL returns the ACL of PutBucketAcl or PutObjectAcl, from the headers or from the document.
func (t *target) parseACL() (access.ACL, error) {
	acl, err := t.requester.parseACLHeaders(t.bucket.Tenant)
	switch hasDocument := len(t.request.document) > 0; {
	case err == nil && (acl != nil) == hasDocument:
		return nil, newError(object.CodeInvalidRequest, "The request must state an ACL either in its headers or in its body.")
	case err != nil || !hasDocument:
		return acl, err
	}
	root, err := s3xml.Parse(t.request.document, s3xml.ACLShape, "AccessControlPolicy")
	if err != nil {
		return nil, err
	}
	if owner := root.FindChild("Owner"); owner != nil && owner.GetToken("ID") != t.bucket.Tenant.String() {
		return nil, newError(object.CodeAccessDenied, "An ACL cannot change the owner.")
	}
	for _, grant := range root.FindChild("AccessControlList").FindChildren("Grant") {
		entry := grant.FindChild("Grantee")
		identifiers := append(append(entry.FindChildren("ID"), entry.FindChildren("URI")...), entry.FindChildren("EmailAddress")...)
		permission, found := access.ParsePermission(grant.GetToken("Permission"))
		if !found || len(identifiers) != 1 {
			return nil, newError("MalformedACLError", "A grant requires one grantee and a valid permission.")
		}
		grantee, err := t.requester.parseGrantee(identifiers[0].Name(), entry.GetToken(identifiers[0].Name()))
		if err != nil {
			return nil, err
		}
		acl = append(acl, access.Grant{Grantee: grantee, Permission: permission})
	}
	return acl, t.requester.checkGrants(acl)
}

// checkNewACL applies the object ownership and the public access block.
func (s *sharing) checkNewACL(acl access.ACL) error {
	if s.AreACLsDisabled {
		return newError("AccessControlListNotSupported", "The object ownership %s disables ACLs.", enforcedOwnership)
	}
	if s.Block.BlocksACLs && acl.IsPublic() {
		return newError(object.CodeAccessDenied, "The bucket's BlockPublicAcls setting refuses a public ACL.")
	}
	return nil
}

// checkACLSettings is checkNewACL for the documents of t.bucket, and records a refusal for confirmDenial.
func (t *target) checkACLSettings(current *sharing, acl access.ACL) error {
	err := current.checkNewACL(acl)
	if err != nil {
		t.requester.denyingBucket.Store(t.bucket)
	}
	return err
}

func acceptsSharedVersions(bucket *catalog.Bucket) bool {
	return string(bucket.Configurations[controlapi.SharedVersionsDocument]) == controlapi.ConfirmedContent
}

// prepareVersionACL returns the encoded acl once the bucket is ready for a version that has it.
func (t *target) prepareVersionACL(acl access.ACL) ([]byte, error) {
	current, err := t.requester.handler.getSharing(t.bucket)
	if err != nil {
		return nil, err
	}
	t.authorizer.constraints.acl, t.authorizer.constraints.setsACL = acl, true
	if err = t.checkACLSettings(current, acl); err == nil && !acceptsSharedVersions(t.bucket) && acl.IsShared(current.Owner) {
		// The rate limits precede every effect, so this one request of a bucket is charged before its remaining decisions.
		if err := t.requester.finishAuthorization(); err != nil {
			return nil, err
		}
		err = t.changeDocument(controlapi.SharedVersionsDocument, func(*object.Configuration) ([]byte, error) {
			return []byte(controlapi.PendingContent), nil
		})
		t.authorizer.bucket = t.bucket
		err = cmp.Or(err, t.authorizer.start())
	}
	return acl.Encode(current.Owner), err
}

// parseUploadACL returns the encoded ACL of a new object.
func (u uploader) parseUploadACL() ([]byte, error) {
	acl, err := u.requester.parseACLHeaders(u.target.bucket.Tenant)
	if err != nil || acl == nil || u.request.header(cannedACLHeader) == "bucket-owner-full-control" {
		return nil, err
	}
	if acl.IsShared(u.target.bucket.Tenant) {
		if err := u.target.authorizer.requireAction(access.PutObjectACL); err != nil {
			return nil, err
		}
	}
	return u.target.prepareVersionACL(acl)
}

func (h configurationHandler) putBucketACL() error {
	acl, err := h.target.parseACL()
	if err != nil {
		return err
	}
	return h.configureSharing(200, aclDocument, func(current *sharing) ([]byte, error) {
		return acl.Encode(current.Owner), h.target.checkACLSettings(current, acl)
	})
}

func (h objectHandler) putObjectACL() error {
	acl, aclErr := h.target.parseACL()
	// The read also completes an authorization that depends on the version, before the bucket changes.
	_, readErr := h.headVersion()
	if err := cmp.Or(readErr, aclErr); err != nil {
		return err
	}
	encoded, err := h.target.prepareVersionACL(acl)
	if err != nil {
		return err
	}
	versionID, err := h.objects.PutACL(h.target.makeObjectTarget(), object.VersionID(h.request.parameter("versionId")), encoded)
	if err != nil {
		return err
	}
	h.response.setHeader(versionIDHeader, string(versionID))
	return h.response.sendEmpty(200)
}

func (h configurationHandler) getBucketACL() error {
	return h.target.sendACL(h.response, h.target.bucket, h.target.bucket.Configurations[aclDocument])
}

func (h objectHandler) getObjectACL() error {
	output, err := h.headVersion()
	if err != nil {
		return err
	}
	h.response.setHeader(versionIDHeader, string(output.VersionID))
	// The read may have refreshed a stale catalog.
	return h.target.sendACL(h.response, findEntry(h.target.requester.handler.catalog.Current(), h.target.bucket), output.ACL)
}

// sendACL sends the grants that are in effect under the settings of bucket, as Amazon S3 does.
func (t *target) sendACL(r *response, bucket *catalog.Bucket, encoded []byte) error {
	const typeAttribute = ` xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	acl, err := access.DecodeACL(encoded, t.bucket.Tenant)
	if err != nil {
		return err
	}
	current, err := t.requester.handler.getSharing(bucket)
	switch {
	case err != nil:
		return err
	case current.AreACLsDisabled:
		acl = access.MakePrivateACL(current.Owner)
	case current.Block.IgnoresACLs:
		acl = slices.DeleteFunc(acl, func(grant access.Grant) bool { return grant.Grantee.IsPublic() })
	}
	slices.SortStableFunc(acl, func(a, b access.Grant) int { return cmp.Compare(a.Grantee, b.Grantee) })
	writer := s3xml.NewResultWriter("AccessControlPolicy")
	addTenant(writer, "Owner", t.owner())
	writer.OpenElement("AccessControlList")
	for _, grant := range acl {
		writer.OpenElement("Grant")
		if uri, isGroup := groupURIs[grant.Grantee]; isGroup {
			writer.OpenElementWithAttributes("Grantee", typeAttribute+`"Group"`)
			writer.AddText("URI", uri)
		} else {
			writer.OpenElementWithAttributes("Grantee", typeAttribute+`"CanonicalUser"`)
			writer.AddInteger("ID", int64(grant.Grantee))
			writer.AddOptionalText("DisplayName", dereference(t.requester.catalog.FindTenant(catalog.TenantID(grant.Grantee))).Name)
		}
		writer.CloseElement()
		writer.AddText("Permission", grant.Permission.String())
		writer.CloseElement()
	}
	return r.sendXML(200, writer)
}
