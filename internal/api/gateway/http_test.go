package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const tractor = "north/tractor/T-17"

// web is a gateway on loopback.
type web struct {
	*testing.T
	address string
	site    *gatewaytest.Site
	backend *gatewaytest.Backend
}

func newWeb(t *testing.T, adjust ...func(*gateway.Config)) *web {
	listener, err := env.Real().Net.Listen("127.0.0.1:0")
	require.NoError(t, err)
	w := &web{T: t, address: listener.Addr().String(), site: gatewaytest.NewSite()}
	w.backend, _ = gatewaytest.Serve(t, w.site, &tesselv1.Routes{Site: "north"}, listener, adjust...)
	return w
}

// open sends "METHOD /path" with curl's default content type, and headers as name and value in turn.
func (w *web) open(line, body string, headers ...string) *http.Response {
	method, path, _ := strings.Cut(line, " ")
	req, err := http.NewRequestWithContext(w.Context(), method, "http://"+w.address+path, strings.NewReader(body))
	require.NoError(w, err)
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	req.Host = req.Header.Get("Host")
	response, err := http.DefaultClient.Do(req)
	require.NoError(w, err)
	return response
}

type httpReply struct {
	status int
	header http.Header
	body   string
}

func (w *web) do(line, body string, headers ...string) httpReply {
	response := w.open(line, body, headers...)
	defer response.Body.Close()
	read, err := io.ReadAll(response.Body)
	require.NoError(w, err)
	return httpReply{response.StatusCode, response.Header, strings.TrimSuffix(string(read), "\n")}
}

func (w *web) requireError(got httpReply, status int, code refusal.Code) {
	w.Helper()
	var body map[string]any
	require.NoError(w, json.Unmarshal([]byte(got.body), &body), got.body)
	require.Equal(w, status, got.status, got.body)
	require.Equal(w, string(code), body["code"], got.body)
	require.NotEmpty(w, body["reason"])
	require.Equal(w, body["retry_after_ms"] != 0.0, got.header.Get("Retry-After") != "")
	// A request that was refused has the rest of its receipt too.
	for _, field := range []string{"status", "request_id", "sequence"} {
		delete(body, field)
	}
	require.Len(w, body, 3)
}

func TestSendAndReadOverHTTP(t *testing.T) {
	w := newWeb(t)
	const data = `{"z":9007199254740993,"a":"<b>"}`
	const saved = `{"status":"SAVED","position":"1","epoch":"1","data":` + data + `}`
	for range 2 {
		require.Equal(t, saved, w.do("POST /v1/subjects/"+tractor, `{"command":"move","data":`+data+`}`, "Idempotency-Key", "job 1").body)
	}
	require.Equal(t, saved, w.do("GET /v1/outcomes/"+tractor+"?request_id=job+1", "").body)
	require.Contains(t, w.do("GET /v1/journal/"+tractor, "").body, `"events":[{"type":"move","data":`+data+`}]`)
	require.Equal(t, `{"head":"1"}`, w.do("GET /v1/journal/"+tractor+"?after=1", "").body)
	require.Equal(t, http.StatusOK, w.do("GET /healthz", "").status)
}

func TestNamesSurvivePaths(t *testing.T) {
	w := newWeb(t)
	w.site.Put(&tesselv1.Commitment{Id: "1"})
	for _, name := range []string{"a/b", "a//b/", "/", "..", "../../x", "./.", "a:b", "a:", ":verb", "100%", "%2F", "%252e", "a b+c", "?#&", "Ærø/港", "of/x", " "} {
		id := "north/box/" + name
		for _, path := range []string{(&url.URL{Path: id}).EscapedPath(), url.PathEscape(id)} {
			before := w.site.Length(id)
			require.Equal(t, http.StatusOK, w.do("POST /v1/subjects/"+path, `{"command":"c"}`).status, path)
			require.Equal(t, before+1, w.site.Length(id), path)
			var described struct{ Subject string }
			require.NoError(t, json.Unmarshal([]byte(w.do("GET /v1/subjects/"+path, "").body), &described))
			require.Equal(t, id, described.Subject)
			require.Equal(t, `{"id":"1"}`, w.do("GET /v1/commitments/1/of/"+path, "").body)
		}
	}
}

