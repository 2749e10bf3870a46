package accesslog

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const redactedText = "XXXX"

// harmlessParameters holds the lowercase names of the parameters whose values may be logged. Any other can be a signature, a token or a
// key, because a presigned URL may carry every header as a parameter.
var harmlessParameters = []string{
	"versionid", "uploadid", "partnumber", "list-type", "prefix", "delimiter", "encoding-type", "marker", "key-marker", "version-id-marker",
	"upload-id-marker", "part-number-marker", "start-after", "fetch-owner", "max-keys", "max-uploads", "max-parts", "x-id",
	"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "awsaccesskeyid", "expires",
}

var (
	// parameterNamePattern is too short for a signature or a key.
	parameterNamePattern = regexp.MustCompile(`^[\w-]{0,48}$`)
	// These match a character after any number of percent-encodings.
	queryStartPattern = regexp.MustCompile(`(?i)[?#]|%(25)*(3F|23)`)
	assignmentPattern = regexp.MustCompile(`(?i)=|%(25)*3D`)
	// secretParameterPattern matches a parameter of each presigned URL, and of each URL with a token or a customer key.
	secretParameterPattern = regexp.MustCompile(`(?i)(signature|security-token|customer-key)(=|%(25)*3D)`)
)

func redactAfter(pattern *regexp.Regexp, text string) string {
	if match := pattern.FindStringIndex(text); match != nil {
		return text[:match[1]] + redactedText
	}
	return text
}

// RedactURL replaces the query and the fragment of text. It also takes a path or a key that has absorbed the query of a miscopied URL.
func RedactURL(text string) string { return redactAfter(queryStartPattern, text) }

// RedactValue replaces the parameters that a value has absorbed from a URL whose separators were miscopied.
func RedactValue(value string) string { return redactAfter(assignmentPattern, value) }

// RedactBucketName returns a valid name unchanged. An invalid one may have absorbed a query, with or without its question mark.
func RedactBucketName(name string) string { return RedactValue(RedactURL(name)) }

// RedactSecretURL returns the name of an object or a version unchanged, unless an application has passed a URL with a secret in its place.
func RedactSecretURL(name string) string {
	if !strings.ContainsAny(name, "=%") || !secretParameterPattern.MatchString(name) {
		return name
	}
	return RedactValue(RedactURL(name))
}

// redactReferer also removes a user and a password.
func redactReferer(referer string) string {
	if parsed, err := url.Parse(referer); err == nil && parsed.User != nil {
		parsed.User = nil
		referer = parsed.String()
	}
	return RedactURL(referer)
}

func redactQuery(rawQuery string) string {
	parameters := strings.Split(rawQuery, "&")
	for index, parameter := range parameters {
		rawName, value, hasValue := strings.Cut(parameter, "=")
		switch name, err := url.QueryUnescape(rawName); {
		case err != nil || !parameterNamePattern.MatchString(name):
			parameters[index] = redactedText
		case hasValue && slices.Contains(harmlessParameters, strings.ToLower(name)):
			parameters[index] = rawName + "=" + RedactValue(value)
		case value != "":
			parameters[index] = rawName + "=" + redactedText
		}
	}
	return strings.Join(parameters, "&")
}
