package s3

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/http1"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

const httpTimeFormat = "Mon, 02 Jan 2006 15:04:05 GMT"

func formatHTTPTime(moment time.Time) string { return string(appendHTTPTime(nil, moment)) }

// appendHTTPTime appends moment in httpTimeFormat, which Time.AppendFormat would parse on every call.
func appendHTTPTime(text []byte, moment time.Time) []byte {
	appendPair := func(text []byte, value int, suffix string) []byte {
		return append(append(text, byte('0'+value/10), byte('0'+value%10)), suffix...)
	}
	moment = moment.UTC()
	year, month, day := moment.Date()
	hour, minute, second := moment.Clock()
	text = appendPair(append(append(text, moment.Weekday().String()[:3]...), ", "...), day, " ")
	text = strconv.AppendInt(append(append(text, month.String()[:3]...), ' '), int64(year), 10)
	return appendPair(appendPair(appendPair(append(text, ' '), hour, ":"), minute, ":"), second, " GMT")
}

func formatXMLTime(moment time.Time) string { return moment.UTC().Format(s3xml.TimeFormat) }

func quoteETag(etag string) string { return `"` + etag + `"` }

// parseSize accepts only decimal digits.
func parseSize(text string) (int64, bool) {
	size, err := strconv.ParseUint(text, 10, 63)
	return int64(size), err == nil
}

// parseOptionalSize returns nil if name is absent.
func parseOptionalSize(fields sigv4.Fields, name string) (*int64, error) {
	text, found := fields.Find(name)
	if !found {
		return nil, nil
	}
	size, isValid := parseSize(text)
	if !isValid {
		return nil, newArgumentError(name, text, "a non-negative integer")
	}
	return &size, nil
}

// parseCount returns defaultCount if name is absent or empty.
func parseCount(fields sigv4.Fields, name string, defaultCount int) (int, error) {
	text := fields.Get(name)
	if text == "" {
		return defaultCount, nil
	}
	count, isValid := parseSize(text)
	if !isValid || count > math.MaxInt32 {
		return 0, newArgumentError(name, text, "an integer from 0 to 2147483647")
	}
	return int(count), nil
}

// parseBoolean returns false if name is absent.
func parseBoolean(fields sigv4.Fields, name string) (bool, error) {
	text, found := fields.Find(name)
	isTrue := strings.EqualFold(text, "true")
	if found && !isTrue && !strings.EqualFold(text, "false") {
		return false, newArgumentError(name, text, "true or false")
	}
	return isTrue, nil
}

// parseRange returns nil unless text is exactly one well-formed byte range.
func parseRange(text string) *object.Range {
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !hasUnit || !hasDash {
		return nil
	}
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	if !isFirstValid || !isLastValid || first < 0 && last < 0 || last >= 0 && last < first {
		return nil
	}
	return &object.Range{First: first, Last: last}
}

// parseRangeBound returns -1 for an empty text. A bound beyond every object's size saturates.
func parseRangeBound(text string) (int64, bool) {
	if text == "" {
		return -1, true
	}
	if strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	bound, _ := strconv.ParseUint(text, 10, 62)
	return int64(bound), true
}

func (r *request) parseVersionID() (object.VersionID, error) {
	text, found := r.Query.Find("versionId")
	if found && text == "" {
		return "", newArgumentError("versionId", text, "a version ID")
	}
	return object.VersionID(text), nil
}

// parsePartNumber returns 0 if the parameter is absent and not required.
func (r *request) parsePartNumber(isRequired bool) (int, error) {
	text, found := r.Query.Find("partNumber")
	if !found && !isRequired {
		return 0, nil
	}
	number, isValid := parseSize(text)
	if !isValid || number < 1 || number > object.MaxPartNumber {
		return 0, newArgumentError("partNumber", text, "an integer from 1 to 10000")
	}
	return int(number), nil
}

// parseReadConditions ignores an invalid date, as RFC 9110 requires.
func (r *request) parseReadConditions(prefix string) object.ReadConditions {
	var conditions object.ReadConditions
	for _, header := range r.Headers {
		if name, found := strings.CutPrefix(header.Name, prefix); found {
			switch name {
			case "if-match":
				conditions.IfMatch = header.Value
			case "if-none-match":
				conditions.IfNoneMatch = header.Value
			case "if-modified-since":
				conditions.IfModifiedSince = http1.ParseTime(header.Value)
			case "if-unmodified-since":
				conditions.IfUnmodifiedSince = http1.ParseTime(header.Value)
			}
		}
	}
	return conditions
}

// checkCopyConditions refuses the conditions that parseReadConditions would drop, because a copy overwrites its destination.
func (r *request) checkCopyConditions() error {
	for _, header := range r.Headers {
		if strings.HasPrefix(header.Name, copySourceHeader+"-if-") &&
			(header.Value == "" || strings.HasSuffix(header.Name, "-since") && http1.ParseTime(header.Value).IsZero()) {
			return newArgumentError(header.Name, header.Value, "an ETag or an HTTP date")
		}
	}
	return nil
}

// parseWriteConditions refuses an empty condition, which would otherwise make the write unconditional.
func (r *requester) parseWriteConditions() (object.WriteConditions, error) {
	for _, name := range writeConditionHeaders {
		if value, found := r.request.Headers.Find(name); found && value == "" {
			return object.WriteConditions{}, newArgumentError(name, value, "an ETag or *")
		}
	}
	conditions := object.WriteConditions{IfMatch: r.request.header("if-match"), IfNoneMatch: r.request.header("if-none-match")}
	conditions.IsExplicit = conditions != object.WriteConditions{}
	if conditions.IfNoneMatch != "" && conditions.IfNoneMatch != "*" {
		// Any other value overwrites, and yet satisfies a policy that requires the header.
		return conditions, newError(codeNotImplemented, "If-None-Match is %.64q, and a write implements only *.", conditions.IfNoneMatch)
	}
	if r.credential.IsAppendOnly {
		conditions.IfNoneMatch = "*"
	}
	return conditions, nil
}

// explainImplicitCondition reports the failure of the condition that an append-only key adds as a denial.
func (r *requester) explainImplicitCondition(err error) error {
	isCondition := func(header sigv4.Field) bool {
		return strings.HasPrefix(header.Name, "if-") || strings.HasPrefix(header.Name, copySourceHeader+"-if-")
	}
	if r.credential.IsAppendOnly && object.GetCode(err) == object.CodePreconditionFailed &&
		!slices.ContainsFunc(r.request.Headers, isCondition) {
		return newError(object.CodeAccessDenied, "The access key is append-only, and key=%q exists.", r.request.key)
	}
	return err
}

// dereference returns the zero Value for nil.
func dereference[Value any](pointer *Value) (value Value) {
	if pointer != nil {
		value = *pointer
	}
	return value
}

func addTenant(w *s3xml.Writer, name string, tenant *catalog.Tenant) {
	w.OpenElement(name)
	w.AddInteger("ID", int64(tenant.ID))
	w.AddText("DisplayName", tenant.Name)
	w.CloseElement()
}
