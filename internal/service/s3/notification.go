package s3

import (
	"cmp"
	"crypto/rand"
	"net/url"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/service/s3/s3xml"
)

// DescribeRequest implements object.RequestDescriber.
func (a *authorizer) DescribeRequest() *event.Request {
	described := &event.Request{ID: a.requester.request.id}
	described.SourceIP, _ = a.requester.findSourceIP()
	if tenant := a.requester.tenant(); tenant != access.Anonymous {
		described.Tenant = tenant
	}
	return described
}

func (r *request) getCreationEventType() event.Type {
	if r.form != nil {
		return event.CreatedByPost
	}
	return event.CreatedByPut
}

func parseNotificationRule(element *s3xml.Element) (event.Rule, error) {
	rule := event.Rule{
		ID: cmp.Or(element.GetText("Id"), rand.Text()), Element: element.Name(), ARN: element.GetToken(getDestinationElement(element.Name())),
	}
	for _, pattern := range element.FindChildren("Event") {
		rule.Patterns = append(rule.Patterns, pattern.Token())
	}
	filters := map[string]*string{"prefix": &rule.EncodedPrefix, "suffix": &rule.EncodedSuffix}
	for _, filter := range element.FindChild("Filter").FindChild("S3Key").FindChildren("FilterRule") {
		name := strings.ToLower(filter.GetToken("Name"))
		if filters[name] == nil {
			return rule, newError(object.CodeInvalidArgument, "The filter rule Name=%.64q is repeated, or is neither prefix nor suffix.", name)
		}
		*filters[name], filters[name] = filter.GetText("Value"), nil
	}
	// S3 takes a filter in the encoding of the key in an event.
	prefix, prefixErr := url.QueryUnescape(rule.EncodedPrefix)
	suffix, suffixErr := url.QueryUnescape(rule.EncodedSuffix)
	if err := cmp.Or(prefixErr, suffixErr); err != nil {
		return rule, newError(object.CodeInvalidArgument, "The Value of a filter rule is not URL-encoded: %v.", err)
	}
	rule.Prefix, rule.Suffix = prefix, suffix
	return rule, nil
}

// getDestinationElement returns "Queue" for "QueueConfiguration".
func getDestinationElement(ruleElement string) string {
	return strings.TrimSuffix(ruleElement, "Configuration")
}

// bindTargets gives the same error for a target that is absent and for one of another tenant.
func bindTargets(rules []event.Rule, m *catalog.Map, tenant catalog.TenantID) error {
	for index := range rules {
		name, hasPrefix := strings.CutPrefix(rules[index].ARN, m.FormatTargetARN(""))
		target := m.FindTargetByName(name)
		if !hasPrefix || !target.PermitsTenant(tenant) || target.LinkedBucket != 0 {
			return newError(object.CodeInvalidArgument,
				"The ARN %.200q names no target of the bucket's owner. An administrator registers one with `ringstore target add`.", rules[index].ARN)
		}
		rules[index].Target = target.ID
	}
	return nil
}

func (h configurationHandler) putBucketNotification() error {
	root, err := s3xml.Parse(h.request.document, s3xml.NotificationShape, "NotificationConfiguration")
	if err != nil {
		return err
	}
	if root.FindChild("EventBridgeConfiguration") != nil {
		return newError(codeNotImplemented, "EventBridgeConfiguration is not implemented.")
	}
	var configuration event.Configuration
	for _, name := range []string{"QueueConfiguration", "TopicConfiguration", "CloudFunctionConfiguration"} {
		for _, element := range root.FindChildren(name) {
			rule, err := parseNotificationRule(element)
			if err != nil {
				return err
			}
			configuration.Rules = append(configuration.Rules, rule)
		}
	}
	if len(configuration.Rules) == 0 {
		return h.storeDocument(200, machine.NotificationDocument, nil)
	}
	// The target may be newer than the gateway's catalog.
	if err := h.requester.syncCatalog(); err != nil {
		return err
	}
	if err := bindTargets(configuration.Rules, h.requester.catalog, h.target.bucket.Tenant); err != nil {
		return err
	}
	if err := configuration.Validate(); err != nil {
		return newError(object.CodeInvalidArgument, "The notification configuration is invalid: %v.", err)
	}
	return h.storeDocument(200, machine.NotificationDocument, machine.Encode(&configuration))
}

func addNotificationFilter(writer *s3xml.Writer, rule *event.Rule) {
	if rule.Prefix == "" && rule.Suffix == "" {
		return
	}
	writer.OpenElement("Filter")
	writer.OpenElement("S3Key")
	for _, filter := range []struct{ name, value string }{{"prefix", rule.EncodedPrefix}, {"suffix", rule.EncodedSuffix}} {
		if filter.value != "" {
			writer.OpenElement("FilterRule")
			writer.AddText("Name", filter.name)
			writer.AddText("Value", filter.value)
			writer.CloseElement()
		}
	}
	writer.CloseElement()
	writer.CloseElement()
}

// getBucketNotification omits the rules that send nothing: those of removed targets, since a later one with the same ARN gets none
// of their events, and those of targets that no longer name the bucket's tenant.
func (h configurationHandler) getBucketNotification() error {
	configuration, err := h.objects.GetConfiguration(h.target.bucket)
	if err != nil {
		return err
	}
	writer := s3xml.NewResultWriter("NotificationConfiguration")
	for _, rule := range configuration.Notifications.Rules {
		target := h.requester.catalog.FindTarget(rule.Target)
		if h.requester.catalog.IsTargetRemoved(rule.Target) || target != nil && !target.PermitsTenant(h.target.bucket.Tenant) {
			continue
		}
		writer.OpenElement(rule.Element)
		writer.AddText("Id", rule.ID)
		writer.AddText(getDestinationElement(rule.Element), rule.ARN)
		for _, pattern := range rule.Patterns {
			writer.AddText("Event", pattern)
		}
		addNotificationFilter(writer, &rule)
		writer.CloseElement()
	}
	return h.response.sendXML(200, writer)
}
