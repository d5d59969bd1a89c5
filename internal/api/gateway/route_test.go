package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnlistedRouteIsRefusedEvenWithoutTLS(t *testing.T) {
	routes, err := newRoutes(new(service))
	require.NoError(t, err)
	require.NoError(t, routes.HandlePath(http.MethodGet, "/new/{id}", func(http.ResponseWriter, *http.Request, map[string]string) { t.Error("it was served") }))
	ctx, answer := context.WithValue(t.Context(), http.LocalAddrContextKey, localAddress{conn: new(conn)}), httptest.NewRecorder()
	routes.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/new/1", nil))
	require.Equal(t, http.StatusForbidden, answer.Code)
	require.Contains(t, answer.Body.String(), `\"GET /new/{id}\" is not in this server's table`)
}
