package admin

import (
	"context"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// TenantTraffic is the traffic for which one tenant pays.
type TenantTraffic struct {
	ID   string `json:"tenant_id"`
	Name string `json:"tenant"`
	controlapi.Traffic
}

// TrafficReport is the traffic of the UTC days from FirstDay through LastDay.
type TrafficReport struct {
	FirstDay string `json:"from"`
	LastDay  string `json:"to"`
	// OldestDay is the first day that the controllers hold, or empty.
	OldestDay string             `json:"oldest_day"`
	Total     controlapi.Traffic `json:"total"`
	Tenants   []TenantTraffic    `json:"tenants"`
}

// GetTrafficReport returns a row for one tenant, or for each if tenantName is empty.
func (c *Client) GetTrafficReport(ctx context.Context, tenantName string, query controlapi.TrafficQuery) (*TrafficReport, error) {
	m, selected, err := c.fetchTenantFilter(ctx, tenantName)
	if err != nil {
		return nil, err
	}
	totals, err := c.GetTraffic(query)
	if err != nil {
		return nil, err
	}
	report := &TrafficReport{FirstDay: query.FirstDay.String(), LastDay: query.LastDay.String(), Tenants: []TenantTraffic{}}
	if totals.OldestDay != 0 {
		report.OldestDay = totals.OldestDay.String()
	}
	trafficByTenant := map[catalog.TenantID]controlapi.Traffic{}
	for _, row := range totals.Tenants {
		trafficByTenant[row.Tenant] = row.Traffic
	}
	for tenant := range m.AllTenants() {
		if selected == 0 || tenant.ID == selected {
			report.Tenants = append(report.Tenants, TenantTraffic{tenant.ID.String(), tenant.Name, trafficByTenant[tenant.ID]})
			report.Total = report.Total.Add(trafficByTenant[tenant.ID])
		}
	}
	return report, nil
}

// fetchKeyUses returns the controlapi.KeyUse.UsedAt of the used keys of tenant, or of all tenants if it is 0.
func (c *Client) fetchKeyUses(tenant catalog.TenantID) (map[string]int64, error) {
	uses := map[string]int64{}
	list, err := c.ListKeyUses(tenant)
	if err != nil {
		return nil, err
	}
	for _, use := range list.Keys {
		uses[use.ID] = use.UsedAt
	}
	return uses, nil
}