func TestBadInputOverHTTP(t *testing.T) {
	w := newWeb(t)
	const send = "POST /v1/subjects/" + tractor
	sized := func(n int) string { return `{"command":"c","data":"` + strings.Repeat("x", n) + `"}` }
	for _, test := range []struct {
		line, body string
		status     int
		code       refusal.Code
	}{
		{"GET /nowhere", "", 404, refusal.NotFound},
		{"DELETE /v1/subjects/" + tractor, "", 405, refusal.Invalid},
		{"POST /v1/journal/" + tractor, "", 405, refusal.Invalid},
		{"GET /v1/subjects/north/tractor", "", 400, refusal.Invalid},
		{"GET /v1/subjects/north/tractor/a%00", "", 400, refusal.Invalid},
		{"GET /v1/subjects/north/tractor/%ff", "", 400, refusal.Invalid},
		{"GET /v1/subjects/south/tractor/1", "", 404, refusal.UnknownSite},
		{"GET /v1/follow/south/tractor/1", "", 404, refusal.UnknownSite},
		{"GET /v1/follow/" + tractor + "?after=5", "", 409, refusal.WrongCursor},
		{"GET /v1/follow/" + tractor + "?aftr=5", "", 400, refusal.Invalid},
		{"GET /v1/journal/" + tractor + "?after=-1", "", 400, refusal.Invalid},
		{"GET /v1/journal/" + tractor + "?after_hash=AAAA", "", 400, refusal.Invalid},
		{"GET /v1/outcomes/" + tractor, "", 400, refusal.Invalid},
		{"GET /v1/outcomes/" + tractor + "?request_id=x", "", 404, refusal.NotFound},
		{"GET /v1/commitments?state=OPEN", "", 400, refusal.Invalid},
		{"GET /v1/commitments?states=0", "", 400, refusal.Invalid},
		{"GET /v1/commitments?site=south", "", 404, refusal.UnknownSite},
		{"GET /v1/commitments?site=south&subject=" + tractor, "", 400, refusal.Invalid},
		{"GET /v1/commitments?page_token=AQAAAGM", "", 400, refusal.Invalid},
		{send, "", 400, refusal.Invalid},
		{send, `{}`, 400, refusal.Invalid},
		{send, `{"command":"c"} x`, 400, refusal.Invalid},
		{send, `{"command":"c","comand":"d"}`, 400, refusal.Invalid},
		{send, `{"command":"c\n"}`, 400, refusal.Invalid},
		{send, `{"command":"c","sequence":1}`, 400, refusal.Invalid},
		{send, `{"command":"c","queue_seconds":86401}`, 400, refusal.Invalid},
		{send, `{"command":"c","request_id":"` + strings.Repeat("x", limits.NameBytes+1) + `"}`, 400, refusal.Invalid},
		{send + "?request_id=1", `{"command":"c"}`, 400, refusal.Invalid},
		{send, sized(limits.RequestBytes), 413, refusal.TooLarge},
		{send, sized(2 * limits.RequestBytes), 413, refusal.TooLarge},
		{"POST /v1/commitments/resolve", `{"subject":"` + tractor + `","id":"1","state":"FULFILLED","by":"kim"}`, 400, refusal.Invalid},
		{"POST /v1/commitments/resolve", `{"subject":"` + tractor + `","id":"1","state":"OPEN","by":"kim","reason":"r"}`, 400, refusal.Invalid},
		{"POST /v1/commitments/cancel", `{"subject":"` + tractor + `","id":"1"}`, 404, refusal.NotFound},
	} {
		w.requireError(w.do(test.line, test.body), test.status, test.code)
	}
	w.requireError(w.do(send, `{"command":"c","request_id":"a"}`, "Idempotency-Key", "b"), 400, refusal.Invalid)
	require.Zero(t, w.backend.Sends.Load())
}

func TestABadTimeInAQueryIsNamedWithItsForm(t *testing.T) {
	w := newWeb(t)
	for _, bad := range []string{"tomorrow", "2027-01-05", "2027-13-05T10:42:00Z", "2027-01-05T10:42:00+01:00"} {
		got := w.do("GET /v1/commitments?due_before="+bad, "")
		w.requireError(got, http.StatusBadRequest, refusal.Invalid)
		require.Contains(t, got.body, "due_before must be a time in the form of RFC 3339")
	}
}

func TestRefusalsOverHTTP(t *testing.T) {
	w := newWeb(t)
	for code, status := range map[refusal.Code]int{
		"busy": 422, refusal.IDConflict: 409, refusal.Offline: 503, refusal.Overloaded: 429, refusal.HandlerFailed: 500, refusal.Unknown: 504,
	} {
		w.backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
			done(refusal.Receipt(refusal.New(code, "because")))
		})
		got := w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`)
		w.requireError(got, status, code)
		if code == refusal.Unknown {
			require.NotEmpty(t, got.header.Get("Tessel-Request-Id"))
			require.NotEmpty(t, got.header.Get("Tessel-Sequence"))
		}
	}
}

func TestOtherOriginsAreRefused(t *testing.T) {
	w := newWeb(t)
	for _, headers := range [][]string{
		{"Origin", "http://other.example"},
		{"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site"},
		{"Sec-Fetch-Site", "same-site"},
		{"Origin", "http://other.example", "Host", "other.example"},
	} {
		w.requireError(w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`, headers...), 403, refusal.Forbidden)
		w.requireError(w.do("GET /v1/subjects/"+tractor, "", headers...), 403, refusal.Forbidden)
	}
	require.Zero(t, w.backend.Sends.Load())
	require.Equal(t, http.StatusOK, w.do("POST /v1/subjects/"+tractor, `{"command":"c"}`, "Origin", "http://"+w.address, "Sec-Fetch-Site", "same-origin").status)
}

func TestFollowOverHTTP(t *testing.T) {
	w := newWeb(t)
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: "1"})
	response := w.open("GET /v1/follow/"+tractor+"?from_head=true", "")
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	next := func(skip string) string {
		for lines.Scan() && lines.Text() == skip {
			require.True(t, json.Valid(lines.Bytes()))
		}
		require.True(t, json.Valid(lines.Bytes()), lines.Text())
		return lines.Text()
	}
	require.Equal(t, `{"head":"1"}`, next(""))
	w.site.Run(&tesselv1.SendRequest{Subject: tractor, RequestId: "2", Data: []byte("{\n\"a\": 1}")})
	require.Contains(t, next(`{"head":"1"}`), `{"entries":[{"entry":{"position":"2",`)
	w.backend.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
		return nil, refusal.New(refusal.WrongCursor, "gone")
	})
	require.Equal(t, `{"error":{"code":"wrong_cursor","reason":"gone","retry_after_ms":0}}`, next(`{"head":"2"}`))
	require.False(t, lines.Scan())
}
