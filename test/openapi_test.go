package test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// schema is as much of an OpenAPI schema as the generator uses.
type schema struct {
	Ref        string `json:"$ref"`
	Type       string
	Enum       []any
	Items      *schema
	Properties map[string]*schema
}

type openAPI struct {
	Definitions map[string]*schema
	Paths       map[string]map[string]struct {
		Responses map[string]struct{ Schema *schema }
	}
}

// requireFit also refuses a property that the schema does not name.
func (doc openAPI) requireFit(t *testing.T, s *schema, value any, where string) {
	require.NotNil(t, s, "%s is not described", where)
	if s.Ref != "" {
		s = doc.Definitions[strings.TrimPrefix(s.Ref, "#/definitions/")]
	}
	switch s.Type {
	case "object":
		for name, field := range value.(map[string]any) {
			doc.requireFit(t, s.Properties[name], field, where+"."+name)
		}
	case "array":
		for _, item := range value.([]any) {
			doc.requireFit(t, s.Items, item, where+"[]")
		}
	case "":
	default:
		require.IsType(t, map[string]any{"string": "", "integer": 0.0, "boolean": true}[s.Type], value, where)
		require.True(t, s.Enum == nil || slices.Contains(s.Enum, value), "%s is %v", where, value)
	}
}

func TestAnswersFitTheOpenAPIFile(t *testing.T) {
	var doc openAPI
	file, err := os.ReadFile("../api/openapi.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(file, &doc))
	const subject = "yard/log/K 1"
	s := startSite(t)
	id := s.append(subject, `{"commitments":[{"target":"crane","data":{"jam":true},"deadline":"2020-01-01T00:00:00Z"}]}`).Commitments[0]
	s.awaitCommitment(subject, id, inDoubt)
	fillIn := strings.NewReplacer("{subject}", url.PathEscape(subject), "{id}", id)

	for _, call := range []struct{ method, path, body, response string }{
		{"post", "/v1/subjects/{subject}", `{"command":"append","data":{"events":[{"type":"a","data":[1]},{"type":"b","data_base64":"/w=="}]}}`, "200"},
		{"post", "/v1/subjects/{subject}", `{"command":"fly"}`, "default"},
		{"get", "/v1/subjects/{subject}", "", "200"},
		{"get", "/v1/subjects", "", "200"},
		{"get", "/v1/journal/{subject}", "", "200"},
		{"get", "/v1/follow/{subject}", "", "200"},
		{"get", "/v1/commitments", "", "200"},
		{"get", "/v1/commitments/{id}/of/{subject}", "", "200"},
		{"post", "/v1/commitments/resolve", `{"subject":"` + subject + `","id":"` + id + `","state":"CANCELLED","by":"operator","reason":"it jammed"}`, "200"},
		{"get", "/v1/site", "", "200"},
	} {
		address := "http://" + s.Servers[0].API + fillIn.Replace(call.path)
		request, err := http.NewRequestWithContext(s.context(), strings.ToUpper(call.method), address, strings.NewReader(call.body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		var answer any
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.NoError(t, response.Body.Close())
		require.Equal(t, call.response == "200", response.StatusCode == http.StatusOK, "%s: %v", call.path, answer)
		doc.requireFit(t, doc.Paths[call.path][call.method].Responses[call.response].Schema, answer, call.path)
	}
}
