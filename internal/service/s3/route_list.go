package s3

// Route describes how a request selects an operation on a bucket or an object.
type Route struct {
	Name, Method, Subresource string
	HasKey, IsCopy, IsForm    bool
}

// ListRoutes returns every operation whose request names a bucket.
func ListRoutes() (routes []Route) {
	for _, o := range operations {
		if o.resource != serviceResource {
			routes = append(routes, Route{
				Name: o.name, Method: o.method, Subresource: o.subresource, HasKey: o.resource == objectResource, IsCopy: o.isCopy,
				IsForm: o.resource == formResource,
			})
		}
	}
	return routes
}
