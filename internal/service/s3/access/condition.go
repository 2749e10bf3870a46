package access

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"ringstore/internal/cluster/catalog"
)

// The names of the condition keys that this package interprets.
const (
	ExistingTagKey = "s3:existingobjecttag"
	RequestTagKey  = "s3:requestobjecttag"
	SourceIPKey    = "aws:sourceip"
	AccountKey     = "aws:principalaccount"

	SourceARNKey     = "aws:sourcearn"
	SourceAccountKey = "aws:sourceaccount"
	IsServiceKey     = "aws:principalisawsservice"
)

// Key is a condition key. Name is lowercase, and Tag is set with ExistingTagKey and RequestTagKey.
type Key struct{ Name, Tag string }

// matcher reports whether the value of a key matches any value of a condition. It parses actual once.
type matcher func(actual string) bool

type operator struct {
	compile   func(expected []string) (matcher, error)
	isNegated bool
}

type condition struct {
	key       Key
	matches   matcher
	isNegated bool
	// isOptional is the suffix IfExists, and testsAbsence is the operator Null.
	isOptional, testsAbsence bool
	fixesRequester           bool
	// usesLogDelivery means that the operator or the key is unknown to a release without LogService.
	usesLogDelivery bool
	// accounts holds the tenants that a condition on AccountKey names.
	accounts []principal
	// dates holds the values of a Date operator.
	dates []string
}

func (c *condition) holds(request *Request, isDenial bool) bool {
	if request.IsAddressUnknown && c.key.Name == SourceIPKey {
		return isDenial
	}
	candidates, isAmbiguous := request.CandidateValues[c.key.Name]
	if !isAmbiguous {
		actual, found := request.FindValue(c.key)
		return c.holdsForValue(request, actual, found)
	}
	if candidates.IsPending {
		return !isDenial
	}
	if !isDenial {
		return !slices.ContainsFunc(candidates.Values, func(value string) bool { return !c.holdsForValue(request, value, value != "") })
	}
	return slices.ContainsFunc(candidates.Values, func(value string) bool { return c.holdsForValue(request, value, value != "") })
}

func (c *condition) holdsForValue(request *Request, actual string, found bool) bool {
	if c.testsAbsence {
		actual = strconv.FormatBool(!found)
	} else if !found {
		return c.isOptional || c.isNegated
	}
	return request.Conditions.matchValue(c, actual) != c.isNegated
}

var operators = func() map[string]operator {
	equals := compileString(func(expected, actual string) bool { return expected == actual })
	folds := compileString(strings.EqualFold)
	resembles := func(patterns []string) (matcher, error) { return compileWildcards(patterns).matches, nil }
	table := map[string]operator{
		"StringEquals": {equals, false}, "StringNotEquals": {equals, true},
		"StringEqualsIgnoreCase": {folds, false}, "StringNotEqualsIgnoreCase": {folds, true},
		"StringLike": {resembles, false}, "StringNotLike": {resembles, true},
		"ArnLike": {resembles, false}, "ArnNotLike": {resembles, true}, "ArnEquals": {resembles, false}, "ArnNotEquals": {resembles, true},
		"IpAddress": {compileNetwork, false}, "NotIpAddress": {compileNetwork, true},
		"Bool": {compileBoolean, false}, "Null": {compileBoolean, false},
	}
	parseNumber := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	for suffix, orders := range map[string][]int{
		"Equals": {0}, "NotEquals": {0}, "LessThan": {-1}, "LessThanEquals": {-1, 0}, "GreaterThan": {1}, "GreaterThanEquals": {0, 1},
	} {
		table["Numeric"+suffix] = operator{compileOrdered(parseNumber, parseNumber, "a decimal number", orders), suffix == "NotEquals"}
		table["Date"+suffix] = operator{compileOrdered(parsePolicyDate, parseRequestDate, expectedDateFormat, orders), suffix == "NotEquals"}
	}
	return table
}()

func compileString(compare func(expected, actual string) bool) func([]string) (matcher, error) {
	return func(values []string) (matcher, error) {
		return func(actual string) bool {
			return slices.ContainsFunc(values, func(expected string) bool { return compare(expected, actual) })
		}, nil
	}
}

func parseValues[Value any](texts []string, parse func(string) (Value, error), expectedFormat string) (values []Value, err error) {
	values = make([]Value, len(texts))
	for index, text := range texts {
		if values[index], err = parse(text); err != nil {
			return nil, fmt.Errorf("value=%.64q is not %s", text, expectedFormat)
		}
	}
	return values, nil
}

func compileBoolean(texts []string) (matcher, error) {
	values, err := parseValues(texts, strconv.ParseBool, "true or false")
	return func(actual string) bool {
		return slices.ContainsFunc(values, func(expected bool) bool { return actual == strconv.FormatBool(expected) })
	}, err
}

