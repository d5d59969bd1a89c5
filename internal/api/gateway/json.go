package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// jsonMarshaler gives grpc-gateway the API's own JSON form.
type jsonMarshaler struct{}

func (jsonMarshaler) ContentType(any) string { return "application/json" }

func (jsonMarshaler) Marshal(v any) ([]byte, error) {
	line, err := apijson.Marshal(v.(proto.Message))
	// Spare room would be kept, and not counted, while the answer waits for its reader.
	if line = append(line, '\n'); cap(line)-len(line) > smallAnswer {
		line = bytes.Clone(line)
	}
	return line, err
}

func (jsonMarshaler) Unmarshal(body []byte, v any) error {
	return apijson.Unmarshal(body, v.(proto.Message))
}

func (m jsonMarshaler) NewDecoder(r io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(v any) error {
		body, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		return m.Unmarshal(body, v)
	})
}

func (m jsonMarshaler) NewEncoder(w io.Writer) runtime.Encoder {
	return runtime.EncoderFunc(func(v any) error {
		line, err := m.Marshal(v)
		if err == nil {
			_, err = w.Write(line)
		}
		return err
	})
}

// errorBody is a refusal with its first three fields shown even if they are zero.
type errorBody struct {
	Code         string `json:"code"`
	Reason       string `json:"reason"`
	RetryAfterMS uint32 `json:"retry_after_ms"`
	// HistoryBegins is in the API's own form of JSON.
	HistoryBegins json.RawMessage `json:"history_begins,omitempty"`
}

func bodyOf(refused *tesselv1.Refusal) errorBody {
	body := errorBody{Code: refused.Code, Reason: refused.Reason, RetryAfterMS: refused.RetryAfterMs}
	if refused.HistoryBegins != nil {
		body.HistoryBegins, _ = apijson.Marshal(refused.HistoryBegins) // Without it the refusal is still right.
	}
	return body
}

// failedSend is an errorBody with the rest of the receipt beside it, which may say that the refusal is provisional.
type failedSend struct{ receipt *tesselv1.Receipt }

func (f failedSend) MarshalJSON() ([]byte, error) {
	rest := f.receipt.CloneVT()
	rest.Refusal = nil
	fields, err := apijson.Marshal(rest) // It has a status at least.
	if err != nil {
		return nil, err
	}
	var refused bytes.Buffer
	writeJSON(&refused, bodyOf(f.receipt.Refusal))
	return slices.Concat(bytes.TrimSuffix(refused.Bytes(), []byte("}\n")), []byte(","), fields[1:]), nil
}

// badTimeInQuery matches grpc-gateway's error, which gives the form in Go's own notation.
var badTimeInQuery = regexp.MustCompile(`^parsing field "(\w+)": parsing time ("(?:[^"\\]|\\.)*")`)

func writeError(w http.ResponseWriter, err error) {
	refused, ours := errors.AsType[*tesselv1.Refusal](err)
	if !ours { // From grpc-gateway, about a body or query that it could not parse.
		refused, _ = apiwire.FromStatus(err)
		if bad := badTimeInQuery.FindStringSubmatch(refused.Reason); bad != nil {
			refused = refusal.New(refusal.Invalid, "%v; in a query, write + as %%2B", apijson.BadTime(bad[1], bad[2]))
		}
	}
	var body any = bodyOf(refused)
	if failure, ok := errors.AsType[apiwire.Failure](err); ok {
		body = failedSend{failure.Receipt}
		if failure.Receipt.RequestId != "" {
			w.Header().Set("Tessel-Request-Id", failure.Receipt.RequestId)
			w.Header().Set("Tessel-Sequence", strconv.FormatUint(failure.Receipt.Sequence, 10))
		}
	}
	_, status := apiwire.Statuses(refused)
	writeRefusal(w, status, refused, body)
}

func writeRoutingError(w http.ResponseWriter, r *http.Request, status int) {
	refused := refusal.New(refusal.Invalid, "%.20s is not allowed on %.200q", r.Method, r.URL.Path)
	if status == http.StatusNotFound {
		refused = refusal.New(refusal.NotFound, "there is no route %.200q", r.URL.Path)
	}
	writeRefusal(w, status, refused, bodyOf(refused))
}

func writeRefusal(w http.ResponseWriter, status int, refused *tesselv1.Refusal, body any) {
	if refused.Retryable() {
		seconds := (uint64(refused.RetryAfterMs) + 999) / 1000
		w.Header().Set("Retry-After", strconv.FormatUint(seconds, 10))
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	writeJSON(w, body)
}

// writeJSON ends a response, so a failure has no one left to hear of it.
func writeJSON(w io.Writer, v any) {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v)
}
