package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"strings"
	"time"

	"ringstore/internal/domain/object"
)

// formCondition is an operator with two operands: a field and a value, or the bounds of the file's size.
type formCondition [3]string

// formOperand decodes a JSON string or number.
type formOperand string

func (o *formOperand) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(o))
	}
	return json.Unmarshal(data, (*json.Number)(o))
}

func newFormPolicyError(reason string) error {
	return newError("InvalidPolicyDocument", "The form's policy is invalid: %s.", reason)
}

func parseFormPolicy(encoded string) (expiration time.Time, conditions []formCondition, err error) {
	var members map[string]json.RawMessage
	var entries []json.RawMessage
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(text, &members) != nil || len(members) != 2 ||
		json.Unmarshal(members["expiration"], &expiration) != nil || json.Unmarshal(members["conditions"], &entries) != nil {
		return expiration, nil, newFormPolicyError("expected the base64 form of a JSON object with expiration and conditions")
	}
	for _, entry := range entries {
		var operands []formOperand
		var exactValues map[string]formOperand
		switch {
		case json.Unmarshal(entry, &operands) == nil && len(operands) == len(formCondition{}):
			conditions = append(conditions, formCondition{strings.ToLower(string(operands[0])), string(operands[1]), string(operands[2])})
		case json.Unmarshal(entry, &exactValues) == nil && len(exactValues) == 1:
			for name, value := range exactValues {
				conditions = append(conditions, formCondition{"eq", "$" + name, string(value)})
			}
		default:
			return expiration, nil, newFormPolicyError("a condition must be an object with one member or an array of three elements")
		}
	}
	return expiration, conditions, nil
}

// checkFormPolicy requires every condition to hold and every field to have a condition.
func (r *request) checkFormPolicy(encoded string) error {
	expiration, conditions, err := parseFormPolicy(encoded)
	if err != nil {
		return err
	}
	if r.startedAt.After(expiration) {
		return newError(object.CodeAccessDenied, "The form's policy expired at %s.", formatXMLTime(expiration))
	}
	isCovered := map[string]bool{"$policy": true, "$signature": true, "$awsaccesskeyid": true, "$x-amz-signature": true}
	for _, condition := range conditions {
		if err := r.checkFormCondition(condition); err != nil {
			return err
		}
		isCovered[strings.ToLower(condition[1])] = true
	}
	if !isCovered["$bucket"] {
		return newError(object.CodeAccessDenied, "The form's policy has no condition on the bucket.")
	}
	for _, field := range r.form.fields {
		// A checksum can only cause a refusal, so it needs no condition.
		if !isCovered["$"+field.Name] && !strings.HasPrefix(field.Name, "x-ignore-") && !strings.HasPrefix(field.Name, "x-amz-checksum-") {
			return newError(object.CodeAccessDenied, "The form's policy has no condition on the field %.64q.", field.Name)
		}
	}
	return nil
}

func (r *request) checkFormCondition(condition formCondition) error {
	operator, expected := condition[0], condition[2]
	if operator == "content-length-range" {
		minSize, isMinValid := parseSize(condition[1])
		maxSize, isMaxValid := parseSize(condition[2])
		if !isMinValid || !isMaxValid || minSize > maxSize {
			return newFormPolicyError("content-length-range requires two ascending sizes")
		}
		r.form.minSize, r.form.maxSize = max(r.form.minSize, minSize), min(r.form.maxSize, maxSize)
		return nil
	}
	name, isField := strings.CutPrefix(strings.ToLower(condition[1]), "$")
	if !isField || operator != "eq" && operator != "starts-with" {
		return newFormPolicyError("a condition must apply eq or starts-with to a $field")
	}
	actual := cmp.Or(map[string]string{"bucket": r.bucketName, "key": r.key}[name], r.form.fields.Get(name))
	values := []string{actual}
	if name == "content-type" && operator == "starts-with" {
		// A browser uses the last type of a list, so each must match.
		values = strings.Split(strings.ReplaceAll(actual, ", ", ","), ",")
	}
	for _, value := range values {
		if !strings.HasPrefix(value, expected) || operator == "eq" && value != expected {
			return newError(object.CodeAccessDenied, "The form violates the condition %.128q of its policy.", condition)
		}
	}
	return nil
}
