package console

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strings"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/removal"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// removalLogLimit equals LOG_LIMIT of assets/removals.js.
const removalLogLimit = 100

// endpoint returns the JSON document of a response. api.d.ts declares the documents for the page.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	document, err := e(request)
	response.Header().Set("Content-Type", "application/json")
	if err != nil {
		response.WriteHeader(selectErrorStatus(err))
		document = map[string]string{"error": err.Error()}
	}
	_ = json.NewEncoder(response).Encode(document) // The client has disconnected.
}

func selectErrorStatus(err error) int {
	switch rpc.GetCode(err) {
	case rpc.CodeInvalid:
		return http.StatusBadRequest
	case rpc.CodeNotFound:
		return http.StatusNotFound
	case rpc.CodeForbidden:
		return http.StatusForbidden
	}
	if errors.Is(err, errUnauthenticated) {
		return http.StatusUnauthorized
	}
	return http.StatusServiceUnavailable
}

var errUnauthenticated = errors.New("the token, link or session is wrong or has expired")

// listEndpoints returns the endpoints that require a session, by pattern.
func (s *Server) listEndpoints() map[string]endpoint {
	return map[string]endpoint{
		"DELETE /api/session": func(request *http.Request) (any, error) {
			s.sessions.closeSession(getSession(request))
			return struct{}{}, nil
		},
		"GET /api/overview": func(*http.Request) (any, error) { return s.sampler.getOverview(), nil },
		"GET /api/node/partitions": func(request *http.Request) (any, error) {
			return s.sampler.getAffectedPartitions(request.FormValue("id"))
		},
		"GET /api/partition": s.limitConcurrency(func(request *http.Request) (any, error) {
			partition, err := s.client.DescribePartition(request.Context(), request.FormValue("name"))
			return describePartition(partition), err
		}),
		"GET /api/object": s.limitConcurrency(func(request *http.Request) (any, error) {
			return s.client.LocateObject(request.Context(), request.FormValue("bucket"), request.FormValue("key"))
		}),
		"GET /api/daemons": s.limitConcurrency(func(request *http.Request) (any, error) { return s.client.ListDaemons(request.Context()) }),
		"GET /api/removals/log": s.limitConcurrency(func(request *http.Request) (any, error) {
			return s.client.QueryRemovalLog(request.Context(), admin.RemovalQuery{
				Action: removal.Action(request.FormValue("action")), Bucket: request.FormValue("bucket"), Key: request.FormValue("key"),
				Limit: removalLogLimit,
			})
		}),
		// A pause must not wait behind slow queries.
		"POST /api/removals/pause":  s.newChangeEndpoint(controlapi.AdminChange{PauseRemovals: true}),
		"POST /api/removals/resume": s.limitConcurrency(s.newChangeEndpoint(controlapi.AdminChange{ResumeRemovals: true})),
	}
}

func getSession(request *http.Request) string {
	return strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
}

func (s *Server) requireSession(next endpoint) endpoint {
	return func(request *http.Request) (any, error) {
		if !s.sessions.hasSession(getSession(request)) {
			return nil, errUnauthenticated
		}
		return next(request)
	}
}

func (s *Server) limitConcurrency(next endpoint) endpoint {
	return func(request *http.Request) (any, error) {
		// A console that starts during an outage has no catalog, and each query would wait for one until its timeout.
		if latest := s.sampler.getOverview(); latest.Status == nil && latest.Error != "" {
			return nil, rpc.Errorf(rpc.CodeUnavailable, "the controllers have not answered since the console started: %s", latest.Error)
		}
		select {
		case s.querySlots <- struct{}{}:
			defer func() { <-s.querySlots }()
			return next(request)
		default:
			return nil, rpc.Errorf(rpc.CodeOverloaded, "query_count=%d is at the console's limit", maxConcurrentQueries)
		}
	}
}

func (s *Server) handleLogin(request *http.Request) (any, error) {
	var body struct{ Credential string }
	if json.NewDecoder(request.Body).Decode(&body) != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, `expected a JSON object with "credential"`)
	}
	session, isValid := s.sessions.openSession(strings.TrimSpace(body.Credential))
	if !isValid {
		s.failedLoginLog.Do(func() { slog.Warn("console login refused", "remote_address", request.RemoteAddr) })
		return nil, errUnauthenticated
	}
	slog.Info("console login", "remote_address", request.RemoteAddr)
	return map[string]string{"session": session}, nil
}

func (s *Server) newChangeEndpoint(change controlapi.AdminChange) endpoint {
	return func(request *http.Request) (any, error) {
		if err := s.client.RequireAdministrator("pause or resume removals"); err != nil {
			return nil, err
		}
		_, err := s.client.Administer(change)
		slog.Info("console change", "endpoint", request.Pattern, "remote_address", request.RemoteAddr, "error", err)
		if err == nil {
			s.sampler.recordPause(change.PauseRemovals)
		}
		return struct{}{}, err
	}
}