// compileOrdered matches if the comparison of the actual with the expected value is one of orders.
func compileOrdered[Value cmp.Ordered](
	parseExpected, parseActual func(string) (Value, error), expectedFormat string, orders []int,
) func([]string) (matcher, error) {
	return func(texts []string) (matcher, error) {
		values, err := parseValues(texts, parseExpected, expectedFormat)
		return func(actualText string) bool {
			actual, err := parseActual(actualText)
			return err == nil &&
				slices.ContainsFunc(values, func(expected Value) bool { return slices.Contains(orders, cmp.Compare(actual, expected)) })
		}, err
	}
}

func parseNetwork(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Prefix(address.BitLen())
	}
	return netip.ParsePrefix(text)
}

func compileNetwork(texts []string) (matcher, error) {
	networks, err := parseValues(texts, parseNetwork, "an IP address or a CIDR range")
	return func(actual string) bool {
		address, err := netip.ParseAddr(actual)
		address = address.Unmap().WithZone("")
		return err == nil && slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address) })
	}, err
}

// isPublicNetwork applies S3's thresholds: wider than /8 in IPv4, or than /32 in IPv6.
func isPublicNetwork(value any) bool {
	network, err := parseNetwork(fmt.Sprint(value))
	return err != nil || network.Bits() < network.Addr().BitLen()/4
}

func parseConditions(block map[string]map[string]list[any], isKnownKey func(string) bool) (conditions []condition, err error) {
	for operatorName, entries := range block {
		for keyText, values := range entries {
			name, tag, _ := strings.Cut(keyText, "/")
			key := Key{strings.ToLower(name), tag}
			isTagKey := key.Name == ExistingTagKey || key.Name == RequestTagKey
			if isTagKey != (tag != "") || !isTagKey && !isKnownKey(key.Name) {
				return nil, fmt.Errorf("condition key=%.128q is not implemented", keyText)
			}
			parsed, err := parseCondition(operatorName, key, values)
			if err != nil {
				return nil, fmt.Errorf("condition key=%.128q: %w", keyText, err)
			}
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}

func parseCondition(operatorName string, key Key, values []any) (condition, error) {
	baseName, isOptional := strings.CutSuffix(operatorName, "IfExists")
	selected, found := operators[baseName]
	if !found || operatorName == "NullIfExists" || len(values) == 0 {
		return condition{}, fmt.Errorf("operator=%.64q is not implemented or has no value", operatorName)
	}
	parsed := condition{key: key, isNegated: selected.isNegated, isOptional: isOptional, testsAbsence: baseName == "Null"}
	parsed.fixesRequester = operatorName == "StringEquals" && key.Name == AccountKey ||
		operatorName == "IpAddress" && key.Name == SourceIPKey && !slices.ContainsFunc(values, isPublicNetwork)
	parsed.usesLogDelivery = strings.HasPrefix(baseName, "Arn") || slices.Contains([]string{SourceARNKey, SourceAccountKey, IsServiceKey}, key.Name)
	var texts []string
	for _, value := range values {
		switch value.(type) {
		case string, bool, json.Number:
		default:
			return parsed, fmt.Errorf("a value has type=%T, expected a string, a number or a boolean", value)
		}
		texts = append(texts, fmt.Sprint(value))
		if id, err := strconv.ParseUint(fmt.Sprint(value), 10, 64); err == nil && key.Name == AccountKey {
			parsed.accounts = append(parsed.accounts, principal{tenant: catalog.TenantID(id)})
		}
	}
	if strings.HasPrefix(baseName, "Date") {
		parsed.dates = texts
	}
	var err error
	parsed.matches, err = selected.compile(texts)
	return parsed, err
}

// MatchWildcard reports whether text matches pattern, in which * stands for any text and ? for one
// character. It backtracks only to the last *, so its time is at most quadratic in len(text). A long text needs a wildcardSet.
func MatchWildcard(pattern, text string) bool {
	var retryPattern, retryText string
	canRetry := false
	for text != "" {
		switch {
		case pattern == "*":
			return true
		case pattern != "" && pattern[0] == '*':
			pattern = pattern[1:]
			retryPattern, retryText, canRetry = pattern, text, true
		case pattern != "" && pattern[0] == '?':
			pattern, text = pattern[1:], skipCharacter(text)
		case pattern != "" && pattern[0] == text[0]:
			pattern, text = pattern[1:], text[1:]
		case canRetry:
			retryText = skipCharacter(retryText)
			pattern, text = retryPattern, retryText
		default:
			return false
		}
	}
	return strings.Trim(pattern, "*") == ""
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}
