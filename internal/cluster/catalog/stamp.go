package catalog

// GetStampTime returns the start of a duration that begins now and is measured in cluster time, which lags after an
// outage and leads while the controllers' clocks are behind.
func (e Environment) GetStampTime() int64 {
	return max(e.Maps.ReferenceTime().UnixMilli(), e.Maps.ClusterTime().UnixMilli())
}
