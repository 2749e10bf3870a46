package s3

import (
	"slices"
	"strings"

	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/sigv4"
)

var (
	// objectSelectors and bucketSelectors are the query parameters of the S3 model that select an operation or its target.
	objectSelectors = strings.Fields(`
		acl annotation attributes encryption legal-hold partNumber renameObject restore retention select tagging torrent
		uploadId uploads versionId`)
	bucketSelectors = strings.Fields(`
		abac accelerate analytics cors delete intelligent-tiering inventory lifecycle list-type location logging
		metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable metrics notification
		object-lock ownershipControls policy policyStatus publicAccessBlock replication requestPayment session usage versioning
		versions website site-changes`)
	allSelectors = slices.Concat(objectSelectors, bucketSelectors)

	// unimplementedHeaderPrefixes belong to features of S3 that an operation lacks unless it lists the header.
	unimplementedHeaderPrefixes = []string{
		"x-amz-server-side-encryption", "x-amz-copy-source-server-side-encryption", "x-amz-website-redirect-location",
		"x-amz-write-offset-bytes", "x-amz-mfa", "x-amz-rename-source", "x-amz-object-lock-event-hold",
		"x-amz-checksum-md5", "x-amz-checksum-sha512", "x-amz-checksum-xxhash",
	}
	// writeRestrictionPrefixes belong to headers that make a write conditional or partial.
	writeRestrictionPrefixes = []string{"if-", "x-amz-if-", "x-amz-object-if-", "range", "content-range"}
)

// filterRequest refuses the parameters and headers that o cannot honor and that are unsafe to ignore. It removes
// the others that o does not list, so that no policy condition sees a value which has no effect.
func (o *operation) filterRequest(request *sigv4.Request) (err error) {
	if request.Query, err = filterFields(request.Query, o.checkParameter); err == nil {
		request.Headers, err = filterFields(request.Headers, o.checkHeader)
	}
	return err
}

// filterFields compacts fields in place. check receives the fields that were kept before field.
func filterFields(fields sigv4.Fields, check func(field sigv4.Field, kept sigv4.Fields) (bool, error)) (sigv4.Fields, error) {
	kept := fields[:0]
	for _, field := range fields {
		isKept, err := check(field, kept)
		if err != nil {
			return fields, err
		}
		if isKept {
			kept = append(kept, field)
		}
	}
	return kept, nil
}

func (o *operation) isWrite() bool { return o.method != "GET" && o.method != "HEAD" }

func (o *operation) checkParameter(parameter sigv4.Field, kept sigv4.Fields) (isKept bool, err error) {
	name := parameter.Name
	switch {
	case name == "":
		return false, nil
	case kept.Has(name):
		return false, newError(object.CodeInvalidArgument, "The query parameter %.64q is repeated.", name)
	case name == o.subresource, slices.Contains(o.parameters, name), sigv4.IsSignatureParameter(name), sigv4.IsHeaderParameter(name):
		return true, nil
	case o.selectsOtherOperation(parameter):
		return false, newError(codeNotImplemented, "The subresource %.64q is not implemented for this %s request.", name, o.method)
	case o.subresource == "usage" && parameter.Value != "" && !strings.HasPrefix(strings.ToLower(name), "x-"):
		// The client would take the totals for those of its filter.
		return false, newError(object.CodeInvalidArgument, "The usage covers whole buckets, so the query parameter %.64q is not supported.", name)
	}
	return false, nil
}

// selectsOtherOperation takes a parameter that o does not list. A write that ignored a misspelled selector, or a subresource
// that is newer than the lists, would overwrite or delete its target. A subresource has no value.
func (o *operation) selectsOtherOperation(parameter sigv4.Field) bool {
	switch {
	case o.isWrite():
		return parameter.Value == "" && !strings.HasPrefix(parameter.Name, "x-") ||
			slices.ContainsFunc(allSelectors, func(name string) bool { return strings.EqualFold(name, parameter.Name) })
	case o.resource == objectResource:
		return slices.Contains(objectSelectors, parameter.Name)
	}
	return slices.Contains(allSelectors, parameter.Name)
}

// isSignificantHeader reports whether the header name can change the meaning of a request.
func isSignificantHeader(name string) bool {
	return strings.HasPrefix(name, "x-amz-") || strings.HasPrefix(name, "if-") ||
		name == "range" || name == "content-range" || name == "content-md5"
}

func (o *operation) checkHeader(header sigv4.Field, kept sigv4.Fields) (isKept bool, err error) {
	name := header.Name
	switch {
	case !isSignificantHeader(name):
		return true, nil
	case strings.HasPrefix(name, metadataPrefix):
		return slices.Contains(o.headers, metadataPrefix), nil
	case name != "x-amz-object-attributes" && kept.Has(name):
		return false, newError(object.CodeInvalidArgument, "The header %.64q is repeated.", name)
	case slices.Contains(commonHeaders, name), slices.Contains(o.headers, name):
		return true, nil
	case slices.Contains(payloadHeaders, name):
		return o.streamsBody || o.maxDocumentSize > 0, nil
	case name == sessionTokenHeader && header.Value != "":
		// applySession has removed the token of temporary credentials.
		return false, errInvalidToken
	case name == encryptionHeader:
		return false, newError(object.CodeInvalidArgument, "The header %s does not apply to %s.", name, o.name)
	case o.isUnsafeToIgnore(header):
		return false, newError(codeNotImplemented, "The header %.64q is not implemented for %s.", name, o.name)
	}
	return false, nil
}

// isUnsafeToIgnore takes a header that o does not list.
func (o *operation) isUnsafeToIgnore(header sigv4.Field) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(header.Name, prefix) }
	return slices.ContainsFunc(unimplementedHeaderPrefixes, hasPrefix) ||
		o.isWrite() && slices.ContainsFunc(writeRestrictionPrefixes, hasPrefix) ||
		(o.isCopy || o.streamsBody) && hasPrefix(copySourceHeader) ||
		header.Name == "x-amz-bucket-namespace" && header.Value != "global"
}
